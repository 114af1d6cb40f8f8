package dev.piton.consensus;

import static dev.piton.consensus.RaftTestCluster.readValues;
import static dev.piton.consensus.RaftTestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.consensus.jraft.Replica;
import dev.piton.consensus.jraft.TestLogs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** States in which replication must resume by itself. */
@Timeout(120)
class StalledReplicationTest {
  @TempDir Path directory;

  @Test
  void followerWhoseSnapshotIsAheadOfTheNewLeadersCatchesUp() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      cluster.snapshotThresholdBytes = 1000;
      RaftTestNode leader = cluster.startAll();
      RaftTestNode successor = cluster.listOthers(leader).getFirst();
      RaftTestNode follower = cluster.listOthers(leader).getLast();
      cluster.stopNode(follower);
      commitUntilSnapshots(cluster, successor, 3);
      cluster.startAll();
      cluster.stopNode(successor);
      cluster.snapshotThresholdBytes = 1 << 30;
      cluster.startAll();
      cluster.stopNode(follower);
      follower.wipeDisk();
      commitUntilSnapshots(cluster, leader, 3);
      var permission = new CompletableFuture<Void>();
      try {
        follower.machine.loadPermission = permission;
        cluster.startNode(follower);
        waitUntil("the download", () -> follower.log.getStatus().snapshotIndex() > 0);
        leader.log.transferLeadership(successor.id).join();
        waitUntil(
            "the new leader's first append",
            () -> follower.log.getLeaderId().equals(Optional.of(successor.id)));
        for (int index = 0; index < 50; index++) {
          cluster.commitValue("last");
        }
      } finally {
        permission.complete(null);
      }

      assertThat(readValues(follower)).endsWith("last");
    }
  }

  @Test
  void leaderCommitsAfterARestartWithALogAboveTheMemoryLimit() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 2)) {
      cluster.snapshotThresholdBytes = 1 << 30;
      RaftTestNode leader = cluster.startAll();
      for (int index = 0; index < 40; index++) {
        cluster.commitValue("x".repeat(4 << 20));
      }
      cluster.nodes.forEach(cluster::stopNode);
      RaftTestNode follower = cluster.listOthers(leader).getFirst();
      follower.wipeDisk();
      cluster.snapshotThresholdBytes = 64 << 20;

      cluster.startAll();

      assertThat(readValues(follower).size()).isEqualTo(1);
    }
  }

  @Test
  void leaderWhoseReadHangsIsReplacedWhileAFollowerIsBehind() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode leader = cluster.startAll();
      RaftTestNode follower = cluster.listOthers(leader).getFirst();
      cluster.isolateNode(follower);
      for (int index = 0; index < 100; index++) {
        cluster.commitValue("value");
      }

      // An unapplied entry stays in memory, so the heartbeats to the other follower need no read.
      var permission = new CompletableFuture<Void>();
      leader.machine.applyPermission = permission;
      var _ = leader.proposeValue("unapplied");
      waitUntil(
          "the commit",
          () -> cluster.listOthers(leader).getLast().machine.getValues().contains("unapplied"));

      // Each read of the log holds its monitor.
      synchronized (TestLogs.getLog(leader.log)) {
        cluster.healPartitions();
        RaftTestNode successor = RaftTestCluster.waitForLeader(cluster.listOthers(leader));
        assertThat(RaftTestCluster.isSuccessful(successor.proposeValue("last"))).isTrue();
      }

      permission.complete(null);
      assertThat(readValues(leader)).containsExactly("value", "unapplied", "last");
    }
  }

  @Test
  void replicaThatWasRestoredFromANewerBackupStops() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode restored = cluster.listOthers(cluster.startAll()).getFirst();
      cluster.waitForLeader().log.transferLeadership(restored.id).join();
      cluster.commitValue("value");
      cluster.stopNode(restored);
      restored.wipeDisk();
      restored.machine.applyEntries(List.of(new CommittedEntry(70, "other".getBytes(UTF_8), null)));
      Replica.bootstrap(cluster.createOptions(restored), restored.machine);

      cluster.startNode(restored);

      assertThat(restored.machine.fatalError.get())
          .isExactlyInstanceOf(IOException.class)
          .hasMessageContaining("another history");
    }
  }

  private static void commitUntilSnapshots(
      RaftTestCluster cluster, RaftTestNode node, int snapshotCount) {
    for (int count = 0; count < snapshotCount; count++) {
      long snapshotIndex = node.log.getStatus().snapshotIndex();
      waitUntil(
          "a snapshot",
          () -> {
            cluster.commitValue("x".repeat(500));
            return node.log.getStatus().snapshotIndex() > snapshotIndex;
          });
    }
  }

  @Test
  void idleLeaderAddsVoterThatCatchesUpBeforeItsWaitBegins() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode leader = cluster.startAll();
      RaftTestNode follower = cluster.listOthers(leader).getFirst();
      leader.log.removeVoter(follower.id).join();
      cluster.commitValue("missed");

      CompletableFuture<Void> addition;
      synchronized (TestLogs.getCatchUpMonitor(leader.log)) {
        addition = leader.log.addVoter(cluster.getAddress(leader, follower));
        waitUntil("the catch-up", () -> follower.machine.getValues().contains("missed"));
      }

      assertThat(RaftTestCluster.isSuccessful(addition)).isTrue();
    }
  }
}
