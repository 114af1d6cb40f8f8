package dev.piton.systemtests.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.TestCluster;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Requests that are cheap to send and large to hold, at a host that exits if its heap fills. */
class RequestMemoryTest {
  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.startWithDefaultJvms(
          "--stores", 1, "--regions", 1, "--hosts", 1, "--host-heap", "96MiB");

  private static final byte[] NO_BODY = {};
  private static final int LONG_PATH_COUNT = 4000;
  private static final int RANGE_COUNT = 100_000;

  private static String longPathChangeset;

  private final HttpApi host = CLUSTER.getApi();
  private final List<Socket> sockets = new ArrayList<>();

  @BeforeAll
  static void landFiles() {
    HttpApi store = CLUSTER.getApi(CLUSTER.findLeader());
    store.landFiles("small", Map.of("small", "text"));
    for (int index = 0; index < 8; index++) {
      store.landFiles(Integer.toString(index).repeat(1 << 20), Map.of("message", "" + index));
    }
    Map<String, String> files = new HashMap<>();
    String directory = "long/" + ("d".repeat(249) + "/").repeat(15);
    for (int index = 0; index < LONG_PATH_COUNT; index++) {
      files.put(directory + "%0240d".formatted(index), "");
    }
    longPathChangeset = store.landFiles("long paths", files);
    for (String edit : List.of("", "edited")) {
      String content =
          IntStream.range(0, RANGE_COUNT)
              .mapToObj(index -> index + (index % 2 == 0 ? edit : "") + "\n")
              .collect(Collectors.joining());
      store.landFiles("blame", Map.of("blamed", content));
    }
    assertThat(store.getJson("/v1/blame?path=blamed").get("ranges")).hasSize(RANGE_COUNT);
  }

  @AfterEach
  void checkThatEverythingIsReleased() throws IOException {
    checkSmallReadsAreServed();
    for (Socket socket : sockets) {
      socket.close();
    }
    Polling.waitUntil(
        "an idle host",
        () ->
            host.readMetric("reserved_bytes") == 0
                && host.readMetric("connection_bytes") < (1 << 20));
  }

  @ParameterizedTest
  @ValueSource(strings = {"value", "a:b\r\n"})
  void unfinishedHeadersAreEvicted(String unit) throws IOException {
    double evictedCount = host.readMetric("evicted_connections_total");
    for (int index = 0; index < 1000; index++) {
      sendText("GET / HTTP/1.1\r\nX: " + unit.repeat(24_000));
    }
    Polling.waitUntil(
        "evictions", () -> host.readMetric("evicted_connections_total") > evictedCount + 900);
  }

  @Test
  void stalledWatchersOfLargeMessagesAreAborted() throws IOException {
    double stalledCount = host.readMetric("stalled_requests_total");
    for (int index = 0; index < 50; index++) {
      sendText(
          "GET /v1/watch?after=0 HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\n\r\n"
              .formatted(host.token()));
    }
    Polling.waitUntil("an abort", () -> host.readMetric("stalled_requests_total") > stalledCount);
  }

  @Test
  void pagesOfLongPathsAreShortAndComplete() {
    Map<String, String> fieldsByTarget =
        Map.of(
            "/v1/list?path=long&recursive=true&limit=10000",
            "entries",
            "/v1/show?limit=10000&rev=" + longPathChangeset,
            "files",
            "/v1/diff?from=0&path=long&limit=10000",
            "files");
    fieldsByTarget.forEach((target, field) -> {
      sendConcurrently(target, 20);
      assertThat(readAllPages(target, field, "path"))
          .hasSize(LONG_PATH_COUNT)
          .isSorted()
          .doesNotHaveDuplicates();
    });
  }

  @Test
  void pagesOfLargeMessagesAreShortAndComplete() {
    sendConcurrently("/v1/log", 30);
    assertThat(readAllPages("/v1/log?path=message", "changesets", "changeset"))
        .hasSize(8)
        .doesNotHaveDuplicates();
  }

  @Test
  void blamesOfManyRangesAreServed() throws IOException {
    for (int index = 0; index < 30; index++) {
      sendText(
          "GET /v1/blame?path=blamed HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\n\r\n"
              .formatted(host.token()));
    }
    for (Socket socket : sockets) {
      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
          .isIn("HTTP/1.1 200", "HTTP/1.1 429");
      socket.close();
    }
    JsonNode ranges = host.getJson("/v1/blame?path=blamed").get("ranges");
    assertThat(ranges.get(RANGE_COUNT - 1).get("start_line").asInt()).isEqualTo(RANGE_COUNT);
  }

  @Test
  void historyQueryOfMillionsOfPathsIsRejected() {
    // The version, the count 2^21 as a varint, and that many paths "a".
    byte[] body = ("\1\0\0\0\1" + "\1a".repeat(1 << 21)).getBytes(UTF_8);
    body[1] = body[2] = body[3] = (byte) 0x80;
    assertThat(host.sendRequest("POST", "/v1/rpc/read-history", body).statusCode()).isEqualTo(413);
  }

  private void checkSmallReadsAreServed() {
    for (String endpoint : List.of("file", "archive", "list", "blame", "log")) {
      String target = "/v1/" + endpoint + "?path=small";
      assertThat(host.sendRequest("GET", target, NO_BODY).statusCode()).as(target).isEqualTo(200);
    }
  }

  private void sendConcurrently(String target, int requestCount) {
    List<CompletableFuture<Integer>> statuses =
        Stream.generate(() ->
                host.startRequest("GET", target, NO_BODY)
                    .thenApply(response -> response.statusCode()))
            .limit(requestCount)
            .toList();
    checkSmallReadsAreServed();
    assertThat(statuses.stream().map(CompletableFuture::join)).contains(200).isSubsetOf(200, 429);
  }

  private List<String> readAllPages(String target, String field, String key) {
    List<String> values = new ArrayList<>();
    for (String suffix = ""; suffix != null; ) {
      JsonNode page = host.getJson(target + suffix);
      page.get(field).forEach(item -> values.add(item.get(key).asString()));
      suffix = page.get("next").isNull() ? null : "&cursor=" + page.get("next").asString();
    }
    return values;
  }

  /** Sends {@code text} on a new connection that reads nothing. The host may close it. */
  private void sendText(String text) throws IOException {
    URI url = URI.create(host.url());
    Socket socket = new Socket();
    sockets.add(socket);
    socket.setReceiveBufferSize(4096);
    socket.connect(new InetSocketAddress(url.getHost(), url.getPort()));
    try {
      socket.getOutputStream().write(text.getBytes(UTF_8));
    } catch (IOException _) {
      // The connection was evicted.
    }
  }
}
