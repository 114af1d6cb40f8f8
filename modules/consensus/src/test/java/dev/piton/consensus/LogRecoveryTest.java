package dev.piton.consensus;

import static dev.piton.consensus.RaftTestCluster.assertNoLeader;
import static dev.piton.consensus.RaftTestCluster.awaitFailure;
import static dev.piton.consensus.RaftTestCluster.isSuccessful;
import static dev.piton.consensus.RaftTestCluster.readValues;
import static dev.piton.consensus.RaftTestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.consensus.ConsensusException.Reason;
import dev.piton.consensus.LogStatus.Role;
import dev.piton.consensus.jraft.Replica;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogRecoveryTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsWriteWhoseAcknowledgementWasLostWithDisk(boolean wiped) throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      cluster.startAll();
      cluster.commitValue("old");
      cluster.nodes.forEach(cluster::stopNode);
      Map<RaftTestNode, Path> oldDisks = new HashMap<>();
      for (RaftTestNode node : cluster.nodes) {
        oldDisks.put(node, node.copyDisk());
      }
      RaftTestNode holder = cluster.startAll();
      RaftTestNode damaged = cluster.listOthers(holder).get(0);
      RaftTestNode lagging = cluster.listOthers(holder).get(1);
      cluster.isolateNode(lagging);
      holder.proposeValue("acknowledged").join();

      cluster.isolateNode(holder);
      cluster.stopNode(damaged);
      if (wiped) {
        damaged.wipeDisk();
      } else {
        damaged.restoreDisk(oldDisks.get(damaged));
      }
      cluster.setStalled(damaged, lagging, false);
      cluster.startNode(damaged);

      // Plain Raft would elect one of these two, and overwrite the acknowledged entry.
      assertNoLeader(damaged, lagging);
      assertThat(awaitFailure(damaged.log.readIndex())).isEqualTo(Reason.UNAVAILABLE);
      waitUntil(
          "the awaited peer",
          () -> damaged.log.getStatus().awaitedPeerIds().equals(List.of(holder.id)));
      cluster.healPartitions();
      for (RaftTestNode node : cluster.nodes) {
        assertThat(readValues(node)).containsExactly("old", "acknowledged");
      }
    }
  }

  @Test
  void twoWipedVotersOfFiveDoNotVouchForEachOther() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 5)) {
      RaftTestNode holder = cluster.startAll();
      List<RaftTestNode> others = cluster.listOthers(holder);
      cluster.isolateNode(others.get(2));
      cluster.isolateNode(others.get(3));
      holder.proposeValue("acknowledged").join();

      cluster.isolateNode(holder);
      for (RaftTestNode node : others.subList(0, 2)) {
        cluster.stopNode(node);
        node.wipeDisk();
        cluster.startNode(node);
      }
      others.forEach(first -> others.forEach(second -> cluster.setStalled(first, second, false)));

      assertNoLeader(others.toArray(RaftTestNode[]::new));
      cluster.healPartitions();
      for (RaftTestNode node : cluster.nodes) {
        assertThat(readValues(node)).containsExactly("acknowledged");
      }
    }
  }

  @Test
  void votersOfFiveRecoverWhileOneIsDown() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 5)) {
      RaftTestNode down = cluster.listOthers(cluster.startAll()).getFirst();
      cluster.commitValue("value");
      cluster.stopNode(down);

      for (RaftTestNode node : cluster.listOthers(down)) {
        cluster.stopNode(node);
        node.wipeDisk();
        cluster.startNode(node);
        assertThat(readValues(node)).containsExactly("value");
      }

      // The vote fence lifts once the missing voter responds to probes.
      cluster.startNode(down);
      readValues(down);
      waitUntil(
          "a transfer",
          () ->
              isSuccessful(cluster.waitForLeader().log.transferLeadership(down.id))
                  && down.getRole() == Role.LEADER);
    }
  }

  @Test
  void sameLeaderReplicatesAgainToFollowerWithOldOrEmptyDisk() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode leader = cluster.startAll();
      long term = leader.machine.leaderTerm;
      RaftTestNode follower = cluster.listOthers(leader).getFirst();
      cluster.stopNode(follower);
      Path oldDisk = follower.copyDisk();
      cluster.startNode(follower);
      cluster.commitValue("value");
      assertThat(readValues(follower)).containsExactly("value");

      cluster.stopNode(follower);
      follower.restoreDisk(oldDisk);
      cluster.startNode(follower);
      assertThat(readValues(follower)).containsExactly("value");
      cluster.stopNode(follower);
      follower.wipeDisk();
      cluster.startNode(follower);

      assertThat(readValues(follower)).containsExactly("value");
      assertThat(leader.machine.leaderTerm).isEqualTo(term);
    }
  }

  @Test
  void lowersBoundThatNamesEntryWhichNobodyHasAnyMore() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode oldLeader = cluster.startAll();
      List<RaftTestNode> others = cluster.listOthers(oldLeader);
      cluster.commitValue("committed");
      others.forEach(RaftTestCluster::readValues);
      others.forEach(cluster::stopNode);
      assertThat(isSuccessful(oldLeader.proposeValue("uncommitted"))).isFalse();
      // The old leader responds to probes, but cannot send any.
      for (RaftTestNode node : others) {
        cluster.getLink(oldLeader, node).stalled = true;
        cluster.startNode(node);
      }
      assertNoLeader(others.toArray(RaftTestNode[]::new));

      cluster.stopNode(oldLeader);
      oldLeader.wipeDisk();
      others.forEach(node -> cluster.getLink(oldLeader, node).dropConnections());
      cluster.healPartitions();
      cluster.startAll();

      assertThat(readValues(oldLeader)).containsExactly("committed");
    }
  }

  @Test
  void overrideRecoversWithoutLostPeer() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      cluster.startAll();
      cluster.commitValue("value");
      cluster.nodes.forEach(cluster::stopNode);
      RaftTestNode lost = cluster.nodes.getFirst();
      List<RaftTestNode> remainingNodes = cluster.listOthers(lost);
      for (RaftTestNode node : remainingNodes) {
        cluster.startNode(node);
      }
      assertNoLeader(remainingNodes.toArray(RaftTestNode[]::new));

      for (RaftTestNode node : remainingNodes) {
        cluster.stopNode(node);
        node.lostPeerIds = Set.of(lost.id);
        cluster.startNode(node);
      }

      cluster.waitForLeader().log.removeVoter(lost.id).join();
      assertThat(readValues(remainingNodes.getFirst())).containsExactly("value");
    }
  }

  @Test
  void overrideExpiresWhenTheLostPeerIsReplaced() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      cluster.startAll();
      RaftTestNode declaring = cluster.nodes.get(0);
      RaftTestNode other = cluster.nodes.get(1);
      RaftTestNode replaced = cluster.nodes.get(2);
      cluster.stopNode(replaced);
      replaced.wipeDisk();
      cluster.stopNode(declaring);
      declaring.lostPeerIds = Set.of(replaced.id);
      cluster.startNode(declaring);
      cluster.commitValue("value");
      cluster.startAll();
      cluster.nodes.forEach(cluster::stopNode);
      declaring.wipeDisk();
      other.lostPeerIds = declaring.lostPeerIds;

      cluster.startNode(other);
      cluster.startNode(declaring);

      assertNoLeader(declaring, other);
      waitUntil(
          "the replacement to be awaited",
          () -> declaring.log.getStatus().awaitedPeerIds().equals(List.of(replaced.id)));
      for (RaftTestNode node : List.of(declaring, other)) {
        cluster.stopNode(node);
        node.lostPeerIds = Set.of(replaced.id + "#2");
        cluster.startNode(node);
      }
      assertThat(readValues(declaring)).containsExactly("value");
    }
  }

  @Test
  void bootstrapSendsExistingStateToEmptyVoters() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode restored = cluster.nodes.getFirst();
      restored.machine.applyEntries(
          List.of(new CommittedEntry(70, "restored".getBytes(UTF_8), null)));
      Replica.bootstrap(cluster.createOptions(restored), restored.machine);

      cluster.startAll();
      cluster.commitValue("new");

      for (RaftTestNode node : cluster.nodes) {
        assertThat(readValues(node)).containsExactly("restored", "new");
      }
    }
  }

  @Test
  void leaderStopsIfEveryLogIsBehindTheStateMachine() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      for (RaftTestNode node : cluster.nodes) {
        node.machine.applyEntries(List.of(new CommittedEntry(70, new byte[1], null)));
        cluster.startNode(node);
      }

      waitUntil(
          "a fatal error",
          () -> cluster.nodes.stream().anyMatch(node -> node.machine.fatalError.isDone()));
      assertThat(RaftTestCluster.findLeader(cluster.nodes)).isEmpty();
    }
  }
}
