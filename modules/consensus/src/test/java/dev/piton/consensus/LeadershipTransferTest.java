package dev.piton.consensus;

import static dev.piton.consensus.RaftTestCluster.awaitFailure;
import static dev.piton.consensus.RaftTestCluster.readValues;
import static dev.piton.consensus.RaftTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.consensus.ConsensusException.Reason;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeadershipTransferTest {
  @TempDir Path directory;

  @Test
  void rejectsPausedTargetWithoutRejectingProposals() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode leader = cluster.startAll();
      RaftTestNode paused = cluster.listOthers(leader).getFirst();
      cluster.commitValue("first");
      cluster.isolateNode(paused);

      CompletableFuture<Void> transfer = leader.log.transferLeadership(paused.id);
      while (!transfer.isDone()) {
        assertThat(awaitFailure(leader.proposeValue("second"))).isNull();
      }

      assertThat(awaitFailure(transfer)).isEqualTo(Reason.INVALID_REQUEST);
      assertThat(awaitFailure(leader.log.transferLeadership(null))).isNull();
    }
  }

  /** The target receives the order to start an election, but its requests for votes are lost. */
  @Test
  void transferWhoseTargetLosesItsElectionCanBeRepeated() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      cluster.electionTimeout = Duration.ofSeconds(2);
      RaftTestNode leader = cluster.startAll();
      RaftTestNode target = cluster.listOthers(leader).getFirst();
      cluster.commitValue("value");
      cluster.nodes.forEach(RaftTestCluster::readValues);
      cluster.nodes.forEach(node -> cluster.getLink(target, node).stalled = true);

      assertThat(awaitFailure(leader.log.transferLeadership(target.id)))
          .isEqualTo(Reason.UNAVAILABLE);

      cluster.healPartitions();
      waitUntil(
          "a repeated transfer",
          () -> awaitFailure(cluster.waitForLeader().log.transferLeadership(target.id)) == null);
      assertThat(readValues(RaftTestCluster.waitForLeader(List.of(target))))
          .containsExactly("value");
    }
  }

  @Test
  void transfersWhileNewVoterCatchesUp() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode leader = cluster.startAll();
      RaftTestNode successor = cluster.listOthers(leader).getFirst();
      cluster.commitValue("value");
      RaftTestNode added =
          cluster.addNode("store-3", List.of("store-0", "store-1", "store-2", "store-3"));
      cluster.startNode(added);
      Link link = cluster.getLink(leader, added);
      link.stalled = true;
      CompletableFuture<Void> addition = leader.log.addVoter(cluster.getAddress(leader, added));

      assertThat(awaitFailure(leader.log.transferLeadership(successor.id))).isNull();

      assertThat(awaitFailure(addition)).isNotNull();
      link.stalled = false;
      waitUntil(
          "the addition by the new leader",
          () -> awaitFailure(successor.log.addVoter(cluster.getAddress(successor, added))) == null);
      assertThat(readValues(added)).containsExactly("value");
    }
  }
}
