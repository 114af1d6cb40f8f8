package dev.piton.systemtests.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import tools.jackson.databind.json.JsonMapper;

/**
 * Lands successive versions of one file, and reads it at main through every node. A request may be
 * rejected, but a response must be right and fresh.
 */
final class CheckedLoad implements AutoCloseable {
  private static final String TARGET = "/v1/file?path=load";

  private static final Duration PAUSE = Duration.ofMillis(20);

  private final TestCluster cluster;

  /** The changeset of each acknowledged version. */
  private final List<String> changesets = new CopyOnWriteArrayList<>();

  private final CompletableFuture<Void> clients;
  private volatile boolean isStopped;

  CheckedLoad(TestCluster cluster) {
    this.cluster = cluster;
    changesets.add(cluster.getApi().landFiles("load", Map.of("load", "0")));
    List<CompletableFuture<Void>> tasks = new CopyOnWriteArrayList<>();
    tasks.add(repeatUntilStopped(this::landNextVersion));
    tasks.add(repeatUntilStopped(() -> checkRead(cluster.getFirstHost())));
    cluster.getNodes("store").forEach(s -> tasks.add(repeatUntilStopped(() -> checkRead(s))));
    clients = CompletableFuture.allOf(tasks.toArray(CompletableFuture<?>[]::new));
  }

  /** Repeats a request while the node is down or rejects it, and returns its 200. */
  static HttpResponse<byte[]> sendUntilSettled(
      HttpApi api, String method, String target, byte[] body) {
    return Polling.waitForValue(
        "a response to " + method + " " + target,
        Polling.DEFAULT_TIMEOUT,
        () -> sendOnce(api, method, target, body));
  }

  /** Lands {@code change}, repeating it under its key, and returns the changeset id. */
  static String landUntilSettled(HttpApi api, Map<String, Object> change) {
    byte[] body = JsonMapper.shared().writeValueAsBytes(change);
    byte[] result = sendUntilSettled(api, "POST", "/v1/land", body).body();
    return JsonMapper.shared().readTree(result).get("changeset").asString();
  }

  private static Optional<HttpResponse<byte[]>> sendOnce(
      HttpApi api, String method, String target, byte[] body) {
    HttpResponse<byte[]> response;
    try {
      response = api.sendRequest(method, target, body);
    } catch (UncheckedIOException e) {
      return Optional.empty();
    }
    assertThat(response.statusCode())
        .as(() -> response.uri() + " returned " + new String(response.body(), UTF_8))
        .isIn(200, 429, 503);
    return Optional.of(response).filter(_ -> response.statusCode() == 200);
  }

  private CompletableFuture<Void> repeatUntilStopped(Runnable request) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            while (!isStopped) {
              request.run();
              LockSupport.parkNanos(PAUSE.toNanos());
            }
          } finally {
            isStopped = true;
          }
        },
        Thread::startVirtualThread);
  }

  /** A lost or repeated land makes the next one conflict, because each builds on the last. */
  private void landNextVersion() {
    List<?> files = List.of(Map.of("path", "load", "content", "" + changesets.size()));
    changesets.add(
        landUntilSettled(cluster.getApi(), Changes.createChange(changesets.getLast(), files)));
  }

  private void checkRead(TestNode node) {
    int minVersion = changesets.size() - 1;
    sendOnce(cluster.getApi(node), "GET", TARGET, new byte[0])
        .ifPresent(response ->
            assertThat(parseVersion(response))
                .as("the version at main on " + node.name())
                .isBetween(minVersion, changesets.size()));
  }

  private static int parseVersion(HttpResponse<byte[]> response) {
    return Integer.parseInt(new String(response.body(), UTF_8));
  }

  /** Waits for a few more lands, or for a failed check, which {@link #close} reports. */
  void waitForLands() {
    int expectedCount = changesets.size() + 5;
    Polling.waitUntil("more lands", () -> isStopped || changesets.size() >= expectedCount);
  }

  /** Stops the load, and checks that every store has every acknowledged version. */
  @Override
  public void close() {
    isStopped = true;
    clients.join();
    for (TestNode store : cluster.getNodes("store")) {
      cluster.waitUntilReady(store);

      for (int version = changesets.size() - 1; version >= 0; version--) {
        String target = TARGET + "&rev=" + changesets.get(version);
        assertThat(
                parseVersion(sendUntilSettled(cluster.getApi(store), "GET", target, new byte[0])))
            .isEqualTo(version);
      }
    }
  }
}
