package dev.piton.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.FileEdit;
import dev.piton.api.Tip;
import dev.piton.client.ClientOptions;
import dev.piton.client.HttpTransport;
import dev.piton.client.PitonClient;
import dev.piton.client.routing.RoutingPolicy;
import dev.piton.config.NodeConfig.KeyFiles;
import dev.piton.config.Role;
import dev.piton.security.CertificateAuthority;
import dev.piton.security.NodeIdentity;
import dev.piton.security.TlsContexts;
import dev.piton.testing.InMemoryRepository;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test moves the stores' time past the expiry of a certificate with open connections. */
@Timeout(60)
class CertificateExpiryTest {
  private final InMemoryRepository repository = new InMemoryRepository();
  private final Instant expiry = Instant.now().plus(Duration.ofHours(1));
  @TempDir Path directory;
  private TestServer server;
  private KeyFiles keys;

  @BeforeEach
  void startServer() throws IOException {
    server = new TestServer(directory, repository);
    keys = server.cluster.readConfig("host-0").keys();
    issueCertificate(expiry);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/main", "/healthz"})
  void openConnectionServesNothingAfterExpiry(String path) throws Exception {
    for (HttpClient.Version version : HttpClient.Version.values()) {
      server.clock.recordTime(Instant.now(), true);
      try (HttpClient http = createClient(version)) {
        HttpRequest request = HttpRequest.newBuilder(getUrl(path)).build();
        assertThat(http.send(request, BodyHandlers.discarding()).statusCode()).isEqualTo(200);

        passExpiry();

        assertThatThrownBy(() -> http.send(request, BodyHandlers.discarding()))
            .isInstanceOf(IOException.class);
      }
    }
  }

  @Test
  void openFeedEndsAtExpiry() throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(getUrl("/v1/rpc/feed"))
            .POST(HttpRequest.BodyPublishers.ofByteArray(new byte[] {1, 0}))
            .build();
    try (HttpClient http = createClient(HttpClient.Version.HTTP_1_1);
        InputStream feed = http.send(request, BodyHandlers.ofInputStream()).body()) {
      assertThat(feed.read()).isNotNegative();

      passExpiry();
      repository.landFiles(FileEdit.writeText("a", "secret"));

      ByteArrayOutputStream received = new ByteArrayOutputStream();
      assertThatThrownBy(() -> feed.transferTo(received)).isInstanceOf(IOException.class);
      assertThat(received.toString(UTF_8)).doesNotContain("secret");
    }
  }

  @Test
  void renewedNodeReconnectsWithoutFailingARequest() throws Exception {
    ClientOptions options =
        ClientOptions.ofNode(
            "host-0",
            List.of(getUrl("").toString()),
            server.config.epoch(),
            RoutingPolicy.HOST,
            Duration.ofSeconds(20));
    try (HttpTransport transport = new HttpTransport(TlsContexts.createNodeContext(keys));
        PitonClient client = new PitonClient(options, transport)) {
      assertThat(client.readMain()).isEqualTo(Tip.GENESIS);

      issueCertificate(expiry.plus(Duration.ofDays(1)));
      passExpiry();

      assertThat(client.readMain()).isEqualTo(Tip.GENESIS);
    }
  }

  private void passExpiry() {
    server.clock.recordTime(expiry.plusSeconds(60), true);
  }

  private void issueCertificate(Instant notAfter) throws IOException {
    CertificateAuthority.read(directory.resolve("c/authority/node-ca.p12"))
        .issueKeyStore(
            keys.keyStore(), new NodeIdentity("host-0", Role.HOST), List.of("127.0.0.1"), notAfter);
  }

  private HttpClient createClient(HttpClient.Version version) {
    return HttpClient.newBuilder()
        .version(version)
        .sslContext(TlsContexts.createNodeContext(keys))
        .build();
  }

  private URI getUrl(String path) {
    return URI.create("https://" + server.config.listeners().tls() + path);
  }
}
