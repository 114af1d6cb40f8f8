package dev.piton.consensus;

import static dev.piton.consensus.RaftTestCluster.readValues;
import static dev.piton.consensus.RaftTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class NearSnapshotTest {
  private static final int VALUE_BYTES = 100_000;
  private static final int VALUE_COUNT = 30;

  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(names = {"NORMAL", "UNFIT"})
  void emptyReplicaDownloadsFromANearPeerThatIsFit(LeaderPreference preference) throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      cluster.electionTimeout = Duration.ofSeconds(1);
      cluster.snapshotThresholdBytes = 2 * VALUE_BYTES;
      RaftTestNode leader = cluster.startAll();
      RaftTestNode near = cluster.listOthers(leader).getFirst();
      RaftTestNode empty = cluster.listOthers(leader).getLast();
      near.log.setLeaderPreference(preference);
      cluster.stopNode(empty);
      empty.wipeDisk();
      for (int index = 0; index < VALUE_COUNT; index++) {
        long previousIndex = leader.log.getStatus().commitIndex();
        cluster.commitValue(index + "x".repeat(VALUE_BYTES));
        // Two values reach the threshold. An election's entries have indexes too, but no bytes.
        if (index % 2 == 1) {
          waitUntil("a snapshot", () -> leader.log.getStatus().snapshotIndex() >= previousIndex);
        }
      }
      cluster.getLink(leader, empty).delayMillis = 100;
      cluster.getLink(empty, leader).delayMillis = 100;

      cluster.startNode(empty);
      cluster.commitValue("last");

      List<String> values = readValues(empty);
      assertThat(values).hasSize(VALUE_COUNT + 1).isEqualTo(readValues(leader));
      RaftTestNode source = preference == LeaderPreference.UNFIT ? leader : near;
      for (RaftTestNode node : List.of(leader, near)) {
        assertThat(
                cluster.getLink(empty, node).forwardedBytes.get() > VALUE_BYTES * VALUE_COUNT / 2)
            .as("the snapshot came from " + node.id)
            .isEqualTo(node == source);
      }
    }
  }
}
