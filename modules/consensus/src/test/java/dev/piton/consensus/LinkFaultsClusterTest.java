package dev.piton.consensus;

import static dev.piton.consensus.RaftTestCluster.isSuccessful;
import static dev.piton.consensus.RaftTestCluster.readValues;
import static dev.piton.consensus.RaftTestCluster.waitForLeader;
import static dev.piton.consensus.RaftTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.consensus.storage.TestVotes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Faults under which every heartbeat is answered. The long election timeout keeps Raft itself from
 * replacing the leader, which would pass these tests without the rule that they check.
 */
class LinkFaultsClusterTest {
  private static final String LARGE_VALUE = "x".repeat(1 << 20);

  /** {@link #LARGE_VALUE} then needs 8 s, and an append has a timeout of 5 s. */
  private static final long SLOW_BYTES_PER_SECOND = 128 << 10;

  @TempDir Path directory;
  private RaftTestCluster cluster;
  private RaftTestNode leader;
  private List<RaftTestNode> others;

  private void startCluster(int voterCount) throws IOException {
    cluster = new RaftTestCluster(directory, voterCount);
    cluster.electionTimeout = RaftTestCluster.STABLE_LEADER_TIMEOUT;
    cluster.startAll();
    cluster.commitValue("first");
    cluster.nodes.forEach(node -> node.log.setLeaderPreference(LeaderPreference.NORMAL));
    leader = cluster.waitForLeader();
    others = cluster.listOthers(leader);
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void followerBehindASlowLinkAcknowledgesALargeEntry() throws IOException {
    startCluster(3);
    cluster.stopNode(others.getLast());
    cluster.getLink(leader, others.getFirst()).bytesPerSecond = SLOW_BYTES_PER_SECOND;

    assertThat(isSuccessful(leader.proposeValue(LARGE_VALUE))).isTrue();
  }

  @Test
  void leaderWhoseEntriesDoNotArriveHandsOver() throws IOException {
    startCluster(3);
    others.forEach(node -> cluster.getLink(leader, node).bytesPerSecond = SLOW_BYTES_PER_SECOND);

    var proposal = leader.proposeValue(LARGE_VALUE.repeat(7));

    RaftTestNode successor = waitForLeader(others);
    assertThat(isSuccessful(successor.proposeValue("second"))).isTrue();
    assertThat(isSuccessful(proposal)).isFalse();
    assertThat(readValues(leader)).containsExactly("first", "second");
  }

  @Test
  void leaderThatNobodyCanCallHandsOver() throws IOException {
    startCluster(3);

    others.forEach(this::refuseCallsToLeader);

    assertThat(isSuccessful(waitForLeader(others).proposeValue("second"))).isTrue();
    others.forEach(node -> assertThat(readValues(node)).containsExactly("first", "second"));
  }

  @Test
  void leaderWhoseOtherPortIsUnreachableHandsOver() throws IOException {
    startCluster(3);

    others.forEach(node -> node.log.setUnreachablePeerSource(() -> Set.of(leader.id)));

    assertThat(readValues(waitForLeader(others))).containsExactly("first");
  }

  @Test
  void minorityThatCannotCallTheLeaderReportsItAndMovesNothing() throws IOException {
    startCluster(3);
    RaftTestNode follower = others.getFirst();
    long term = leader.machine.leaderTerm;

    refuseCallsToLeader(follower);
    waitUntil("the report", follower.log::isLeaderUnreachable);
    cluster.getLink(follower, leader).isRefusing = false;

    waitUntil("the end of the report", () -> !follower.log.isLeaderUnreachable());
    assertThat(leader.machine.leaderTerm).isEqualTo(term);
  }

  @Test
  void restartedCandidatePassesTheGateWhileAnotherVoterIsDown() throws IOException {
    startCluster(5);
    RaftTestNode candidate = others.getFirst();
    cluster.stopNode(others.getLast());
    cluster.stopNode(candidate);
    TestVotes.writeVote(candidate.directory, leader.machine.leaderTerm + 1, candidate.id);

    cluster.startNode(candidate);

    assertThat(readValues(candidate)).containsExactly("first");
  }

  private void refuseCallsToLeader(RaftTestNode node) {
    Link link = cluster.getLink(node, leader);
    link.isRefusing = true;
    link.dropConnections();
  }
}
