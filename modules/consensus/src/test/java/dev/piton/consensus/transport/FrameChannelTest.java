package dev.piton.consensus.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.config.Role;
import dev.piton.consensus.RaftTestCluster;
import dev.piton.consensus.TlsOptions;
import dev.piton.consensus.transport.FrameChannel.Frame;
import dev.piton.security.CertificateAuthority;
import dev.piton.security.NodeIdentity;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class FrameChannelTest {
  private static final Frame FRAME = new Frame(1, MessageType.PROBE, new byte[0]);

  @TempDir Path directory;

  /** A connection between a store with a valid certificate and one whose certificate expires. */
  private record Connection(
      FrameChannel valid,
      DataInputStream validInput,
      FrameChannel expiring,
      DataInputStream expiringInput)
      implements AutoCloseable {
    static Connection open(ServerSocket listener, MutualTls validTls, MutualTls expiringTls)
        throws Exception {
      var expiring =
          new FrameChannel(new Socket(listener.getInetAddress(), listener.getLocalPort()));
      var valid = new FrameChannel(listener.accept());
      var handshake =
          new FutureTask<>(() -> expiring.start(expiringTls.secureSocket(expiring.socket, true)));
      Thread.startVirtualThread(handshake);
      var connection =
          new Connection(
              valid,
              valid.start(validTls.secureSocket(valid.socket, false)),
              expiring,
              handshake.get());
      assertThat(connection.sendFromExpiring().callId()).isEqualTo(FRAME.callId());
      assertThat(connection.sendToExpiring().callId()).isEqualTo(FRAME.callId());
      return connection;
    }

    Frame sendFromExpiring() throws IOException {
      expiring.send(FRAME);
      return valid.readFrame(validInput);
    }

    Frame sendToExpiring() throws IOException {
      valid.send(FRAME);
      return expiring.readFrame(expiringInput);
    }

    @Override
    public void close() {
      valid.close();
      expiring.close();
    }
  }

  @Test
  void exchangesNoFrameWithAnExpiredPeerUntilItIsRenewed() throws Exception {
    TlsOptions options = RaftTestCluster.createTlsOptions(directory);
    var validTls = new MutualTls(options);
    Path keyStore = directory.resolve("expiring.p12");
    Instant expiry = Instant.now().plusSeconds(6);
    issueCertificate(keyStore, expiry);
    var expiringTls =
        new MutualTls(new TlsOptions(keyStore, options.trustStore(), options.password()));
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var inbound = Connection.open(listener, validTls, expiringTls);
        var outbound = Connection.open(listener, validTls, expiringTls)) {
      Thread.sleep(Duration.between(Instant.now(), expiry).plusMillis(10));

      assertThatThrownBy(inbound::sendFromExpiring).hasMessageContaining("certificate expired");
      assertThatThrownBy(outbound::sendToExpiring).isInstanceOf(IOException.class);
      assertThatThrownBy(() -> Connection.open(listener, validTls, expiringTls).close())
          .isInstanceOf(IOException.class);

      issueCertificate(keyStore, expiry.plusSeconds(3600));
      Connection.open(listener, validTls, expiringTls).close();
    }
  }

  private void issueCertificate(Path keyStore, Instant expiry) throws IOException {
    CertificateAuthority.read(directory.resolve("authority.p12"))
        .issueKeyStore(
            keyStore, new NodeIdentity("store", Role.STORE), List.of("127.0.0.1"), expiry);
  }
}
