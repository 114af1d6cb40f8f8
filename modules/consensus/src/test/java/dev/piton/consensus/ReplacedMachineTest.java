package dev.piton.consensus;

import static dev.piton.consensus.RaftTestCluster.assertNoLeader;
import static dev.piton.consensus.RaftTestCluster.readValues;
import static dev.piton.consensus.RaftTestCluster.waitUntil;
import static dev.piton.consensus.RaftTestCluster.waitUntilRecovered;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplacedMachineTest {
  @TempDir Path directory;

  /** The stale follower keeps the old machine's address, and either may be the candidate. */
  @Test
  void oldMachineFormsNoQuorumWithFollowerThatMissedACommit() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode leader = cluster.startAll();
      RaftTestNode old = cluster.listOthers(leader).get(0);
      RaftTestNode stale = cluster.listOthers(leader).get(1);
      cluster.isolateNode(old);
      RaftTestNode replacement = cluster.replaceMachine(old);
      try {
        cluster.configureStores(leader, leader.voterIds);
        cluster.startNode(replacement);
        waitUntilRecovered(replacement);
        cluster.isolateNode(stale);
        cluster.commitValue("acknowledged");

        cluster.setStalled(old, stale, false);

        waitUntil(
            "a failure or an election",
            () ->
                old.machine.fatalError.isDone()
                    || RaftTestCluster.findLeader(List.of(old, stale)).isPresent());
        assertThat(old.machine.fatalError.getNow(null)).isInstanceOf(SupersededException.class);
        assertNoLeader(old, stale);
        cluster.healPartitions();
        assertThat(readValues(stale)).containsExactly("acknowledged");
      } finally {
        cluster.stopNode(old);
      }
    }
  }

  @Test
  void storeMovesWhileItsOldMachineRuns() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode old = cluster.listOthers(cluster.startAll()).getFirst();
      RaftTestNode replacement = cluster.replaceMachine(old);
      try {
        for (RaftTestNode node : cluster.listOthers(replacement)) {
          cluster.configureStores(node, node.voterIds);
        }
        cluster.startNode(replacement);
        cluster.commitValue("value");
        assertThat(readValues(replacement)).containsExactly("value");
      } finally {
        cluster.stopNode(old);
      }
    }
  }
}
