package dev.piton.systemtests.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.io.FileOperations;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** SIGKILL in the middle of the operations that take many log entries or files. */
class CrashTest {
  private static final int MIB = 1 << 20;

  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.startWithDefaultJvms("--regions", 1, "--hosts", 1);

  private final HttpApi api = CLUSTER.getApi();
  private final String base = api.readTip();

  @Test
  void uploadSucceedsWhenRepeatedAfterTheLeaderDies() {
    try (var _ = new CheckedLoad(CLUSTER)) {
      RandomFile file = new RandomFile("upload", 48 * MIB);

      killLeaderDuring(() -> file.uploadAndLand(api, base));

      CLUSTER.getNodes("store").forEach(store -> file.assertServedBy(CLUSTER.getApi(store)));
    }
  }

  @Test
  void stagedChangeLandsWholeAndOnceAfterTheLeaderDies() {
    try (var _ = new CheckedLoad(CLUSTER)) {
      List<RandomFile> files =
          IntStream.range(0, 400).mapToObj(i -> new RandomFile("staged/" + i, 100_000)).toList();
      Map<String, Object> change =
          Changes.createChange(base, files.stream().map(CrashTest::toInlineEntry).toList());

      killLeaderDuring(() -> CheckedLoad.landUntilSettled(api, change));

      String changeset = CheckedLoad.landUntilSettled(api, change);
      assertThat(api.getJson("/v1/show?rev=" + changeset).get("file_count").asInt())
          .isEqualTo(files.size());
      for (TestNode store : CLUSTER.getNodes("store")) {
        files.forEach(file -> file.assertServedBy(CLUSTER.getApi(store)));
      }
    }
  }

  @Test
  void snapshotSurvivesTheDeathOfItsWriterItsReceiverAndItsSender() throws IOException {
    try (var load = new CheckedLoad(CLUSTER)) {
      TestNode follower = findFollower();
      List<RandomFile> files = new ArrayList<>();
      String[] oldSnapshots = listSnapshots(follower);
      CompletableFuture<Void> writerCrash =
          CompletableFuture.runAsync(
              () -> {
                Polling.waitUntil(
                    "a snapshot to start",
                    () -> !Arrays.equals(listSnapshots(follower), oldSnapshots));
                restartStore(follower);
              },
              Thread::startVirtualThread);
      // Only a leader that has compacted its log sends a snapshot.
      while (!writerCrash.isDone() || hasFirstSegment(CLUSTER.findLeader())) {
        files.add(new RandomFile("snapshot/" + files.size(), 16 * MIB));
        files.getLast().uploadAndLand(api, base);
        assertThat(files).hasSizeLessThan(64);
      }
      writerCrash.join();

      TestNode receiver = findFollower();
      TestNode sender = CLUSTER.findLeader();
      CLUSTER.stopNode(receiver, Signal.KILL);
      FileOperations.deleteRecursively(receiver.dataDirectory());
      CLUSTER.startNode(receiver);
      waitForDownload(receiver, 16 * MIB);
      CLUSTER.stopNode(receiver, Signal.KILL);
      long downloadedBytes = sumFileSizes(resolveRaftPath(receiver, "snapshots/download"));
      CLUSTER.startNode(receiver);
      waitForDownload(receiver, downloadedBytes + MIB);
      restartStore(sender);

      load.waitForLands();
      files.forEach(file -> file.assertServedBy(CLUSTER.getApi(receiver)));
    }
  }

  /** Kills the leader once a part of the write is in its log, and waits for the write to end. */
  private static void killLeaderDuring(Runnable write) {
    TestNode leader = CLUSTER.findLeader();
    CompletableFuture<Void> result = CompletableFuture.runAsync(write, Thread::startVirtualThread);
    Path log = resolveRaftPath(leader, "log");
    long startBytes = sumFileSizes(log);
    Polling.waitUntil(
        "staged entries",
        () -> result.isDone() || Math.abs(sumFileSizes(log) - startBytes) > 4 * MIB);
    restartStore(leader);
    result.join();
  }

  private static void restartStore(TestNode store) {
    CLUSTER.stopNode(store, Signal.KILL);
    CLUSTER.startNode(store);
  }

  private static void waitForDownload(TestNode store, long sizeBytes) {
    Path download = resolveRaftPath(store, "snapshots/download");
    Polling.waitUntil(
        "a download of sizeBytes=" + sizeBytes,
        () ->
            sumFileSizes(download) >= sizeBytes
                || Stream.of(listSnapshots(store)).anyMatch(name -> name.matches("[0-9]+")));
  }

  private static TestNode findFollower() {
    TestNode leader = CLUSTER.findLeader();
    return CLUSTER.getNodes("store").stream()
        .filter(s -> !s.equals(leader))
        .findAny()
        .orElseThrow();
  }

  private static boolean hasFirstSegment(TestNode store) {
    return Stream.of(listFiles(resolveRaftPath(store, "log")))
        .anyMatch(file -> Long.parseLong(file.getName()) == 1);
  }

  private static String[] listSnapshots(TestNode store) {
    return Stream.of(listFiles(resolveRaftPath(store, "snapshots")))
        .map(File::getName)
        .sorted()
        .toArray(String[]::new);
  }

  private static long sumFileSizes(Path directory) {
    return Stream.of(listFiles(directory)).mapToLong(File::length).sum();
  }

  /** The store creates and deletes the directory and its files concurrently. */
  private static File[] listFiles(Path directory) {
    return Objects.requireNonNullElse(directory.toFile().listFiles(), new File[0]);
  }

  private static Path resolveRaftPath(TestNode store, String path) {
    return store.dataDirectory().resolve("store/raft").resolve(path);
  }

  private static Map<String, String> toInlineEntry(RandomFile file) {
    return Map.of(
        "path",
        file.path(),
        "content_base64",
        Base64.getEncoder().encodeToString(file.createContent()));
  }
}
