package dev.piton.systemtests.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.cluster.ClusterShape;
import dev.piton.cluster.LocalCluster;
import dev.piton.model.Digest;
import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Minio;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.ScratchDirectory;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class BucketTest {
  @AutoClose private final ScratchDirectory scratch = ScratchDirectory.create();

  private static TestCommand createCommand(Object... arguments) {
    return TestCommand.of(Distribution.getExecutable(), arguments);
  }

  private JsonNode restore(Path bucketFile, String name, Object... options) {
    Stream<Object> arguments =
        Stream.of(
            "restore",
            "--bucket",
            bucketFile,
            "--cluster",
            scratch.getPath().resolve(name),
            "--json");
    return createCommand(Stream.concat(arguments, Stream.of(options)).toArray())
        .runSuccessfully()
        .parseJson();
  }

  /** The lag bounds the age of the oldest write that the bucket lacks. A follower reports 0. */
  private static void waitUntilArchived(Supplier<HttpApi> leader) {
    long startNanos = System.nanoTime();
    Polling.waitUntil(
        "a lag below the time since the last land",
        () -> {
          double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
          double lagSeconds = leader.get().readMetric("bucket_lag_seconds");
          return lagSeconds > 0 && lagSeconds + 0.001 < elapsedSeconds;
        });
  }

  @Test
  void restoresFromS3AloneAfterEveryDiskIsLost() throws IOException {
    try (Minio minio = new Minio()) {
      CommandResult refusal =
          createCommand(
                  "cluster",
                  "up",
                  scratch.getPath().resolve("wrong"),
                  "--bucket",
                  minio.writeBucketFile("a/b", false, ""))
              .run();
      assertThat(refusal.assertExitCode(1).stderr())
          .contains("bucket.endpoint=", "bucket.credentials_file=", "signature")
          .doesNotContain("another-secret");
      Path bucketFile = minio.writeBucketFile("a/b", true, "");
      String first;
      String last;
      try (TestCluster cluster =
          TestCluster.start("--regions", 1, "--hosts", 1, "--bucket", bucketFile)) {
        first = cluster.getApi().landFiles("first", Map.of("a", "1"));
        TestNode leader = cluster.findLeader();
        cluster.stopNode(leader, Signal.KILL);
        cluster.findLeader();
        last = cluster.getApi().landFiles("last", Map.of("a", "2"));
        waitUntilArchived(() -> cluster.getApi(cluster.findLeader()));
      }

      assertThat(restore(bucketFile, "all").get("changeset").asString()).isEqualTo(last);
      assertThat(restore(bucketFile, "first", "--to-sequence", 1).get("changeset").asString())
          .isEqualTo(first);
    }
  }

  @Test
  void restoredClusterContinuesInTheSameDirectory() throws IOException, InterruptedException {
    Path bucketFile =
        Files.writeString(
            scratch.getPath().resolve("bucket.toml"),
            "[bucket]\nurl = \"file://" + scratch.getPath().resolve("a bucket") + "\"\n");
    try (TestCluster cluster =
        TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1, "--bucket", bucketFile)) {
      cluster.getApi().landFiles("first", Map.of("a", "1"));
      waitUntilArchived(() -> cluster.getApi(cluster.findLeader()));
    }
    LocalCluster second =
        LocalCluster.create(
            scratch.getPath().resolve("second"), ClusterShape.of(1, 0, 0, 1, 0), _ -> {});
    createCommand(
            "restore", "--bucket", bucketFile, "--config", second.getNode("store-0").configFile())
        .runSuccessfully();
    String last;
    try {
      createCommand("cluster", "up", second.getDirectory(), "--bucket", bucketFile)
          .runSuccessfully();
      HttpApi api = new HttpApi(second.getNode("store-0").url().toString(), second.getToken());
      last = api.landFiles("last", Map.of("a", "2"));
      waitUntilArchived(() -> api);
    } finally {
      second.kill();
    }

    JsonNode restored = restore(bucketFile, "third");

    assertThat(restored.get("changeset").asString()).isEqualTo(last);
    assertThat(restored.get("sequence").asLong()).isEqualTo(2);
  }

  @Test
  void restoreToAnEarlierSequenceKeepsALaterRedaction() throws IOException, InterruptedException {
    Path bucketFile =
        Files.writeString(
            scratch.getPath().resolve("bucket.toml"),
            "[bucket]\nurl = \"file://" + scratch.getPath().resolve("bucket") + "\"\n");
    try (TestCluster cluster =
        TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1, "--bucket", bucketFile)) {
      cluster
          .getApi()
          .landFiles("Leak", Map.of("first", "line\n".repeat(100_000), "secret", "marker"));
      cluster.getApi().landFiles("Fix", Map.of("secret", "empty"));
      cluster.createCommand("redact", Digest.compute("marker".getBytes(UTF_8))).runSuccessfully();
      waitUntilArchived(() -> cluster.getApi(cluster.findLeader()));
    }
    LocalCluster restored =
        LocalCluster.create(
            scratch.getPath().resolve("restored"), ClusterShape.of(1, 1, 1, 1, 0), _ -> {});
    createCommand(
            "restore",
            "--bucket",
            bucketFile,
            "--to-sequence",
            1,
            "--config",
            restored.getNode("store-0").configFile())
        .runSuccessfully();
    try {
      createCommand("cluster", "up", restored.getDirectory()).runSuccessfully();
      HttpApi api = new HttpApi(restored.getNode("region-0").url().toString(), restored.getToken());
      // The restored history gives sequence 2 to a changeset that still has the file.
      api.landFiles("Other", Map.of("other", "text"));
      for (String target : List.of("/v1/file?path=secret", "/v1/archive")) {
        assertThat(api.sendRequest("GET", target, new byte[0]).statusCode())
            .as(target)
            .isEqualTo(410);
      }
    } finally {
      restored.kill();
    }
  }
}
