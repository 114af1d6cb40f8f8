package dev.piton.systemtests.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One node's public HTTP API, through the JDK's client and so independent of the SDK. */
public record HttpApi(String url, String token) {
  public static final String AUTHOR = "Test <test@example.com>";

  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);

  /** Returns the response whatever its status. {@code target} is a path and an encoded query. */
  public HttpResponse<byte[]> sendRequest(String method, String target, byte[] body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url + target))
            .header("Authorization", "Bearer " + token)
            .timeout(REQUEST_TIMEOUT)
            .method(
                method,
                body.length == 0 ? BodyPublishers.noBody() : BodyPublishers.ofByteArray(body));
    if (method.equals("POST")) {
      request.header("Content-Type", "application/json");
    }
    try {
      return CLIENT.send(request.build(), BodyHandlers.ofByteArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new AssertionError("interrupted during " + method + " " + target, e);
    }
  }

  public JsonNode getJson(String target) {
    return parseSuccess(sendRequest("GET", target, new byte[0]));
  }

  public JsonNode postJson(String target, Object body) {
    return parseSuccess(sendRequest("POST", target, JsonMapper.shared().writeValueAsBytes(body)));
  }

  /** Sends the request on a thread of its own. */
  public CompletableFuture<HttpResponse<byte[]>> startRequest(
      String method, String target, byte[] body) {
    return CompletableFuture.supplyAsync(
        () -> sendRequest(method, target, body), Thread::startVirtualThread);
  }

  /** Returns the sum of the samples of {@code piton_NAME} that have every one of {@code labels}. */
  public double readMetric(String name, String... labels) {
    return new String(sendRequest("GET", "/metrics", new byte[0]).body(), UTF_8)
        .lines()
        .filter(line ->
            line.startsWith("piton_" + name + "{") && Stream.of(labels).allMatch(line::contains))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  public String readTip() {
    return getJson("/v1/main").get("changeset").asString();
  }

  /** Lands text files, keyed by path, on main's tip, and returns the changeset id. */
  public String landFiles(String message, Map<String, String> files) {
    return postJson("/v1/land", createChange(message, files)).get("changeset").asString();
  }

  /** Repeats the land while its outcome is unknown, as it is if the stores need more than 10 s. */
  public void landManyFiles(String message, Map<String, String> files) {
    byte[] body = JsonMapper.shared().writeValueAsBytes(createChange(message, files));
    parseSuccess(
        Polling.waitForValue(
            "a definite outcome",
            Duration.ofMinutes(2),
            () ->
                Optional.of(sendRequest("POST", "/v1/land", body))
                    .filter(response ->
                        !JsonMapper.shared()
                            .readTree(response.body())
                            .at("/error/landed")
                            .asString("")
                            .equals("unknown"))));
  }

  private Map<String, Object> createChange(String message, Map<String, String> files) {
    List<Map<String, String>> entries =
        files.entrySet().stream()
            .map(file -> Map.of("path", file.getKey(), "content", file.getValue()))
            .toList();
    return Map.of(
        "base",
        readTip(),
        "idempotency_key",
        UUID.randomUUID().toString(),
        "author",
        AUTHOR,
        "message",
        message,
        "files",
        entries);
  }

  private static JsonNode parseSuccess(HttpResponse<byte[]> response) {
    if (response.statusCode() != 200) {
      throw new IllegalStateException(
          response.uri()
              + " returned status="
              + response.statusCode()
              + ": "
              + new String(response.body(), UTF_8));
    }
    return JsonMapper.shared().readTree(response.body());
  }
}
