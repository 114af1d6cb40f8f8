package dev.piton.systemtests.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.Changeset;
import dev.piton.model.Encoder;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.TestCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Valid requests whose memory is far above their size, at nodes that exit if their heap fills. */
class StoreMemoryTest {
  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.startWithDefaultJvms(
          "--stores", 1, "--regions", 1, "--hosts", 1, "--heap", "384MiB");

  private static final byte[] NO_BODY = {};

  private final HttpApi store = CLUSTER.getApi(CLUSTER.findLeader());
  private final HttpApi host = CLUSTER.getApi();

  @ParameterizedTest
  @CsvSource({"4000, 15, 0", "1, 0, 300000"})
  void concurrentLandsOfLargeDraftAreAdmittedByTheirSize(int fileCount, int depth, int guardCount) {
    String directory = "draft" + depth + "/" + ("d".repeat(249) + "/").repeat(depth);
    Map<String, Object> change =
        new HashMap<>(
            Changes.createChange(
                store.readTip(),
                IntStream.range(0, fileCount)
                    .mapToObj(index -> Map.of("path", directory + index, "content", ""))
                    .toList()));
    change.put(
        "require_unchanged",
        IntStream.range(0, guardCount).mapToObj(index -> "guard/" + index).toList());
    String draft = store.postJson("/v1/drafts", change).get("changeset").asString();

    List<Integer> statuses =
        sendConcurrently(
            48,
            index ->
                store.startRequest(
                    "POST",
                    "/v1/land",
                    JsonMapper.shared()
                        .writeValueAsBytes(
                            Map.of("draft", draft, "idempotency_key", draft + index))));

    assertThat(statuses).containsOnlyOnce(200).isSubsetOf(200, 409, 429);
  }

  @Test
  void blameAboveTheHeapIsRejectedAndOtherFilesKeepTheirs() {
    for (String lines : List.of("\n", "1\n\n", "2\n\n")) {
      store.landFiles("labels", Map.of("labels", lines.repeat((16 << 20) / 3), "other", lines));
    }
    long sequence = store.getJson("/v1/main").get("sequence").asLong();
    Polling.waitUntil("the blame follower", () -> store.readMetric("blame_sequence") >= sequence);

    assertThat(
            sendConcurrently(4, _ -> store.startRequest("GET", "/v1/blame?path=labels", NO_BODY)))
        .contains(413)
        .isSubsetOf(413, 429);
    assertThat(host.getJson("/v1/blame?path=other").get("ranges")).hasSize(2);
  }

  @Test
  void largestFileOfOrdinaryLinesHasBlame() {
    String content = createLines(262_143, "%063d\n");
    store.landFiles("first", Map.of("ordinary", content));
    store.landFiles("second", Map.of("ordinary", content + "end\n"));
    long sequence = store.getJson("/v1/main").get("sequence").asLong();
    Polling.waitUntil("the blame follower", () -> store.readMetric("blame_sequence") >= sequence);

    assertThat(host.getJson("/v1/blame?path=ordinary").get("ranges")).hasSize(2);
  }

  @Test
  void concurrentPatchesOfLargestFileFitInHost() {
    String from = store.landFiles("old", Map.of("numbers", createLines(1_990_000, "a%06x\n")));
    String to = store.landFiles("new", Map.of("numbers", createLines(1_990_000, "b%06x\n")));
    String target = "/v1/diff?format=patch&from=" + from + "&to=" + to;

    assertThat(sendConcurrently(2, _ -> host.startRequest("GET", target, NO_BODY)))
        .contains(200)
        .isSubsetOf(200, 429);
  }

