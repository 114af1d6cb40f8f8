package dev.piton.systemtests.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What a cold host returns while every store is unresponsive. */
class StoreOutageTest {
  private static final byte[] NO_BODY = {};

  @Test
  void servesKnownIdsAndRejectsTheRestExplicitly() {
    try (TestCluster cluster = TestCluster.startWithDefaultJvms("--regions", 1, "--hosts", 2)) {
      HttpApi warmHost = cluster.getApi();
      HttpApi coldHost = cluster.getApi(cluster.getNodes("host").getLast());
      String tip = warmHost.landFiles("add", Map.of("a/file", "content"));
      String fileTarget = "/v1/file?path=a/file&rev=" + tip;
      assertThat(warmHost.sendRequest("GET", fileTarget, NO_BODY).statusCode()).isEqualTo(200);
      Map<String, Object> change =
          Changes.createChange(tip, List.of(Map.of("path", "b", "content", "text")));
      List<TestNode> stores = cluster.getNodes("store");
      stores.forEach(store -> Signal.STOP.sendTo(cluster.getProcess(store)));

      assertThat(coldHost.sendRequest("GET", fileTarget, NO_BODY).body())
          .asString(UTF_8)
          .isEqualTo("content");
      // More of each kind than the host has slots for archives.
      var flood =
          IntStream.range(0, 600)
              .mapToObj(index ->
                  coldHost.startRequest(
                      "GET",
                      "/v1/archive?rev=" + (index % 2 == 0 ? "main" : "%064x".formatted(index)),
                      NO_BODY))
              .toList();
      var main = startRejectedRequest(coldHost, "GET", "/v1/main", NO_BODY);
      var miss = startRejectedRequest(coldHost, "GET", "/v1/blobs/" + "1".repeat(64), NO_BODY);
      var land =
          startRejectedRequest(
              coldHost, "POST", "/v1/land", JsonMapper.shared().writeValueAsBytes(change));
      Polling.waitUntil("the flood", () -> coldHost.readMetric("idle_requests") > 300);
      assertThat(coldHost.sendRequest("GET", "/v1/archive?rev=" + tip, NO_BODY).statusCode())
          .isEqualTo(200);
      assertThat(flood).noneMatch(CompletableFuture::isDone);
      assertThat(flood).allMatch(request -> request.join().statusCode() == 503);
      assertThat(main.join().has("last_known")).isTrue();
      assertThat(miss.join().get("code").asString()).isEqualTo("unavailable");
      assertThat(land.join().get("landed").asString()).isEqualTo("unknown");

      stores.forEach(store -> Signal.CONT.sendTo(cluster.getProcess(store)));
      Polling.waitUntil(
          "the repeated land", () -> coldHost.postJson("/v1/land", change).isObject());
      assertThat(coldHost.getJson("/v1/main").get("sequence").asLong()).isEqualTo(2);
    }
  }

  /**
   * Returns the error of a request that must get a 503 within 10 seconds. It has a socket and a
   * platform thread of its own, so that the time is not that of the flood in this JVM's client.
   */
  private static CompletableFuture<JsonNode> startRejectedRequest(
      HttpApi api, String method, String target, byte[] body) {
    URI url = URI.create(api.url());
    byte[] request =
        ("%s %s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nConnection: close\r\n"
                + "Content-Length: %d\r\n\r\n%s")
            .formatted(method, target, api.token(), body.length, new String(body, UTF_8))
            .getBytes(UTF_8);
    return CompletableFuture.supplyAsync(
        () -> {
          long startNanos = System.nanoTime();
          try (Socket socket = new Socket(url.getHost(), url.getPort())) {
            socket.setSoTimeout(60_000);
            socket.getOutputStream().write(request);
            String response = new String(socket.getInputStream().readAllBytes(), UTF_8);
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                .isLessThan(Duration.ofSeconds(10));
            assertThat(response).startsWith("HTTP/1.1 503");
            return JsonMapper.shared().readTree(response.split("\r\n\r\n", 2)[1]).get("error");
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        task -> Thread.ofPlatform().start(task));
  }
}
