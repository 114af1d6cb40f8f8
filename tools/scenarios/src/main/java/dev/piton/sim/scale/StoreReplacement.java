package dev.piton.sim.scale;

import dev.piton.client.PitonClient;
import dev.piton.cluster.LocalCluster;
import dev.piton.cluster.LocalNode;
import dev.piton.config.Role;
import dev.piton.io.FileOperations;
import dev.piton.sim.local.ClusterFixture;
import dev.piton.sim.report.LatencyRecorder;
import dev.piton.sim.run.FileTrees;
import dev.piton.sim.run.Tasks;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Replaces a follower by one with an empty disk while merges land, and times it. */
final class StoreReplacement {
  private static final Duration MERGE_INTERVAL = Duration.ofMillis(20);

  private StoreReplacement() {}

  /** Adds the results to the cluster's figures. A merge that fails ends the run. */
  static void replaceFollower(MeasuredRepository imported, JobSampler sampler)
      throws IOException, InterruptedException {
    ClusterFixture fixture = imported.getFixture();
    LocalCluster cluster = fixture.getCluster();
    LocalNode follower =
        cluster.getNodes(Role.STORE).reversed().stream()
            .filter(store -> !fixture.getMonitor(store).isLeader())
            .findFirst()
            .orElseThrow();
    cluster.stopNode(follower.name());
    FileOperations.deleteRecursively(follower.dataDirectory());
    long startNanos = System.nanoTime();
    cluster.startNode(follower.name(), fixture.getLauncher());
    LatencyRecorder merges = new LatencyRecorder();
    ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    try {
      Future<Double> seconds =
          executor.submit(() -> {
            cluster.waitUntilReady(follower.name(), MeasuredRepository.READY_TIMEOUT);
            try (PitonClient client =
                PitonClient.connect(follower.url().toString(), cluster.getToken())) {
              Tasks.retryTransient(client::readMain);
            }
            return MeasuredRepository.measureSeconds(startNanos);
          });
      while (!seconds.isDone()) {
        merges.addNanos(sampler.timeMerge());
        Thread.sleep(MERGE_INTERVAL);
      }
      Map<String, Double> figures = imported.getFigures();
      figures.put("replacement_seconds", seconds.get());
      figures.put("replacement_mb", FileTrees.measureTree(follower.dataDirectory()) / 1e6);
      figures.put("replacement_merges", (double) merges.getCount());
      figures.put("replacement_merge_p99_ms", merges.getPercentileMillis(99));
      figures.put("replacement_merge_max_ms", merges.getPercentileMillis(100));
    } catch (ExecutionException e) {
      throw new IOException("store=" + follower.name() + " did not catch up: " + e.getCause(), e);
    } finally {
      executor.shutdownNow();
    }
  }
}
