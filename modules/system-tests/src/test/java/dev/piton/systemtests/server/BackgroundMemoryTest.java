package dev.piton.systemtests.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Accepted writes of extreme shapes, and the later work on them, at a store with a small heap. */
class BackgroundMemoryTest {
  @AutoClose
  private final TestCluster cluster =
      TestCluster.startWithDefaultJvms(
          "--stores", 1, "--regions", 1, "--hosts", 1, "--heap", "192MiB");

  private final TestNode node = cluster.findLeader();
  private final HttpApi store = cluster.getApi(node);

  @Test
  void sealsDraftsAndLandsOfDeepPaths() {
    for (int change = 0; change < 8; change++) {
      String prefix = "deep/" + change + "-";
      writeFiles(
          change % 4 == 0 ? "/v1/land" : "/v1/drafts",
          7,
          index -> prefix + index + "/a".repeat(2000) + "/file");
    }
    store.landFiles("tip", Map.of("tip", "x"));

    cluster.createCommand("store", "compact").runSuccessfully();

    assertThat(store.readMetric("packs_bytes")).isPositive();
    restartAndDerive();
  }

  @Test
  void derivesAndSealsDirectoryThatExceedsTheHeapWhenParsed() {
    for (int change = 0; change < 12; change++) {
      String prefix = "wide/" + change + "-" + "n".repeat(240);
      writeFiles("/v1/land", 15_000, index -> prefix + index);
    }
    for (int change = 0; change < 4; change++) {
      String path = "wide/draft-" + change;
      writeFiles("/v1/drafts", 1, _ -> path);
    }
    restartAndDerive();

    cluster.createCommand("store", "compact").runSuccessfully();

    assertThat(store.readMetric("packs_bytes")).isPositive();
  }

  private void writeFiles(String endpoint, int fileCount, IntFunction<String> paths) {
    List<?> files =
        IntStream.range(0, fileCount)
            .mapToObj(paths)
            .map(path -> Map.of("path", path, "content", path.substring(0, 10)))
            .toList();
    store.postJson(endpoint, Changes.createChange(store.readTip(), files));
  }

  private void restartAndDerive() {
    assertThat(cluster.isRunning(node)).isTrue();
    cluster.stopNode(node, Signal.KILL);
    cluster.startNode(node);
    cluster.waitUntilReady(node);
    long sequence = store.getJson("/v1/main").get("sequence").asLong();
    Polling.waitUntil("the Git ids", () -> store.readMetric("git_sequence") >= sequence);
  }
}
