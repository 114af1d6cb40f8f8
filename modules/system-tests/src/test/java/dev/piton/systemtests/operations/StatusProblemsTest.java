package dev.piton.systemtests.operations;

import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.ScratchDirectory;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class StatusProblemsTest {
  @AutoClose private final ScratchDirectory scratch = ScratchDirectory.create();

  private static String readProblems(TestCluster cluster) {
    return cluster
        .createCommand("cluster", "status", cluster.getDirectory(), "--json")
        .run()
        .parseJson()
        .get("problems")
        .toString();
  }

  @Test
  void namesAStalledBackupAndAnIsolatedCache() throws IOException {
    Path bucket = scratch.getPath().resolve("bucket");
    Path bucketFile =
        Files.writeString(
            scratch.getPath().resolve("bucket.toml"),
            "[bucket]\nurl = \"file://" + bucket + "\"\n");
    try (TestCluster cluster =
        TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1, "--bucket", bucketFile)) {
      Path absentBucket = Files.move(bucket, scratch.getPath().resolve("absent"));
      cluster.getApi().landFiles("change", Map.of("a", "1"));
      Polling.waitUntil(
          "a problem of the bucket", () -> readProblems(cluster).contains("has not been current"));
      Files.move(absentBucket, bucket);
      Polling.waitUntil("no problem", () -> readProblems(cluster).equals("[]"));

      cluster.getNodes("central").forEach(node -> cluster.stopNode(node, Signal.KILL));

      String name = cluster.getNodes("region").getFirst().name();
      Polling.waitUntil(
          "a problem of " + name,
          () -> readProblems(cluster).contains(name + ": it reaches no store"));
    }
  }
}
