package dev.piton.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.bucket.Bucket;
import dev.piton.bucket.S3Provider;
import dev.piton.io.BlockingCalls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StalledUploadTest {
  private static final String PASSWORD = "password";

  /** More than the sockets' buffers hold. */
  private static final int UPLOAD_BYTES = 5 << 20;

  @TempDir private Path directory;

  private Path createKeyStore() throws IOException, InterruptedException {
    Path file = directory.resolve("keys.p12");
    Process keytool =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-keyalg",
                "EC",
                "-dname",
                "CN=bucket",
                "-ext",
                "san=ip:127.0.0.1",
                "-keystore",
                file.toString(),
                "-storepass",
                PASSWORD)
            .start();
    assertThat(keytool.waitFor()).isZero();
    return file;
  }

  private static ServerSocket openServer(Path keyStore)
      throws IOException, GeneralSecurityException {
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(
        KeyStore.getInstance(keyStore.toFile(), PASSWORD.toCharArray()), PASSWORD.toCharArray());
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), null, null);
    ServerSocket server = context.getServerSocketFactory().createServerSocket();
    server.setReceiveBufferSize(16 << 10);
    server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    return server;
  }

  /** The SDK reads the trust store when it builds the client. */
  private Bucket openBucket(int port, Path trustStore) throws IOException {
    Path credentials =
        Files.writeString(
            directory.resolve("credentials"),
            "[default]\naws_access_key_id = id\naws_secret_access_key = secret\n");
    System.setProperty("javax.net.ssl.trustStore", trustStore.toString());
    System.setProperty("javax.net.ssl.trustStorePassword", PASSWORD);
    try {
      return new S3BucketProvider()
          .openBucket(
              new S3Provider.Settings(
                  URI.create("s3://name"),
                  URI.create("https://127.0.0.1:" + port),
                  "us-east-1",
                  credentials));
    } finally {
      System.clearProperty("javax.net.ssl.trustStore");
      System.clearProperty("javax.net.ssl.trustStorePassword");
    }
  }

  @Test
  void uploadOverTlsEndsWhenTheServerStopsReading() throws Exception {
    Path keyStore = createKeyStore();
    ServerSocket server = openServer(keyStore);
    Bucket bucket = openBucket(server.getLocalPort(), keyStore);
    CompletableFuture<?> upload =
        BlockingCalls.startCall(() -> {
          bucket.writeBytes("key", new byte[UPLOAD_BYTES]);
          return bucket;
        });
    try (SSLSocket connection = (SSLSocket) server.accept()) {
      server.close(); // The second attempt fails at once.
      connection.startHandshake();
      connection.getOutputStream().write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(UTF_8));

      assertThatThrownBy(() -> upload.get(2, TimeUnit.MINUTES))
          .hasCauseInstanceOf(IOException.class);
    }
  }
}
