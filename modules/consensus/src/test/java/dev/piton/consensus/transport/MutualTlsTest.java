package dev.piton.consensus.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.consensus.RaftTestCluster;
import dev.piton.consensus.TlsOptions;
import dev.piton.security.KeyStores;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MutualTlsTest {
  @TempDir Path directory;

  /** Prints the cipher suite of a connection within its JVM. */
  static final class CipherSuiteProbe {
    public static void main(String[] arguments) throws Exception {
      var tls =
          new MutualTls(
              new TlsOptions(Path.of(arguments[0]), Path.of(arguments[1]), KeyStores.PASSWORD));
      try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
          var client = new Socket(listener.getInetAddress(), listener.getLocalPort());
          var server = listener.accept()) {
        var clientHandshake = new FutureTask<>(() -> tls.secureSocket(client, true));
        Thread.startVirtualThread(clientHandshake);
        tls.secureSocket(server, false);
        System.out.println(clientHandshake.get().getSession().getCipherSuite());
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"1, TLS_CHACHA20_POLY1305", "4, TLS_AES_256_GCM"})
  void prefersAesOnlyWithC2(int tier, String expectedSuite) throws IOException {
    TlsOptions options = RaftTestCluster.createTlsOptions(directory);
    Process probe =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=" + tier,
                "-cp",
                System.getProperty("java.class.path"),
                CipherSuiteProbe.class.getName(),
                options.keyStore().toString(),
                options.trustStore().toString())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(probe.getInputStream().readAllBytes(), UTF_8)).contains(expectedSuite);
  }
}
