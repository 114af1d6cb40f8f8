package dev.piton.consensus;

import static dev.piton.consensus.RaftTestCluster.awaitFailure;
import static dev.piton.consensus.RaftTestCluster.readValues;
import static dev.piton.consensus.RaftTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DivergenceTest {
  @TempDir Path directory;

  @Test
  void divergedReplicaServesNothingUntilItIsEmptied() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode leader = cluster.startAll();
      RaftTestNode diverged = cluster.listOthers(leader).getFirst();
      cluster.commitValue("lost");
      readValues(diverged);
      diverged.machine.loseLastValue();
      cluster.commitValue("later");
      waitUntil(
          "the detection",
          () -> diverged.log.isDiverged() && !leader.log.getStatus().differingPeerIds().isEmpty());
      assertThat(diverged.getRole()).isEqualTo(LogStatus.Role.RECOVERING);
      assertThat(awaitFailure(diverged.log.readIndex())).isNotNull();
      assertThat(awaitFailure(leader.log.transferLeadership(diverged.id))).isNotNull();
      assertThat(readValues(leader)).containsExactly("lost", "later");
      assertThat(diverged.machine.fatalError).isNotDone();
      waitUntil(
          "a snapshot of the differing state", () -> diverged.log.getStatus().snapshotIndex() > 0);

      cluster.stopNode(diverged);
      diverged.wipeDisk();
      cluster.isolateNode(diverged);
      for (int startCount = 0; startCount < 2; startCount++) {
        cluster.stopNode(diverged);
        cluster.startNode(diverged);
        assertThat(diverged.log.getStatus().hasCompleteState()).isFalse();
      }
      cluster.healPartitions();
      assertThat(readValues(diverged)).containsExactly("lost", "later");
      waitUntil(
          "agreement",
          () ->
              leader.log.getStatus().differingPeerIds().isEmpty()
                  && diverged.log.getStatus().hasCompleteState());
    }
  }
}
