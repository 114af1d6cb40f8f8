package dev.piton.consensus;

import static dev.piton.consensus.RaftTestCluster.assertNoLeader;
import static dev.piton.consensus.RaftTestCluster.readValues;
import static dev.piton.consensus.RaftTestCluster.waitForLeader;
import static dev.piton.consensus.RaftTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One of three voters misses changes. Only the leader's configuration file is ever updated. */
class MissedMembershipChangeTest {
  @AutoClose private RaftTestCluster cluster;
  private RaftTestNode leader;
  private RaftTestNode follower;
  private RaftTestNode stale;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new RaftTestCluster(directory, 3);
    // The schedules need one leader. MembershipTest checks that a change does not depose it.
    cluster.electionTimeout = Duration.ofSeconds(1);
    cluster.startAll();
    cluster.commitValue("old");
    cluster.nodes.forEach(RaftTestCluster::readValues);
    leader = cluster.waitForLeader();
    follower = cluster.listOthers(leader).get(0);
    stale = cluster.listOthers(leader).get(1);
  }

  @Test
  void oldVotersWithEmptyAndOldDisksAwaitAddedVoters() throws Exception {
    cluster.stopNode(stale);
    Path oldDisk = follower.copyDisk();
    cluster.addVoter(leader, "store-3");
    cluster.addVoter(leader, "store-4");
    commitAndStopAll();
    leader.wipeDisk();
    follower.restoreDisk(oldDisk);

    assertOldVotersAwait("store-3", "store-4");
    assertAllRecover(cluster.nodes);
  }

  @Test
  void oldVotersAwaitVotersThatWereRemovedAndAddedAgain() throws Exception {
    List<RaftTestNode> added =
        List.of(cluster.addVoter(leader, "store-3"), cluster.addVoter(leader, "store-4"));
    added.forEach(node -> leader.log.removeVoter(node.id).join());
    readValues(stale);
    cluster.stopNode(stale);
    added.forEach(node -> leader.log.addVoter(cluster.getAddress(leader, node)).join());
    commitAndStopAll();
    leader.wipeDisk();
    follower.wipeDisk();

    assertOldVotersAwait("store-3", "store-4");
    assertAllRecover(cluster.nodes);
  }

  @Test
  void removedVoterWithOldDiskDoesNotCompleteOldMembership() throws Exception {
    RaftTestNode added = cluster.addVoter(leader, "store-3");
    leader.log.removeVoter(added.id).join();
    readValues(stale);
    cluster.stopNode(stale);
    Path leaderDisk = leader.copyDisk();
    Path followerDisk = follower.copyDisk();
    leader.log.addVoter(cluster.getAddress(leader, added)).join();
    leader.log.removeVoter(follower.id).join();
    commitAndStopAll();
    leader.restoreDisk(leaderDisk);
    follower.restoreDisk(followerDisk);

    assertOldVotersAwait("store-3");
    assertAllRecover(cluster.listOthers(follower));
  }

  @Test
  void staleVoterElectsVoterThatItsLogLacks() throws Exception {
    cluster.stopNode(stale);
    cluster.startAll(); // The restart also fences every node that it has not probed.
    readValues(stale);
    cluster.isolateNode(stale);
    RaftTestNode added = cluster.addNode("store-3", List.of(leader.id, follower.id, "store-3"));
    cluster.isolateNode(stale);
    cluster.startNode(added);
    leader.log.addVoter(cluster.getAddress(leader, added)).join();
    leader.log.removeVoter(follower.id).join();
    cluster.commitValue("acknowledged");
    readValues(added);
    cluster.stopNode(leader);
    cluster.stopNode(follower);
    cluster.healPartitions();

    assertThat(waitForLeader(List.of(stale, added))).isSameAs(added);
    assertThat(readValues(stale)).containsExactly("old", "acknowledged");
  }

  private void commitAndStopAll() {
    cluster.commitValue("acknowledged");
    cluster.nodes.stream()
        .filter(node -> node != stale && node != follower)
        .forEach(RaftTestCluster::readValues);
    cluster.nodes.forEach(cluster::stopNode);
  }

  private void assertOldVotersAwait(String... expectedIds) throws Exception {
    List<RaftTestNode> oldVoters = List.of(leader, follower, stale);
    for (RaftTestNode node : oldVoters) {
      cluster.startNode(node);
    }
    assertNoLeader(cluster.electionTimeout, leader, follower, stale);
    for (RaftTestNode node : oldVoters) {
      waitUntil(
          node.id + " to await the added voters",
          () -> node.log.getStatus().awaitedPeerIds().equals(List.of(expectedIds)));
    }
  }

  private void assertAllRecover(List<RaftTestNode> voters) throws IOException {
    for (RaftTestNode node : cluster.nodes) {
      cluster.startNode(node);
    }
    for (RaftTestNode node : voters) {
      assertThat(readValues(node)).containsExactly("old", "acknowledged");
    }
  }
}
