package dev.piton.systemtests.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.io.FileOperations;
import dev.piton.model.Digest;
import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Minio;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.ScratchDirectory;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class EvictionTest {
  @AutoClose private final ScratchDirectory scratch = ScratchDirectory.create();

  private static HttpResponse<byte[]> readFile(HttpApi api, String revision) {
    return api.sendRequest("GET", "/v1/file?path=a&rev=" + revision, new byte[0]);
  }

  private static void assertServed(HttpApi api, String revision, String expected) {
    assertThat(new String(readFile(api, revision).body(), UTF_8)).isEqualTo(expected);
  }

  /** Lands the contents 0 to 4 of the file {@code a}. */
  private static List<String> landVersions(TestCluster cluster) {
    return IntStream.range(0, 5)
        .mapToObj(version -> cluster.getApi().landFiles("change", Map.of("a", "" + version)))
        .toList();
  }

  private static Map<String, Object> createChange(String base, Map<String, String> file) {
    return Map.of(
        "idempotency_key",
        base,
        "base",
        base,
        "author",
        HttpApi.AUTHOR,
        "message",
        "change",
        "files",
        List.of(file));
  }

  @Test
  void keepsTipsAndOpenDraftsLocalAndRefusesDirectoriesThatStoresDoNotShare() throws IOException {
    Path bucket = scratch.getPath().resolve("bucket");
    Path bucketFile =
        Files.writeString(
            scratch.getPath().resolve("bucket.toml"),
            "[bucket]\nurl = \"file://" + bucket + "\"\nevict = true\n");
    try (TestCluster cluster =
        TestCluster.start("--regions", 1, "--hosts", 1, "--bucket", bucketFile)) {
      List<String> versions = landVersions(cluster);
      cluster.createCommand("branch", "release", "--rev", versions.get(1)).runSuccessfully();
      String draft =
          cluster
              .getApi()
              .postJson(
                  "/v1/drafts", createChange(versions.get(2), Map.of("path", "b", "content", "b")))
              .get("changeset")
              .asString();
      TestNode leader = cluster.findLeader();
      TestNode follower =
          cluster.getNodes("store").stream()
              .filter(node -> !node.equals(leader))
              .findFirst()
              .orElseThrow();
      Path configFile =
          cluster.getDirectory().resolve("nodes").resolve(follower.name()).resolve("node.toml");
      String config = Files.readString(configFile);
      Path otherBucket = Files.createDirectory(scratch.getPath().resolve("other"));
      restartStore(
          cluster, follower, configFile, config.replace(bucket.toString(), otherBucket.toString()));

      CommandResult refusal = cluster.createCommand("store", "compact").run().assertExitCode(4);
      assertThat(refusal.stderr()).contains("does not see what");
      for (TestNode store : cluster.getNodes("store")) {
        assertThat(cluster.getApi(store).readMetric("packs_evicted_bytes")).isZero();
      }

      restartStore(cluster, follower, configFile, config);
      cluster.createCommand("store", "compact").runSuccessfully();
      Path absentBucket = Files.move(bucket, scratch.getPath().resolve("absent"));
      cluster.getApi().landFiles("while the bucket is down", Map.of("c", "c"));
      for (TestNode store : cluster.getNodes("store")) {
        HttpApi api = cluster.getApi(store);
        assertServed(api, "main", "4");
        assertServed(api, "branch:release", "1");
        assertServed(api, draft, "2");
        assertThat(readFile(api, versions.get(0)).statusCode()).isEqualTo(503);
      }
      cluster.createCommand("verify").runSuccessfully();
      assertThat(cluster.createCommand("verify", "--full").run().assertExitCode(4).stderr())
          .contains("is not an existing directory");

      Files.move(absentBucket, bucket);
      cluster.createCommand("verify", "--full").runSuccessfully();
      String blob = Digest.compute("3".getBytes(UTF_8)).toString();
      cluster
          .getApi()
          .postJson(
              "/v1/land",
              createChange(cluster.getApi().readTip(), Map.of("path", "a", "blob", blob)));
      assertServed(cluster.getApi(cluster.findLeader()), versions.get(0), "0");
      Files.move(bucket, absentBucket);
      for (TestNode store : cluster.getNodes("store")) {
        assertServed(cluster.getApi(store), "main", "3");
      }
    }
  }

  @Test
  void evictedPackIsReportedAndRepairedByAStoreThatStillHasIt() throws IOException {
    Path bucket = scratch.getPath().resolve("bucket");
    Path bucketFile =
        Files.writeString(
            scratch.getPath().resolve("bucket.toml"),
            "[bucket]\nurl = \"file://" + bucket + "\"\nevict = true\n");
    try (TestCluster cluster =
        TestCluster.start("--regions", 1, "--hosts", 1, "--bucket", bucketFile)) {
      List<String> versions = landVersions(cluster);
      TestNode keeper = cluster.getNodes("store").getFirst();
      TestNode evictor = cluster.getNodes("store").getLast();
      Path configFile =
          cluster.getDirectory().resolve("nodes").resolve(keeper.name()).resolve("node.toml");
      String config = Files.readString(configFile).replace("evict = true", "evict = false");
      restartStore(cluster, keeper, configFile, config);
      cluster.createCommand("store", "compact").runSuccessfully();
      for (Path file : FileOperations.listDirectory(bucket.resolve("files"))) {
        Files.write(file, new byte[(int) Files.size(file)]);
      }

      TestCommand verification = cluster.createCommand("verify", "--full", evictor.name());
      assertThat(verification.run().assertExitCode(1).getStdout()).contains("the evicted file=");

      Polling.waitUntil("a repair", () -> verification.run().exitCode() == 0);
      assertServed(cluster.getApi(evictor), versions.get(0), "0");
    }
  }

  private static void restartStore(
      TestCluster cluster, TestNode store, Path configFile, String config) throws IOException {
    cluster.stopNode(store, Signal.KILL);
    Files.writeString(configFile, config);
    cluster.startNode(store);
    cluster.waitUntilReady(store);
  }

  @Test
  void onlyStoreEvictsToS3AndItsBackupNeedsThatBucket() throws IOException {
    try (Minio minio = new Minio();
        TestCluster cluster =
            TestCluster.start(
                "--stores",
                1,
                "--regions",
                1,
                "--hosts",
                1,
                "--bucket",
                minio.writeBucketFile("", true, "evict = true"))) {
      List<String> versions = landVersions(cluster);

      assertThat(cluster.createCommand("store", "compact").runSuccessfully().getStdout())
          .contains("are evicted");

      for (int version = 0; version < versions.size(); version++) {
        assertServed(cluster.getApi(cluster.findLeader()), versions.get(version), "" + version);
      }
      assertThat(cluster.createCommand("backup", cluster.allocatePath()).runSuccessfully().stderr())
          .contains("needs the same bucket");
    }
  }
}
