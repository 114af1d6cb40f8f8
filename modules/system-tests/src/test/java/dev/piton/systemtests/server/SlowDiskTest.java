package dev.piton.systemtests.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.sim.local.FaultyDisk;
import dev.piton.sim.local.FaultyDisk.Mode;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes with 4 cores whose reads or syncs block. */
class SlowDiskTest {
  private static final int FILE_COUNT = 16;
  private static final byte[] NO_BODY = {};

  @AutoClose private static final TestCluster CLUSTER = TestCluster.startSmall();

  @Test
  void leaderWithStalledSyncsHandsOverAndCatchesUpAfterwards() throws IOException {
    TestNode store = CLUSTER.getNodes("store").getFirst();
    FaultyDisk disk = FaultyNode.start(CLUSTER, store).disk();

    try (var load = new CheckedLoad(CLUSTER)) {
      CLUSTER.waitForHandover(
          store,
          isFaulty -> disk.setMode(isFaulty ? Mode.HUNG_SYNCS : Mode.HEALTHY),
          "stalled; handing leadership");
      waitForSuccessor(store, Polling.DEFAULT_TIMEOUT);
      load.waitForLands();

      disk.setMode(Mode.HEALTHY);
      Polling.waitUntil(
          "the end of the lag",
          () -> CLUSTER.getApi(store).getJson("/v1/status").at("/raft/lag_millis").asLong() == 0);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, FILE_COUNT})
  void leaderWithHungReadsHandsOverAndServesHealthChecks(int coldReadCount) throws Exception {
    String directory = "store" + coldReadCount;
    List<String> targets = landFiles(directory);
    TestNode store = CLUSTER.getNodes("store").getLast();
    FaultyDisk disk = startLeader(store);
    HttpApi api = CLUSTER.getApi(store);

    disk.setMode(Mode.HUNG_READS_AND_SYNCS);
    try {
      var _ = targets.stream().limit(coldReadCount).map(target -> startRead(api, target)).toList();
      if (coldReadCount == 0) {
        var _ = CompletableFuture.runAsync(() -> landFiles("pending"), Thread::startVirtualThread);
      }

      waitForSuccessor(store, Duration.ofSeconds(5));
      assertThat(disk.countEvents("hang")).isGreaterThanOrEqualTo(coldReadCount / 2);
      assertThat(startRead(api, "/healthz").get(5, SECONDS).statusCode()).isEqualTo(503);
      assertThat(startRead(api, "/metrics").get(5, SECONDS).statusCode()).isEqualTo(200);
      CompletableFuture.runAsync(() -> landFiles(directory + "/after")).get(10, SECONDS);
    } finally {
      disk.setMode(Mode.HEALTHY);
    }
    CLUSTER.waitUntilReady(store);
    assertThat(CheckedLoad.sendUntilSettled(api, "GET", targets.getFirst(), NO_BODY).body())
        .asString(UTF_8)
        .isEqualTo(createContent(directory, 0));
  }

  @Test
  void cacheWithHungReadsFetchesFromUpstream() throws Exception {
    List<String> targets = landFiles("cache");
    TestNode host = CLUSTER.getFirstHost();
    HttpApi api = CLUSTER.getApi(host);
    targets.forEach(target -> startRead(api, target).join());
    FaultyDisk disk = FaultyNode.start(CLUSTER, host).disk();

    disk.setMode(Mode.HUNG_READS);
    try {
      var _ = targets.stream().map(target -> startRead(api, target)).toList();
      Polling.waitUntil("hung reads", () -> disk.countEvents("hang") > 0);

      assertThat(startRead(api, "/healthz").get(5, SECONDS).statusCode()).isEqualTo(200);
      for (int index = 0; index < FILE_COUNT; index++) {
        assertThat(startRead(api, targets.get(index)).get(5, SECONDS).body())
            .asString(UTF_8)
            .isEqualTo(createContent("cache", index));
      }
    } finally {
      disk.setMode(Mode.HEALTHY);
    }
  }

  private static FaultyDisk startLeader(TestNode store) throws IOException {
    FaultyDisk disk = FaultyNode.start(CLUSTER, store).disk();
    CLUSTER.transferLeadership(store);
    return disk;
  }

  private static void waitForSuccessor(TestNode store, Duration timeout) {
    Polling.waitForValue(
        "another leader",
        timeout,
        () ->
            CLUSTER.getNodes("store").stream()
                .filter(other -> !other.equals(store))
                .filter(
                    other -> CLUSTER.getApi(other).getJson("/v1/status").get("leader").asBoolean())
                .findAny());
  }

  /** Returns a request target for each file. */
  private static List<String> landFiles(String directory) {
    Map<String, String> files = new HashMap<>();
    for (int index = 0; index < FILE_COUNT; index++) {
      files.put(directory + "/" + index, createContent(directory, index));
    }
    Map<String, Object> change =
        Changes.createChange(
            readTip(),
            files.entrySet().stream()
                .map(file -> Map.of("path", file.getKey(), "content", file.getValue()))
                .toList());
    String revision = CheckedLoad.landUntilSettled(CLUSTER.getApi(), change);
    return IntStream.range(0, FILE_COUNT)
        .mapToObj(index -> "/v1/file?rev=" + revision + "&path=" + directory + "/" + index)
        .toList();
  }

  private static String readTip() {
    CheckedLoad.sendUntilSettled(CLUSTER.getApi(), "GET", "/v1/main", NO_BODY);
    return CLUSTER.getApi().readTip();
  }

  /** Large enough for a blob file, which RocksDB does not cache. */
  private static String createContent(String directory, int index) {
    return new Random(directory.hashCode() + index).longs(100).boxed().toList().toString();
  }

  private static CompletableFuture<HttpResponse<byte[]>> startRead(HttpApi api, String target) {
    return api.startRequest("GET", target, NO_BODY);
  }
}