  @Test
  void rebaseOfLargestFileFitsBesideFullCache() {
    byte[] filler = new byte[30 << 20];
    for (int index = 0; index < 2; index++) {
      new Random(index).nextBytes(filler);
      store.landFiles("filler", Map.of("filler", Base64.getEncoder().encodeToString(filler)));
      assertThat(host.sendRequest("GET", "/v1/file?path=filler", NO_BODY).statusCode())
          .isEqualTo(200);
    }
    String content = createLines(1_990_000, "x%06x\n");
    String base = store.landFiles("base", Map.of("merged", content));
    JsonNode draft =
        store.postJson(
            "/v1/drafts",
            Changes.createChange(
                base, List.of(Map.of("path", "merged", "content", content.replace('x', 'y')))));
    store.landFiles("onto", Map.of("merged", content.replace('x', 'z')));
    byte[] body = JsonMapper.shared().writeValueAsBytes(Map.of("draft", draft.get("changeset")));

    assertThat(host.sendRequest("POST", "/v1/rebase", body).statusCode()).isEqualTo(409);
  }

  @Test
  void concurrentRebasesAndRevertsOfManyFilesFitInHost() {
    store.landFiles("first", Map.of("services/first", "x"));
    List<?> moveEdits =
        List.of(
            Map.of("path", "services/first", "delete", true),
            Map.of("path", "moved/first", "content", "x", "copy_from", "services/first"));
    String move =
        store
            .postJson("/v1/drafts", Changes.createChange(store.readTip(), moveEdits))
            .get("changeset")
            .asString();
    writeManyFiles("/v1/land", "x");
    // Each landed file is in the directory that the small draft moves.
    byte[] smallRebase = JsonMapper.shared().writeValueAsBytes(Map.of("draft", move));
    assertThat(sendConcurrently(2, _ -> host.startRequest("POST", "/v1/rebase", smallRebase)))
        .contains(409)
        .isSubsetOf(409, 429);

    String draft = writeManyFiles("/v1/drafts", "y");
    store.landFiles("unrelated", Map.of("unrelated", "x"));
    byte[] rebase = JsonMapper.shared().writeValueAsBytes(Map.of("draft", draft));
    byte[] revert =
        JsonMapper.shared().writeValueAsBytes(Map.of("changeset", draft, "onto", draft));

    assertThat(sendConcurrently(2, _ -> host.startRequest("POST", "/v1/rebase", rebase)))
        .contains(200)
        .isSubsetOf(200, 429);
    assertThat(sendConcurrently(2, _ -> host.startRequest("POST", "/v1/revert", revert)))
        .contains(200)
        .isSubsetOf(200, 429);
    Polling.waitUntil("an idle host", () -> host.readMetric("reserved_bytes") == 0);
  }

  @Test
  void binaryRequestsOfShortPathsAreCountedAndCharged() {
    byte[] query = writePaths(new Encoder().writeRaw(new byte[] {1, 1, 0, 0}), 8_000_000);
    assertThat(host.sendRequest("POST", "/v1/rpc/list-drafts", query).statusCode()).isEqualTo(413);

    Encoder change =
        new Encoder()
            .writeByte(1)
            .writeDigest(Changeset.GENESIS_ID.digest())
            .writeString("author")
            .writeString("message");
    // One deletion of an absent file, which the store rejects.
    byte[] body =
        writePaths(change.writeVarint(1).writeString("absent").writeBoolean(false), 500_000);
    assertThat(sendConcurrently(32, _ -> host.startRequest("POST", "/v1/rpc/create-draft", body)))
        .isSubsetOf(400, 429);
    Polling.waitUntil("an idle host", () -> host.readMetric("reserved_bytes") == 0);
    assertThat(host.sendRequest("POST", "/v1/rpc/create-draft", body).statusCode()).isEqualTo(400);
  }

  @Test
  void landAboveTheHeapOfHostIsRejected() {
    List<?> files =
        IntStream.range(0, 480_000)
            .mapToObj(index -> Map.of("path", "€" + "x".repeat(80) + index, "content", "x"))
            .toList();
    byte[] body =
        JsonMapper.shared().writeValueAsBytes(Changes.createChange(host.readTip(), files));

    assertThat(host.sendRequest("POST", "/v1/land", body).statusCode()).isEqualTo(413);
  }

