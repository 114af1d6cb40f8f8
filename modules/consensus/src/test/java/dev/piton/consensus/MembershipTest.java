package dev.piton.consensus;

import static dev.piton.consensus.RaftTestCluster.awaitFailure;
import static dev.piton.consensus.RaftTestCluster.readValues;
import static dev.piton.consensus.RaftTestCluster.waitForLeader;
import static dev.piton.consensus.RaftTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.consensus.ConsensusException.Reason;
import dev.piton.consensus.recovery.PeerSurvey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MembershipTest {
  @TempDir Path directory;

  private static RaftTestNode joinCluster(RaftTestCluster cluster, String nodeId)
      throws IOException {
    List<String> voterIds = new ArrayList<>(List.of(nodeId));
    cluster.nodes.forEach(node -> voterIds.add(node.id));
    RaftTestNode node = cluster.addNode(nodeId, voterIds);
    cluster.startNode(node);
    RaftTestNode leader = cluster.waitForLeader();
    leader.log.addVoter(cluster.getAddress(leader, node)).join();
    return node;
  }

  private static List<String> listVoterIds(RaftTestNode node) {
    return node.log.getStatus().voters().stream().map(Voter::nodeId).toList();
  }

  @Test
  void transfersLeadership() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      cluster.electionTimeout = RaftTestCluster.STABLE_LEADER_TIMEOUT;
      RaftTestNode first = cluster.startAll();
      RaftTestNode second = cluster.listOthers(first).getLast();
      cluster.commitValue("value");
      assertThat(awaitFailure(first.log.transferLeadership("absent")))
          .isEqualTo(Reason.INVALID_REQUEST);
      assertThat(awaitFailure(second.log.transferLeadership(null))).isEqualTo(Reason.NOT_LEADER);

      first.log.transferLeadership(second.id).join();
      assertThat(first.log.getLeaderId()).contains(second.id);
      waitForLeader(List.of(second)).log.transferLeadership(null).join();

      assertThat(readValues(waitForLeader(cluster.listOthers(second)))).containsExactly("value");
    }
  }

  @Test
  void keepsLeadingAfterTransferToDeadVoter() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode leader = cluster.startAll();
      RaftTestNode dead = cluster.listOthers(leader).getLast();
      cluster.stopNode(dead);

      assertThat(awaitFailure(leader.log.transferLeadership(dead.id)))
          .isEqualTo(Reason.INVALID_REQUEST);

      cluster.commitValue("value");
      assertThat(readValues(leader)).containsExactly("value");
    }
  }

  @Test
  void refusesVoterOfAReleaseBeforeTheClusterVersion() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      cluster.electionTimeout = RaftTestCluster.STABLE_LEADER_TIMEOUT;
      RaftTestNode leader = cluster.startAll();
      leader.machine.minPeerRelease = ReplicatedLog.CURRENT_RELEASE + 1;

      assertThatThrownBy(() -> joinCluster(cluster, "store-3"))
          .hasMessageContaining("nodeId=store-3 runs release 0.8.0, but cluster_version=9");
    }
  }

  @Test
  void replacesDeadVoterAndRestartsWithOutdatedConfiguration() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode leader = cluster.startAll();
      RaftTestNode dead = cluster.listOthers(leader).get(0);
      RaftTestNode follower = cluster.listOthers(leader).get(1);
      cluster.commitValue("value");
      cluster.stopNode(dead);

      RaftTestNode added = joinCluster(cluster, "store-3");
      leader.log.addVoter(cluster.getAddress(leader, added)).join();
      leader.log.removeVoter(dead.id).join();
      leader.log.removeVoter(dead.id).join();
      assertThat(awaitFailure(leader.log.removeVoter(leader.id))).isEqualTo(Reason.INVALID_REQUEST);

      List<RaftTestNode> voters = cluster.listOthers(dead);
      // A lost log may hide that the dead voter was added again.
      voters.forEach(cluster::stopNode);
      follower.wipeDisk();
      for (RaftTestNode node : voters) {
        cluster.startNode(node);
      }
      RaftTestCluster.waitUntil(
          "the dead voter to be awaited",
          () -> follower.log.getStatus().awaitedPeerIds().equals(List.of(dead.id)));
      for (RaftTestNode node : voters) {
        cluster.configureStores(
            node, node.voterIds.stream().filter(nodeId -> !nodeId.equals(dead.id)).toList());
      }
      for (RaftTestNode node : voters) {
        assertThat(readValues(node)).containsExactly("value");
        assertThat(listVoterIds(node)).containsExactlyInAnyOrder(leader.id, follower.id, added.id);
      }
    }
  }

  @Test
  void onlyVoterRestartsOnceTheStoreThatItIsAddingRuns() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 1)) {
      RaftTestNode first = cluster.startAll();
      cluster.commitValue("value");
      cluster.stopNode(first);
      first.voterIds = cluster.addNode("store-1", List.of(first.id, "store-1")).voterIds;

      cluster.startNode(first);
      RaftTestCluster.assertNoLeader(first);
      cluster.startNode(cluster.nodes.getLast());

      assertThat(readValues(first)).containsExactly("value");
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void voterWithADiskFromWhenItRanAloneCatchesUp(boolean hasOldConfiguration, boolean isEmpty)
      throws Exception {
    try (var cluster = new RaftTestCluster(directory, 1)) {
      RaftTestNode first = cluster.startAll();
      cluster.stopNode(first);
      Path oldDisk = first.copyDisk();
      cluster.startAll();
      joinCluster(cluster, "store-1");
      first.voterIds = joinCluster(cluster, "store-2").voterIds;
      cluster.commitValue("value");

      cluster.stopNode(first);
      first.restoreDisk(oldDisk);
      first.voterIds = hasOldConfiguration ? List.of(first.id) : first.voterIds;
      if (isEmpty) {
        first.wipeDisk();
      }
      cluster.startNode(first);

      assertThat(readValues(first)).containsExactly("value");
    }
  }

  @Test
  void listsVotersBeforeARelease() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode leader = cluster.startAll();
      waitUntil(
          "the synced voters",
          () -> leader.log.listVotersBeforeRelease(ReplicatedLog.CURRENT_RELEASE + 1).size() == 3);
      assertThat(leader.log.listVotersBeforeRelease(ReplicatedLog.CURRENT_RELEASE)).isEmpty();
    }
  }

  @Test
  void storeThatIsConfiguredAloneAwaitsPeersThatContactedIt() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode alone = cluster.listOthers(cluster.startAll()).getFirst();
      cluster.commitValue("value");
      cluster.stopNode(alone);
      alone.wipeDisk();
      alone.voterIds = List.of(alone.id);
      // It learns each peer's address for itself, which no other node uses.
      cluster.listOthers(alone).forEach(peer -> cluster.getLink(peer, peer).stalled = true);
      cluster.startNode(alone);
      assertAwaitsPeers(alone);
      cluster.healPartitions();
      assertThat(readValues(alone)).containsExactly("value");
    }
  }

  /** Grows the cluster to three voters, and returns the first, stopped and as it was alone. */
  private static RaftTestNode restoreImageOfOnlyVoter(RaftTestCluster cluster) throws IOException {
    RaftTestNode first = cluster.startAll();
    cluster.stopNode(first);
    Path oldDisk = first.copyDisk();
    cluster.startAll();
    joinCluster(cluster, "store-1");
    joinCluster(cluster, "store-2");
    cluster.commitValue("value");
    cluster.stopNode(first);
    first.restoreDisk(oldDisk);
    return first;
  }

  private static void assertAwaitsPeers(RaftTestNode node) {
    waitUntil(
        "a wait or an election",
        () ->
            !node.log.getStatus().awaitedPeerIds().isEmpty()
                || node.getRole() != LogStatus.Role.RECOVERING);
    assertThat(node.getRole()).isEqualTo(LogStatus.Role.RECOVERING);
  }

  @Test
  void imageOfOnlyVoterAwaitsItsContactsAcrossRestartsUntilTheyAreDeclaredLost() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 1)) {
      RaftTestNode first = restoreImageOfOnlyVoter(cluster);
      List<RaftTestNode> peers = cluster.listOthers(first);
      // The peers reach it, but it reaches them at no address that it can learn.
      cluster.nodes.forEach(
          source -> peers.forEach(peer -> cluster.getLink(source, peer).stalled = true));
      cluster.startNode(first);
      assertAwaitsPeers(first);

      cluster.nodes.forEach(cluster::stopNode);
      cluster.healPartitions();
      cluster.startNode(first);
      assertAwaitsPeers(first);

      cluster.stopNode(first);
      first.lostPeerIds = Set.of("store-1", "store-2");
      cluster.startNode(first);
      assertThat(cluster.waitForLeader()).isSameAs(first);
    }
  }

  /** The peer never probes, as if it were paused after its handshake. */
  @Test
  void handshakeExpiresTheDeclarationOfAStoreThatIsConfiguredAlone() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 1)) {
      RaftTestNode first = restoreImageOfOnlyVoter(cluster);
      RaftTestNode peer = cluster.listOthers(first).getFirst();
      cluster.nodes.forEach(cluster::stopNode);
      first.lostPeerIds = Set.of("store-1", "store-2");
      cluster.startNode(first);

      PeerSurvey.readRecords(cluster.createOptions(peer), new byte[1]);

      waitUntil(
          "the end of the wait for contacts",
          () ->
              first.getRole() != LogStatus.Role.RECOVERING
                  || !first.log.getStatus().awaitedPeerIds().isEmpty());
      assertThat(first.log.getStatus().awaitedPeerIds()).containsExactly(peer.id);
    }
  }

  @ParameterizedTest
  @CsvSource({"false, list them in raft.lost_stores", "true, restore a backup"})
  void storeThatAwaitsItsContactsAdvisesWhatEndsTheWait(boolean isEmpty, String advice)
      throws Exception {
    try (var cluster = new RaftTestCluster(directory, 1);
        var warnings = new GateWarnings()) {
      RaftTestNode first = restoreImageOfOnlyVoter(cluster);
      if (isEmpty) {
        first.wipeDisk();
      }
      List<RaftTestNode> peers = cluster.listOthers(first);
      cluster.nodes.forEach(
          source -> peers.forEach(peer -> cluster.getLink(source, peer).stalled = true));

      cluster.startNode(first);

      assertThat(warnings.waitForWarning("is configured alone"))
          .containsSubsequence("If the cluster has them", "If they were removed", advice);
    }
  }

  @Test
  void gateNamesThePeerWhoseConfigurationListsAnAwaitedStore() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 2);
        var warnings = new GateWarnings()) {
      cluster.startAll();
      cluster.commitValue("value");
      RaftTestNode restarted = cluster.nodes.get(0);
      List<String> configuredIds = List.of("store-0", "store-1", "removed");
      cluster.addNode("removed", configuredIds);
      cluster.configureStores(cluster.nodes.get(1), configuredIds);

      cluster.stopNode(restarted);
      cluster.startNode(restarted);

      assertThat(warnings.waitForWarning("stores=[removed]"))
          .contains("are configured on stores=[store-1]", "stop every removed store");
    }
  }

  @Test
  void storeThatIsConfiguredAloneAwaitsASlowHandshake() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode alone = cluster.listOthers(cluster.startAll()).getFirst();
      cluster.commitValue("value");
      cluster.stopNode(alone);
      alone.wipeDisk();
      alone.voterIds = List.of(alone.id);
      List<Link> links =
          cluster.listOthers(alone).stream().map(peer -> cluster.getLink(peer, alone)).toList();
      // The three flights of a TLS handshake outlast the wait for contacts.
      links.forEach(link -> link.delayMillis = 1100);

      cluster.startNode(alone);
      waitUntil("a contact", () -> Files.exists(alone.directory.resolve("addresses")));
      assertThat(alone.getRole()).isEqualTo(LogStatus.Role.RECOVERING);

      links.forEach(link -> link.delayMillis = 0);
      assertThat(readValues(alone)).containsExactly("value");
    }
  }
}
