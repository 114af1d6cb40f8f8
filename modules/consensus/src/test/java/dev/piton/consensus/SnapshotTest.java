package dev.piton.consensus;

import static dev.piton.consensus.RaftTestCluster.readValues;
import static dev.piton.consensus.RaftTestCluster.waitUntil;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotTest {
  private static final int THRESHOLD_BYTES = 16 << 10;
  private static final int TABLE_BYTES = 24 << 20;

  @TempDir Path directory;
  private final List<String> expected = new ArrayList<>();

  private RaftTestCluster createCluster(int voterCount) throws IOException {
    var cluster = new RaftTestCluster(directory, voterCount);
    cluster.snapshotThresholdBytes = THRESHOLD_BYTES;
    return cluster;
  }

  private void commitNextValue(RaftTestCluster cluster) {
    expected.add(expected.size() + "x".repeat(4096));
    cluster.commitValue(expected.getLast());
  }

  /** Commits until {@code node} has compacted away every entry that it has now. */
  private void commitUntilCompacted(RaftTestCluster cluster, RaftTestNode node) {
    for (int i = 0; i < 3; i++) {
      long lastIndex = node.log.getStatus().lastLogIndex();
      while (node.log.getStatus().snapshotIndex() <= lastIndex) {
        long snapshotIndex = node.log.getStatus().snapshotIndex();
        for (int count = 0; count < 5; count++) {
          commitNextValue(cluster);
        }
        waitUntil("a snapshot", () -> node.log.getStatus().snapshotIndex() > snapshotIndex);
      }
    }
  }

  private Path createTableFile(RaftTestCluster cluster) throws IOException {
    byte[] bytes = new byte[TABLE_BYTES];
    new Random(1).nextBytes(bytes);
    Path file = Files.write(directory.resolve("table"), bytes);
    cluster.nodes.forEach(node -> node.machine.tableFile = file);
    return file;
  }

  @Test
  void compactsLogAndLoadsSnapshotOnlyIfStateMachineIsBehind() throws Exception {
    try (var cluster = createCluster(1)) {
      RaftTestNode node = cluster.startAll();
      commitUntilCompacted(cluster, node);
      cluster.stopNode(node);
      assertThat(node.directory.resolve("log/0000000000000000001")).doesNotExist();
      try (Stream<Path> snapshots = Files.list(node.directory.resolve("snapshots"))) {
        assertThat(snapshots).hasSize(1);
      }

      cluster.startAll();
      assertThat(readValues(node)).isEqualTo(expected);
      assertThat(node.machine.loadCount).isZero();
      cluster.stopNode(node);
      node.machine = new ListStateMachine();
      cluster.startAll();

      assertThat(readValues(node)).isEqualTo(expected);
      assertThat(node.machine.loadCount).isOne();
    }
  }

  @Test
  void reportsDamagedLocalSnapshotAsCorruption() throws Exception {
    try (var cluster = createCluster(1)) {
      Path table = createTableFile(cluster);
      RaftTestNode node = cluster.startAll();
      commitUntilCompacted(cluster, node);
      cluster.stopNode(node);
      Files.write(table, new byte[TABLE_BYTES]);
      node.machine = new ListStateMachine();

      assertThatThrownBy(() -> cluster.startNode(node)).isInstanceOf(CorruptLogException.class);
      assertThat(node.machine.loadCount).isZero();
    }
  }

  @Test
  void keepsApplyingDuringSaveAndSkipsEntriesThatSnapshotHolds() throws Exception {
    try (var cluster = createCluster(1)) {
      RaftTestNode node = cluster.startAll();
      node.machine.savePermission = new CompletableFuture<>();
      IntStream.range(0, 5).forEach(_ -> commitNextValue(cluster));
      waitUntil("a save", () -> node.machine.saveStarted);
      commitNextValue(cluster);
      node.machine.savePermission.complete(null);
      waitUntil("a snapshot", () -> node.log.getStatus().snapshotIndex() > 0);

      cluster.stopNode(node);
      node.machine = new ListStateMachine();
      cluster.startAll();

      assertThat(node.machine.getValues()).isEqualTo(expected);
    }
  }

  @Test
  void resumesDownloadAfterRestartAndReusesUnchangedFiles() throws Exception {
    try (var cluster = createCluster(3)) {
      createTableFile(cluster);
      RaftTestNode leader = cluster.startAll();
      RaftTestNode follower = cluster.listOthers(leader).getFirst();
      cluster.stopNode(follower);
      follower.wipeDisk();
      commitUntilCompacted(cluster, leader);
      Link link = cluster.getLink(follower, leader);
      link.stallAfterBytes = TABLE_BYTES * 3 / 4;
      cluster.startNode(follower);
      waitUntil("a partial download", () -> link.forwardedBytes.get() > link.stallAfterBytes);
      cluster.stopNode(follower);
      link.dropConnections();
      link.stallAfterBytes = Long.MAX_VALUE;
      commitUntilCompacted(cluster, leader);

      link.forwardedBytes.set(0);
      cluster.startNode(follower);
      assertThat(readValues(follower)).isEqualTo(expected);
      assertThat(link.forwardedBytes.get()).isLessThan(TABLE_BYTES * 2 / 3);

      cluster.stopNode(follower);
      commitUntilCompacted(cluster, leader);
      link.forwardedBytes.set(0);
      cluster.startNode(follower);
      assertThat(readValues(follower)).isEqualTo(expected);
      assertThat(follower.machine.loadCount).isGreaterThan(1);
      assertThat(link.forwardedBytes.get()).isLessThan(TABLE_BYTES / 8);

      cluster.stopNode(follower);
      cluster.startNode(follower);
      commitNextValue(cluster);
      assertThat(readValues(follower)).isEqualTo(expected);
    }
  }

  @Test
  void followerCatchesUpIfItRejectsAppendDuringInstall() throws Exception {
    try (var cluster = createCluster(3)) {
      RaftTestNode oldLeader = cluster.startAll();
      RaftTestNode follower = cluster.listOthers(oldLeader).get(0);
      RaftTestNode leader = cluster.listOthers(oldLeader).get(1);
      cluster.isolateNode(follower);
      commitNextValue(cluster);
      oldLeader.log.transferLeadership(leader.id).join();
      commitUntilCompacted(cluster, leader);

      // The rejected heartbeat starts the install. The new leader's first append, which has the
      // newest connection, arrives while the download is stalled.
      Link link = cluster.getLink(leader, follower);
      link.newestConnectionStalled = true;
      link.stalled = false;
      Thread.sleep(200);
      link.newestConnectionStalled = false;
      Thread.sleep(200);
      cluster.healPartitions();
      commitNextValue(cluster);

      assertThat(readValues(follower)).isEqualTo(expected);
    }
  }

  @Test
  void leaderWithDamagedSnapshotStopsInsteadOfSpreadingIt() throws Exception {
    try (var cluster = createCluster(3)) {
      RaftTestNode leader = cluster.startAll();
      RaftTestNode follower = cluster.listOthers(leader).getFirst();
      Path table = Files.writeString(directory.resolve("table"), "intact");
      leader.machine.tableFile = table;
      cluster.stopNode(follower);
      commitUntilCompacted(cluster, leader);
      Files.writeString(table, "broken");

      cluster.startNode(follower);

      assertThat(leader.machine.fatalError.get(30, SECONDS))
          .isInstanceOf(CorruptLogException.class);
      assertThat(follower.machine.fatalError).isNotDone();
      cluster.stopNode(leader);
      leader.wipeDisk();
      cluster.startNode(leader);
      assertThat(readValues(follower)).isEqualTo(expected);
      assertThat(readValues(leader)).isEqualTo(expected);
    }
  }

  @Test
  void damageThatPrecedesTheSaveStopsLeaderAndIsNotLoaded() throws Exception {
    try (var cluster = createCluster(3)) {
      RaftTestNode leader = cluster.startAll();
      RaftTestNode follower = cluster.listOthers(leader).getFirst();
      leader.machine.tableFile =
          Files.writeString(directory.resolve("table"), ListStateMachine.DAMAGED_CONTENT);
      cluster.stopNode(follower);
      commitUntilCompacted(cluster, leader);
      cluster.startNode(follower);
      waitUntil(
          "a failure or a load",
          () -> leader.machine.fatalError.isDone() || follower.machine.loadCount > 0);
      assertThat(leader.machine.fatalError.getNow(null)).isInstanceOf(CorruptLogException.class);
    }
  }

  @Test
  void secondDownloadReplacesFileThatWasDamagedSinceTheFirst() throws Exception {
    try (var cluster = createCluster(3)) {
      Path table = Files.writeString(directory.resolve("table"), "intact");
      cluster.nodes.forEach(node -> node.machine.tableFile = table);
      RaftTestNode leader = cluster.startAll();
      RaftTestNode follower = cluster.listOthers(leader).getFirst();
      cluster.stopNode(follower);
      commitUntilCompacted(cluster, leader);
      cluster.snapshotThresholdBytes = 64 << 20; // The follower saves no snapshot of its own.
      cluster.startNode(follower);
      readValues(follower);
      expected.add("after the download");
      cluster.commitValue(expected.getLast());
      readValues(follower);
      Files.writeString(resolveSnapshotTable(follower), "broken");
      int port = follower.port;
      follower.port = 0;
      cluster.nodes.forEach(node -> cluster.getLink(node, follower).dropConnections());
      commitUntilCompacted(cluster, leader);
      follower.port = port;
      assertThat(readValues(follower)).isEqualTo(expected);
      assertThat(resolveSnapshotTable(follower)).hasContent("intact");
    }
  }

  private static Path resolveSnapshotTable(RaftTestNode node) {
    return node.directory.resolve(
        "snapshots/%019d/files/table".formatted(node.log.getStatus().snapshotIndex()));
  }

  @Test
  void replicaThatCannotSaveBoundsItsLogAndResumes() throws Exception {
    try (var cluster = createCluster(3)) {
      RaftTestNode follower = cluster.listOthers(cluster.startAll()).getFirst();
      Path snapshotDirectory = follower.directory.resolve("snapshots");
      Files.delete(snapshotDirectory);
      Files.createFile(snapshotDirectory);
      while (!follower.log.isLogFull() && expected.size() < 30) {
        commitNextValue(cluster);
        readValues(follower);
      }
      waitUntil("a full log", follower.log::isLogFull);

      IntStream.range(0, 60).forEach(_ -> commitNextValue(cluster));
      waitUntil("a lag", () -> follower.log.getStatus().lagMillis() > 1000);
      assertThat(follower.log.getStatus().lastLogIndex()).isLessThan(expected.size());

      Files.delete(snapshotDirectory);
      Files.createDirectories(snapshotDirectory);
      assertThat(readValues(follower)).isEqualTo(expected);
      waitUntil("the end of the report", () -> follower.log.getStatus().snapshotError() == null);
      assertThat(follower.log.isLogFull()).isFalse();
    }
  }

  @Test
  void reportsFailedSaveUntilOneSucceeds() throws Exception {
    try (var cluster = createCluster(1)) {
      RaftTestNode node = cluster.startAll();
      node.machine.tableFile = directory.resolve("absent");
      IntStream.range(0, 5).forEach(_ -> commitNextValue(cluster));
      waitUntil("the report", () -> node.log.getStatus().snapshotError() != null);
      node.machine.tableFile = null;
      waitUntil("a save", () -> node.log.getStatus().snapshotError() == null);
      assertThat(node.log.getStatus().snapshotIndex()).isPositive();
    }
  }
}
