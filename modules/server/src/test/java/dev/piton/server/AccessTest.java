package dev.piton.server;

import static dev.piton.server.TestServer.expectError;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.FileEdit;
import dev.piton.api.Scope;
import dev.piton.api.Tip;
import dev.piton.client.ClientOptions;
import dev.piton.client.HttpTransport;
import dev.piton.client.PitonClient;
import dev.piton.client.protocol.Headers;
import dev.piton.client.protocol.Json;
import dev.piton.client.routing.RoutingPolicy;
import dev.piton.model.Changeset;
import dev.piton.model.ErrorCode;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.security.TlsContexts;
import dev.piton.security.TokenIssuer;
import dev.piton.server.http.Route;
import dev.piton.server.observability.LogConfigurator;
import dev.piton.testing.InMemoryRepository;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class AccessTest {
  private static final String ANY_ID = "f".repeat(64);

  private final InMemoryRepository repository = new InMemoryRepository();
  private TestServer server;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    server = new TestServer(directory, repository);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void everyRouteRejectsAbsentExpiredAndAlteredTokens() throws Exception {
    String altered = server.token.replaceFirst("\\.e", ".f");
    String expired =
        server
            .cluster
            .getAuthority()
            .readTokenIssuer()
            .issueToken("former", Scope.ADMIN, Instant.now().minusSeconds(3600));
    for (Route route : server.server.getRoutes()) {
      if (isGitRoute(route)) {
        for (String token : List.of("", expired, altered)) {
          String basic = Base64.getEncoder().encodeToString(("any:" + token).getBytes(UTF_8));
          for (String header : List.of("Bearer " + token, "basic " + basic, "Basic !")) {
            assertThat(
                    server
                        .sendRequest(createRequest(route).header("Authorization", header))
                        .statusCode())
                .isEqualTo(401);
          }
        }
        assertThat(server.sendRequest(createRequest(route)).statusCode()).isEqualTo(401);
        continue;
      }
      expectError(
          server.sendRequest(createRequest(route).header("Authorization", "Bearer " + expired)),
          ErrorCode.UNAUTHENTICATED);
      HttpRequest.Builder request = createRequest(route);
      expectError(server.sendRequest(request), ErrorCode.UNAUTHENTICATED);
      var error =
          expectError(
              server.sendRequest(request.header("Authorization", "Bearer " + altered)),
              ErrorCode.UNAUTHENTICATED);
      assertThat(error.has("landed")).isEqualTo(route.path().endsWith("/land"));
    }
  }

  @Test
  void openWatchAndFeedEndWhenTheirKeyIsRevoked() throws Exception {
    try (PitonClient client = PitonClient.connect(server.getUrl(), server.token);
        InputStream watch = client.openStream("/v1/watch?after=0")) {
      CountDownLatch feedStarted = new CountDownLatch(1);
      var feed =
          CompletableFuture.runAsync(
              () -> client.streamFeed(0, _ -> feedStarted.countDown()), Thread::startVirtualThread);
      feedStarted.await();

      Files.writeString(server.config.keys().tokenKeys(), TokenIssuer.create().formatPublicKeys());
      assertThatThrownBy(feed::get).hasCauseInstanceOf(PitonException.class);
      repository.landFiles(FileEdit.writeText("secret", "1"));

      ByteArrayOutputStream received = new ByteArrayOutputStream();
      assertThatThrownBy(() -> watch.transferTo(received)).isInstanceOf(IOException.class);
      assertThat(received.toString(UTF_8)).doesNotContain("data:");
    }
  }

  @Test
  void readOnlyTokenCannotWrite() throws Exception {
    String token = server.issueToken("reader", Scope.READ);
    List<Route> writes =
        server.server.getRoutes().stream()
            .filter(route -> route.maxBodyBytes() >= Limits.MAX_REQUEST_BYTES && !isGitRoute(route))
            .toList();
    assertThat(writes).hasSizeGreaterThanOrEqualTo(8);
    for (Route route : writes) {
      expectError(
          server.sendRequest(createRequest(route).header("Authorization", "bearer " + token)),
          ErrorCode.FORBIDDEN);
    }
  }

  @Test
  void nodeCertificateReadsButCannotWrite() {
    try (HttpTransport transport = new HttpTransport(getHostContext());
        PitonClient client = new PitonClient(createNodeOptions(server.config.epoch()), transport)) {
      assertThat(client.readMain()).isEqualTo(Tip.GENESIS);
    }
    try (var http = HttpClient.newBuilder().sslContext(getHostContext()).build()) {
      var request =
          HttpRequest.newBuilder(URI.create(getTlsUrl() + "/v1/land"))
              .POST(HttpRequest.BodyPublishers.ofString("{}"))
              .build();
      var response = http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
      assertThat(response.version()).isEqualTo(HttpClient.Version.HTTP_2);
      expectError(response, ErrorCode.FORBIDDEN);
    }
  }

  @Test
  void tlsClientWithoutCertificateNeedsToken() {
    SSLContext context = TlsContexts.createClientContext(server.config.keys().caCertificate());
    try (HttpTransport transport = new HttpTransport(context);
        PitonClient anonymous =
            new PitonClient(createNodeOptions(server.config.epoch()), transport);
        PitonClient client =
            new PitonClient(ClientOptions.of(getTlsUrl(), server.token), transport)) {
      assertThatThrownBy(anonymous::readMain).hasMessageContaining("Authorization");
      assertThat(client.readMain()).isEqualTo(Tip.GENESIS);
    }
  }

  @Test
  void unixSocketNeedsToken() {
    String url = "unix://" + server.config.listeners().socket();
    try (PitonClient client = PitonClient.connect(url, server.token);
        PitonClient unauthorizedClient = PitonClient.connect(url, "wrong")) {
      assertThat(client.readMain()).isEqualTo(Tip.GENESIS);
      assertThatThrownBy(unauthorizedClient::readMain)
          .isInstanceOfSatisfying(
              PitonException.class,
              e -> assertThat(e.getCode()).isEqualTo(ErrorCode.UNAUTHENTICATED));
    }
  }

  @Test
  void rejectsAnotherEpoch() throws Exception {
    var error =
        expectError(server.sendGet("/v1/main", Headers.EPOCH, "other"), ErrorCode.UNAVAILABLE);
    assertThat(error.get("message").asString()).contains("other", server.config.epoch());
  }

  @Test
  void healthCheckIsOpenAndReportsReadiness() throws Exception {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(server.getUrl() + "/healthz"));
    assertThat(server.sendRequest(request).statusCode()).isEqualTo(200);
    server.isReady = false;
    expectError(server.sendRequest(request), ErrorCode.UNAVAILABLE);
  }

  @Test
  void healthCheckRevealsTheLeaderOnlyToNodes() throws Exception {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(getTlsUrl() + "/healthz"));
    SSLContext anonymousContext =
        TlsContexts.createClientContext(server.config.keys().caCertificate());
    try (var node = HttpClient.newBuilder().sslContext(getHostContext()).build();
        var anonymous = HttpClient.newBuilder().sslContext(anonymousContext).build()) {
      var discard = HttpResponse.BodyHandlers.discarding();
      assertThat(node.send(request.build(), discard).headers().firstValue(Headers.LEADER))
          .isEmpty();
      server.isLeader = true;
      assertThat(node.send(request.build(), discard).headers().firstValue(Headers.LEADER))
          .isPresent();
      assertThat(anonymous.send(request.build(), discard).headers().firstValue(Headers.LEADER))
          .isEmpty();
    } finally {
      server.isLeader = false;
    }
  }

  @Test
  void logRecordsWhoLandedWhatAndNoToken() throws Exception {
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    LogConfigurator.startLogging("host-0", log, true);
    String token = server.issueToken("merge-queue", Scope.ADMIN);
    server.sendGet("/v1/main?token=" + token);
    server.sendGet("/v1/" + token);
    byte[] change =
        Json.MAPPER.writeValueAsBytes(
            TestServer.createChange(
                Changeset.GENESIS_ID, "key", List.of(Map.of("path", "a", "content", "a"))));
    server.sendRequest(
        server
            .createRequest("/v1/land")
            .setHeader("Authorization", "Bearer " + token)
            .header(Headers.REQUEST_ID, "job-17")
            .POST(HttpRequest.BodyPublishers.ofByteArray(change)));
    server.server.drainRequests(Duration.ofSeconds(10));
    String text = log.toString(UTF_8);
    LogConfigurator.startLogging("host-0", OutputStream.nullOutputStream(), false);
    assertThat(text).doesNotContain(token.substring(0, 40));
    var line =
        Json.MAPPER.readTree(
            text.lines().filter(each -> each.contains("job-17")).findFirst().orElseThrow());
    assertThat(line.get("subject").asString()).isEqualTo("merge-queue");
    assertThat(line.get("message").asString())
        .contains(repository.readMain().changeset().toString());
  }

  /** Their errors are plain text, and a fetch is a POST. */
  private static boolean isGitRoute(Route route) {
    return route.path().startsWith("/git/");
  }

  private HttpRequest.Builder createRequest(Route route) {
    return HttpRequest.newBuilder(
            URI.create(
                server.getUrl()
                    + route.path().replace("{id}", ANY_ID).replace("{repository}", "repo.git")))
        .method(route.method(), HttpRequest.BodyPublishers.noBody());
  }

  private SSLContext getHostContext() {
    return TlsContexts.createNodeContext(server.cluster.readConfig("host-0").keys());
  }

  private String getTlsUrl() {
    return "https://" + server.config.listeners().tls();
  }

  private ClientOptions createNodeOptions(String epoch) {
    return ClientOptions.ofNode(
        "host-0", List.of(getTlsUrl()), epoch, RoutingPolicy.STORE_PEER, Duration.ofSeconds(20));
  }
}
