package dev.piton.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.io.FileOperations;
import dev.piton.model.Digest;
import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.ScratchDirectory;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Damage in the packs that no intact store can replace. */
class DamagedPacksTest {
  private static final int VERSION_COUNT = 30;

  @AutoClose private final ScratchDirectory scratch = ScratchDirectory.create();
  private final List<String> revisions = new ArrayList<>();
  private final List<byte[]> contents = new ArrayList<>();

  private void landAndSeal(TestCluster cluster) {
    Random random = new Random(1);
    for (int version = 0; version < VERSION_COUNT; version++) {
      byte[] content = new byte[500_000];
      random.nextBytes(content);
      String blob = Digest.compute(content).toString();
      HttpApi api = cluster.getApi();
      assertThat(api.sendRequest("PUT", "/v1/blobs/" + blob, content).statusCode()).isEqualTo(200);
      Map<String, Object> change =
          Map.of(
              "idempotency_key",
              blob,
              "base",
              api.readTip(),
              "author",
              HttpApi.AUTHOR,
              "message",
              "change",
              "files",
              List.of(Map.of("path", "a", "blob", blob)));
      revisions.add(api.postJson("/v1/land", change).get("changeset").asString());
      contents.add(content);
    }
    cluster.createCommand("store", "compact").runSuccessfully();
  }

  private static Path findLargestPack(TestNode store) throws IOException {
    return Collections.max(
        FileOperations.listDirectory(store.dataDirectory().resolve("store/database/current"))
            .stream()
            .filter(file -> file.toString().endsWith(".pack"))
            .toList(),
        Comparator.comparingLong(file -> file.toFile().length()));
  }

  /** Random content is stored as it is. */
  private void damageVersion(TestNode store, int version) throws IOException {
    Path pack = findLargestPack(store);
    int offset =
        new String(Files.readAllBytes(pack), StandardCharsets.ISO_8859_1)
            .indexOf(new String(contents.get(version), 1000, 32, StandardCharsets.ISO_8859_1));
    try (var file = new RandomAccessFile(pack.toFile(), "rw")) {
      file.seek(offset);
      file.write(new byte[32]);
    }
  }

  private byte[] readVersion(TestCluster cluster, TestNode store, int version) {
    try {
      return cluster
          .getApi(store)
          .sendRequest("GET", "/v1/file?path=a&rev=" + revisions.get(version), new byte[0])
          .body();
    } catch (UncheckedIOException _) {
      return new byte[0]; // The store has stopped serving.
    }
  }

  private void assertServed(TestCluster cluster, TestNode store) {
    for (int version = 0; version < VERSION_COUNT; version++) {
      assertThat(readVersion(cluster, store, version)).isEqualTo(contents.get(version));
    }
  }

  /** Each store finds the damage of its version before another can send it a snapshot. */
  private void damageEveryStore(TestCluster cluster, int... versions) throws IOException {
    List<TestNode> stores = cluster.getNodes("store");
    for (int index = 0; index < versions.length; index++) {
      damageVersion(stores.get(index), versions[index]);
    }
    for (int index = 0; index < versions.length; index++) {
      readVersion(cluster, stores.get(index), versions[index]);
    }
  }

  @Test
  void storesWithDifferentDamageRepairEachOther() throws IOException {
    try (TestCluster cluster = TestCluster.start("--stores", 3, "--regions", 1, "--hosts", 1)) {
      landAndSeal(cluster);

      damageEveryStore(cluster, 1, 14, 27);

      for (TestNode store : cluster.getNodes("store")) {
        Polling.waitUntil(
            "the recovery of " + store.name(),
            Duration.ofMinutes(3),
            () -> Files.exists(store.dataDirectory().resolve("damaged")));
        cluster.waitUntilReady(store);
      }
      cluster.getNodes("store").forEach(store -> assertServed(cluster, store));
    }
  }

  @Test
  void storesThatHaveLostOneObjectDiscardNothing() throws IOException {
    try (TestCluster cluster = TestCluster.start("--stores", 3, "--regions", 1, "--hosts", 1)) {
      landAndSeal(cluster);
      List<TestNode> stores = cluster.getNodes("store");
      for (TestNode store : stores) {
        cluster.stopNode(store, Signal.KILL);
        damageVersion(store, 1);
        Files.writeString(store.dataDirectory().resolve("store/database/current/CURRENT"), "x");
      }
      stores.forEach(cluster::startNode);
      stores.forEach(store -> cluster.waitForLogMessage(store, "is damaged; waiting"));

      assertThat(cluster.getApi().sendRequest("GET", "/v1/main", new byte[0]).statusCode())
          .isEqualTo(503);
      assertThat(stores).noneMatch(store -> Files.exists(store.dataDirectory().resolve("damaged")));
    }
  }

  @Test
  void missingPackIsDamageThatTheBucketRepairs() throws IOException {
    Path bucket = scratch.getPath().resolve("bucket");
    Path bucketFile =
        Files.writeString(
            scratch.getPath().resolve("bucket.toml"),
            "[bucket]\nurl = \"file://" + bucket + "\"\n");
    try (TestCluster cluster =
        TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1, "--bucket", bucketFile)) {
      landAndSeal(cluster);
      TestNode store = cluster.findLeader();
      Path pack = findLargestPack(store);
      Path copy =
          bucket.resolve("files").resolve(Digest.compute(Files.readAllBytes(pack)).toString());
      // An emptied bucket gets a checkpoint, with the packs.
      FileOperations.deleteRecursively(bucket.resolve("histories"));
      Polling.waitUntil("the pack's upload", () -> Files.exists(copy));
      cluster.waitForLogMessage(store, "uploaded a checkpoint");
      Files.delete(pack);

      TestCommand verification = cluster.createCommand("verify", "--full");
      CommandResult first = verification.run();

      if (first.exitCode() != 0) { // Otherwise a routine scrub came first.
        assertThat(first.assertExitCode(1).getStdout()).contains("is missing");
      }
      Polling.waitUntil("a repair", () -> verification.run().exitCode() == 0);
      assertServed(cluster, store);
    }
  }
}
