package dev.piton.consensus;

import static dev.piton.consensus.RaftTestCluster.awaitFailure;
import static dev.piton.consensus.RaftTestCluster.readValues;
import static dev.piton.consensus.RaftTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replicas whose log is complete, but whose state machine is behind it. */
class ApplyBacklogTest {
  @TempDir Path directory;

  @Test
  void wipedReplicaIsRecoveringUntilItHasAppliedItsLog() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode leader = cluster.startAll();
      cluster.commitValue("value");
      RaftTestNode follower = cluster.listOthers(leader).getFirst();
      cluster.stopNode(follower);
      follower.wipeDisk();
      follower.machine.applyPermission = new CompletableFuture<>();

      cluster.startNode(follower);
      waitUntil("the whole log", () -> hasLogOf(follower, leader));
      Thread.sleep(RaftTestCluster.ELECTION_TIMEOUT);

      assertThat(follower.getRole()).isEqualTo(LogStatus.Role.RECOVERING);
      assertThat(awaitFailure(follower.log.readIndex()))
          .isEqualTo(ConsensusException.Reason.UNAVAILABLE);
      follower.machine.applyPermission.complete(null);
      RaftTestCluster.waitUntilRecovered(follower);
      assertThat(follower.machine.getValues()).contains("value");
    }
  }

  @Test
  void electedReplicaWithBacklogHandsLeadershipToOneThatCanServe() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode leader = cluster.startAll();
      RaftTestNode slow = cluster.listOthers(leader).getFirst();
      RaftTestNode fast = cluster.listOthers(leader).getLast();
      // Only the slow replica gets the entry, so only it can win the next election.
      slow.machine.applyPermission = new CompletableFuture<>();
      cluster.setStalled(leader, fast, true);
      cluster.commitValue("first");
      cluster.stopNode(leader);

      assertThat(RaftTestCluster.waitForLeader(List.of(slow, fast))).isSameAs(fast);
      cluster.commitValue("second");
      assertThat(readValues(fast)).containsExactly("first", "second");
    }
  }

  @Test
  void leaderWithStalledApplyReportsItsLagAndCanTransferLeadership() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode leader = cluster.startAll();
      RaftTestNode follower = cluster.listOthers(leader).getFirst();
      leader.machine.applyPermission = new CompletableFuture<>();
      var _ = leader.proposeValue("first");

      waitUntil("the leader's lag", () -> leader.log.getStatus().lagMillis() >= 1000);
      assertThat(follower.log.getStatus().lagMillis()).isZero();
      leader.log.transferLeadership(follower.id).join();

      assertThat(RaftTestCluster.waitForLeader(List.of(follower))).isSameAs(follower);
      assertThat(readValues(follower)).containsExactly("first");
      leader.machine.applyPermission.complete(null);
      waitUntil("the end of the lag", () -> leader.log.getStatus().lagMillis() == 0);
      assertThat(leader.log.getStatus().peakLagMillis()).isGreaterThanOrEqualTo(1000);
    }
  }

  private static boolean hasLogOf(RaftTestNode follower, RaftTestNode leader) {
    return follower.log.getStatus().lastLogIndex() == leader.log.getStatus().lastLogIndex();
  }
}
