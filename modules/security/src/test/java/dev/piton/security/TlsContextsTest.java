package dev.piton.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.config.NodeConfig.KeyFiles;
import dev.piton.config.Role;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class TlsContextsTest {
  private static final NodeIdentity REGION = new NodeIdentity("region-0", Role.REGION);
  private static final NodeIdentity HOST = new NodeIdentity("host-0", Role.HOST);
  private static final Instant EXPIRY = Instant.parse("2999-01-01T00:00:00Z");

  @TempDir private Path directory;
  private CertificateAuthority authority;

  private record Handshake(X509Certificate server, X509Certificate client) {}

  @BeforeEach
  void createAuthority() throws IOException {
    CertificateAuthority.create(directory.resolve("ca.p12"), "test");
    authority = CertificateAuthority.read(directory.resolve("ca.p12"));
    Files.writeString(directory.resolve("ca.pem"), authority.formatCertificatePem());
  }

  @Test
  void nodesLearnEachOthersIdentity() throws Exception {
    Handshake handshake = connect(createContext(REGION), createContext(HOST));
    assertThat(NodeIdentity.of(handshake.server())).isEqualTo(REGION);
    assertThat(NodeIdentity.of(handshake.client())).isEqualTo(HOST);
  }

  @Test
  void rejectsCertificateOfAnotherAuthority() throws Exception {
    SSLContext server = createContext(REGION);
    authority = CertificateAuthority.create(directory.resolve("other.p12"), "test");
    SSLContext client = createContext(HOST);
    assertThatThrownBy(() -> connect(server, client)).isInstanceOf(IOException.class);
  }

  @Test
  void rejectsServerWithExpiredCertificateOrAnotherAddress() throws Exception {
    SSLContext client = createContext(HOST);
    SSLContext expired =
        TlsContexts.createNodeContext(
            issueKeys(REGION, "127.0.0.1", Instant.now().minusSeconds(60)));
    SSLContext elsewhere =
        TlsContexts.createNodeContext(issueKeys(REGION, "cache.example.com", EXPIRY));
    assertThatThrownBy(() -> connect(expired, client))
        .hasStackTraceContaining("CertificateExpired");
    assertThatThrownBy(() -> connect(elsewhere, client)).hasMessageContaining("127.0.0.1");
  }

  @Test
  void presentsRenewedCertificateWithoutRestart() throws Exception {
    SSLContext server = createContext(REGION);
    X509Certificate original = connect(server, createContext(HOST)).server();
    X509Certificate renewed =
        KeyStores.readCertificate(issueKeys(REGION, "127.0.0.1", EXPIRY).keyStore());

    X509Certificate presented = original;
    while (presented.equals(original)) {
      presented = connect(server, createContext(HOST)).server();
    }
    assertThat(presented).isEqualTo(renewed);
  }

  private SSLContext createContext(NodeIdentity identity) throws IOException {
    return TlsContexts.createNodeContext(issueKeys(identity, "127.0.0.1", EXPIRY));
  }

  private KeyFiles issueKeys(NodeIdentity identity, String host, Instant expiry)
      throws IOException {
    Path keyStore = directory.resolve(identity.name() + "-" + host + ".p12");
    authority.issueKeyStore(keyStore, identity, List.of(host), expiry);
    return new KeyFiles(keyStore, directory.resolve("ca.pem"), directory.resolve("unused"));
  }

  private static Handshake connect(SSLContext server, SSLContext client) throws Exception {
    InetAddress loopback = InetAddress.ofLiteral("127.0.0.1");
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        SSLServerSocket listener =
            (SSLServerSocket) server.getServerSocketFactory().createServerSocket(0, 1, loopback);
        SSLSocket socket =
            (SSLSocket)
                client.getSocketFactory().createSocket("127.0.0.1", listener.getLocalPort())) {
      listener.setNeedClientAuth(true);
      Future<X509Certificate> clientCertificate =
          executor.submit(() -> {
            try (SSLSocket accepted = (SSLSocket) listener.accept()) {
              accepted.getOutputStream().write(1);
              return readPeerCertificate(accepted);
            }
          });
      SSLParameters parameters = socket.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      socket.setSSLParameters(parameters);
      if (socket.getInputStream().read() != 1) {
        throw new EOFException("the server closed the connection");
      }
      return new Handshake(readPeerCertificate(socket), clientCertificate.get());
    }
  }

  private static X509Certificate readPeerCertificate(SSLSocket socket) throws IOException {
    return (X509Certificate) socket.getSession().getPeerCertificates()[0];
  }
}
