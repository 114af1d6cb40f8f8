package dev.piton.systemtests.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Blobs;
import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.client.PitonClient;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Every node has a peer in its tier, and every job has the addresses of two hosts. */
class RollingRestartTest {
  private static final int JOB_COUNT = 3;

  @AutoClose
  private final TestCluster cluster =
      TestCluster.start("--centrals", 2, "--regions", 1, "--region-caches", 2, "--hosts", 2);

  private final AtomicBoolean isStopping = new AtomicBoolean();

  @Test
  void failsNoJob() throws Exception {
    List<String> urls = cluster.getNodes("host").stream().map(TestNode::url).toList();
    List<Future<Integer>> landCounts = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < JOB_COUNT; index++) {
        String path = "job-" + index;
        String jobUrls = String.join(",", index % 2 == 0 ? urls : urls.reversed());
        landCounts.add(executor.submit(() -> runJobs(jobUrls, path)));
      }
      try {
        restartEveryNode();
      } finally {
        isStopping.set(true);
      }
    }

    int expectedSequence = 0;
    for (Future<Integer> landCount : landCounts) {
      expectedSequence += landCount.get();
    }
    assertThat(cluster.getApi().getJson("/v1/main").get("sequence").asInt())
        .isEqualTo(expectedSequence);
  }

  /** Restarts the tiers side by side, and one node of each at a time. */
  private void restartEveryNode() throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<?>> tiers = new ArrayList<>();
      for (String role : List.of("store", "central", "region", "host")) {
        tiers.add(
            executor.submit(() -> {
              for (TestNode node : cluster.getNodes(role)) {
                cluster.stopNode(node, Signal.TERM);
                cluster.startNode(node);
                cluster.waitUntilReady(node);
              }
            }));
      }
      for (Future<?> tier : tiers) {
        tier.get();
      }
    }
  }

  /** Lands a file and reads it back from main, without any retry. Returns the number of lands. */
  private int runJobs(String urls, String path) {
    int landCount = 0;
    try (PitonClient client = PitonClient.connect(urls, cluster.getToken())) {
      while (!isStopping.get()) {
        String text = path + " version " + ++landCount;
        Change change =
            Change.of(
                client.readMain().changeset(),
                HttpApi.AUTHOR,
                text,
                List.of(FileEdit.writeText(path, text)));
        assertThat(client.land(client.getCaller(), new LandRequest.OfChange(text, change)))
            .isInstanceOf(LandResult.Landed.class);
        TreeValue.File file =
            (TreeValue.File)
                requireNonNull(client.findValue(client.readMain().root(), RepositoryPath.of(path)));
        assertThat(Blobs.readBytes(client, file.blob())).asString(UTF_8).isEqualTo(text);
      }
    }
    return landCount;
  }
}
