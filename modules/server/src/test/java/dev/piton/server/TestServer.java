package dev.piton.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FeedSource;
import dev.piton.api.Repository;
import dev.piton.api.Scope;
import dev.piton.client.protocol.ErrorBody;
import dev.piton.client.protocol.Json;
import dev.piton.cluster.ClusterShape;
import dev.piton.cluster.LocalCluster;
import dev.piton.config.NodeConfig;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.security.TimeBounds;
import dev.piton.security.TlsContexts;
import dev.piton.server.admission.AdmissionLimits;
import dev.piton.server.endpoint.NodeStatus;
import dev.piton.server.http.Route;
import dev.piton.server.observability.Meters;
import dev.piton.testing.InMemoryRepository;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A host's real listeners, keys and admission control over a given repository. */
final class TestServer implements AutoCloseable {
  final LocalCluster cluster;
  final NodeConfig config;
  final NodeTokenKeys tokenKeys;
  final ApiServer server;
  final String token;
  final HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  volatile boolean isReady = true;
  volatile boolean isLeader;
  final ClusterClock clock = new ClusterClock(null);

  TestServer(Path directory, Repository repository) throws IOException {
    this(directory, repository, AdmissionLimits.of(2, 256 << 20));
  }

  TestServer(Path directory, Repository repository, AdmissionLimits limits) throws IOException {
    this(directory, repository, limits, List.of());
  }

  TestServer(Path directory, Repository repository, AdmissionLimits limits, List<Route> roleRoutes)
      throws IOException {
    cluster = LocalCluster.create(directory.resolve("c"), ClusterShape.of(1, 1, 1, 1, 1));
    NodeConfig host = cluster.readConfig("host-0");
    NodeConfig region = cluster.readConfig("region-0");
    NodeConfig.Listeners listeners =
        new NodeConfig.Listeners(
            host.listeners().http(), region.listeners().tls(), host.listeners().socket());
    config =
        new NodeConfig(
            host.name(),
            host.role(),
            0,
            host.epoch(),
            directory,
            listeners,
            host.upstreams(),
            null,
            region.keys(),
            host.capacity());
    token = cluster.getToken();
    tokenKeys = new NodeTokenKeys(config);
    server =
        new ApiServer(
            config,
            TlsContexts.createNodeContext(config.keys()),
            tokenKeys.getVerifier(),
            new FixedBackend(repository, roleRoutes),
            limits,
            HostRoutes.NONE);
  }

  String getUrl() {
    return "http://" + config.listeners().http();
  }

  String issueToken(String subject, Scope scope) {
    return cluster
        .getAuthority()
        .readTokenIssuer()
        .issueToken(subject, scope, Instant.now().plusSeconds(3600));
  }

  HttpRequest.Builder createRequest(String target) {
    return HttpRequest.newBuilder(URI.create(getUrl() + target))
        .header("Authorization", "Bearer " + token);
  }

  HttpResponse<byte[]> sendRequest(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    return http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
  }

  HttpResponse<byte[]> sendGet(String target, String... headers)
      throws IOException, InterruptedException {
    HttpRequest.Builder request = createRequest(target);
    for (int index = 0; index < headers.length; index += 2) {
      request.setHeader(headers[index], headers[index + 1]);
    }
    return sendRequest(request);
  }

  HttpResponse<byte[]> sendPost(String target, Object body)
      throws IOException, InterruptedException {
    byte[] bytes =
        body instanceof String text ? text.getBytes(UTF_8) : Json.MAPPER.writeValueAsBytes(body);
    return sendRequest(createRequest(target).POST(HttpRequest.BodyPublishers.ofByteArray(bytes)));
  }

  /** Sends a request line and headers with the token, and no body. */
  Socket openRawRequest(String requestLine, String... headers) throws IOException {
    Socket socket = new Socket();
    socket.setReceiveBufferSize(4096);
    socket.setSoTimeout(20_000);
    socket.connect(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), config.listeners().http().port()));
    StringBuilder text =
        new StringBuilder(
            requestLine
                + " HTTP/1.1\r\nHost: test\r\nConnection: close\r\nAuthorization: Bearer "
                + token
                + "\r\n");
    Stream.of(headers).forEach(header -> text.append(header).append("\r\n"));
    socket.getOutputStream().write(text.append("\r\n").toString().getBytes(UTF_8));
    return socket;
  }

  String sendRawRequest(String requestLine, String... headers) throws IOException {
    try (Socket socket = openRawRequest(requestLine, headers)) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  static JsonNode parseJson(HttpResponse<byte[]> response) {
    return Json.MAPPER.readTree(response.body());
  }

  /** Returns the {@code error} object, after checking the status and the code. */
  static JsonNode expectError(HttpResponse<byte[]> response, ErrorCode code) {
    assertThat(response.statusCode())
        .as(new String(response.body(), UTF_8))
        .isEqualTo(ErrorBody.getStatus(code));
    JsonNode error = parseJson(response).get("error");
    assertThat(error.get("code").asString()).isEqualTo(code.getWireName());
    return error;
  }

  static Map<String, Object> createChange(ChangesetId base, String key, List<?> files) {
    return Map.of(
        "base",
        base,
        "idempotency_key",
        key,
        "author",
        InMemoryRepository.AUTHOR,
        "message",
        "change",
        "files",
        files);
  }

  @Override
  public void close() {
    http.shutdownNow();
    server.close();
  }

  private final class FixedBackend implements Backend {
    private final Repository repository;
    private final List<Route> routes;

    FixedBackend(Repository repository, List<Route> routes) {
      this.repository = repository;
      this.routes = routes;
    }

    @Override
    public List<Route> getRoutes() {
      return routes;
    }

    @Override
    public void updatePeers(NodeConfig newConfig) {}

    @Override
    public Repository getRepository() {
      return repository;
    }

    @Override
    public FeedSource getFeedSource() {
      return repository instanceof FeedSource feed ? feed : FeedSource.NONE;
    }

    @Override
    public NodeStatus getStatus() {
      return new NodeStatus(
          config.name(),
          "host",
          0,
          config.epoch(),
          isReady,
          isLeader,
          false,
          0,
          0,
          0,
          null,
          null,
          null);
    }

    @Override
    public TimeBounds getTimeBounds() {
      return clock.getTimeBounds(Instant.now());
    }

    @Override
    public Optional<Instant> findClusterTime() {
      return clock.findClusterTime(Instant.now());
    }

    @Override
    public void addMetrics(Meters meters) {}

    @Override
    public void close() {}
  }
}
