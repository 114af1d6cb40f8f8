package dev.piton.consensus;

import static dev.piton.consensus.RaftTestCluster.readValues;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.consensus.jraft.TestLogs;
import dev.piton.consensus.storage.RaftConfiguration;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InterruptedMembershipChangeTest {
  @Test
  void electsLeaderIfOnlyRemovedVoterStoredItsRemoval(@TempDir Path directory) throws Exception {
    try (var cluster = new RaftTestCluster(directory, 2)) {
      RaftTestNode kept = cluster.nodes.getFirst();
      RaftTestNode removed = cluster.nodes.getLast();
      var before = new RaftConfiguration(kept.voterIds, List.of());
      var joint = new RaftConfiguration(List.of(kept.id), kept.voterIds);
      var after = new RaftConfiguration(List.of(kept.id), List.of());
      TestLogs.writeLog(cluster.createOptions(kept), List.of(before, joint));
      TestLogs.writeLog(cluster.createOptions(removed), List.of(before, joint, after));

      cluster.startNode(kept);
      cluster.startNode(removed);
      cluster.commitValue("value");

      assertThat(readValues(kept)).containsExactly("value");
      assertThat(kept.log.getStatus().voters()).extracting(Voter::nodeId).containsExactly(kept.id);
    }
  }
}