  @Test
  void chunkedLandDoesNotWaitForUpload() throws IOException {
    String body =
        JsonMapper.shared()
            .writeValueAsString(
                Changes.createChange(
                    host.readTip(),
                    List.of(Map.of("path", "chunked", "content", "x".repeat(1 << 20)))));
    try (Socket _ = startRequest("PUT /v1/blobs/" + "0".repeat(64), "")) {
      Polling.waitUntil("the upload", () -> host.readMetric("reserved_bytes") > 0);
      assertThat(host.readMetric("reserved_bytes", "\"request\"")).isZero();
      try (Socket land =
          startRequest("POST /v1/land", "%x\r\n%s\r\n0\r\n\r\n".formatted(body.length(), body))) {
        assertThat(new String(land.getInputStream().readNBytes(12), UTF_8))
            .isEqualTo("HTTP/1.1 200");
      }
    }
  }

  @Test
  void unreadConflictsAreChargedAndReadOnesAreComplete() throws IOException {
    String directory = "conflict/" + ("d".repeat(249) + "/").repeat(15);
    List<?> files =
        IntStream.range(0, 4000)
            .mapToObj(index -> Map.of("path", directory + index, "content", ""))
            .toList();
    String draft =
        store
            .postJson("/v1/drafts", Changes.createChange(store.readTip(), files))
            .get("changeset")
            .asString();
    store.postJson("/v1/land", Changes.createChange(store.readTip(), files));
    String body =
        JsonMapper.shared()
            .writeValueAsString(Map.of("draft", draft, "idempotency_key", "conflict"));
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < 12) {
        sockets.add(
            startRequest("POST /v1/land", "%x\r\n%s\r\n0\r\n\r\n".formatted(body.length(), body)));
        assertThat(new String(sockets.getLast().getInputStream().readNBytes(12), UTF_8))
            .isIn("HTTP/1.1 409", "HTTP/1.1 429");
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
    Polling.waitUntil("an idle host", () -> host.readMetric("reserved_bytes") == 0);

    byte[] conflict = host.sendRequest("POST", "/v1/land", body.getBytes(UTF_8)).body();
    assertThat(JsonMapper.shared().readTree(conflict).at("/error/paths")).hasSize(files.size());
  }

  private String writeManyFiles(String endpoint, String content) {
    String prefix = "services/team/src/main/java/com/example/module";
    List<?> files =
        IntStream.range(0, 99_000)
            .mapToObj(index ->
                Map.of(
                    "path",
                    "%s%05d/internal/GeneratedType%07d.java".formatted(prefix, index / 100, index),
                    "content",
                    content))
            .toList();
    return store
        .postJson(endpoint, Changes.createChange(store.readTip(), files))
        .get("changeset")
        .asString();
  }

  private Socket startRequest(String methodAndTarget, String chunks) throws IOException {
    URI url = URI.create(host.url());
    Socket socket = new Socket(url.getHost(), url.getPort());
    socket
        .getOutputStream()
        .write(
            "%s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nTransfer-Encoding: chunked\r\n\r\n%s"
                .formatted(methodAndTarget, host.token(), chunks)
                .getBytes(UTF_8));
    return socket;
  }

  private static String createLines(int lineCount, String format) {
    return IntStream.range(0, lineCount).mapToObj(format::formatted).collect(Collectors.joining());
  }

  private static List<Integer> sendConcurrently(
      int requestCount, IntFunction<CompletableFuture<HttpResponse<byte[]>>> request) {
    return IntStream.range(0, requestCount)
        .mapToObj(index -> request.apply(index).thenApply(HttpResponse::statusCode))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .toList();
  }

  private static byte[] writePaths(Encoder encoder, int pathCount) {
    return encoder
        .writeVarint(pathCount)
        .writeRaw("\1a".repeat(pathCount).getBytes(UTF_8))
        .toByteArray();
  }
}
