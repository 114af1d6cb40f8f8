package dev.piton.consensus;

import static dev.piton.consensus.RaftTestCluster.isSuccessful;
import static dev.piton.consensus.RaftTestCluster.readValues;
import static dev.piton.consensus.RaftTestCluster.waitForLeader;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FollowerReadTest {
  @TempDir Path directory;

  /** Raft's own read index needs a second round trip, on the connections that the leader opened. */
  @Test
  void readNeedsNoRequestOfTheLeader() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 5)) {
      cluster.electionTimeout = Duration.ofSeconds(3);
      RaftTestNode leader = cluster.startAll();
      RaftTestNode reader = cluster.listOthers(leader).getFirst();
      cluster.commitValue("value");
      cluster.nodes.forEach(RaftTestCluster::readValues);
      long term = leader.machine.leaderTerm;

      cluster.nodes.forEach(node -> cluster.getLink(leader, node).stalled = true);

      assertThat(readValues(reader)).containsExactly("value");
      assertThat(reader.log.getStatus().term()).isEqualTo(term);
    }
  }

  @Test
  void followerThatReachesOnlyTheLeaderReads() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 5)) {
      RaftTestNode leader = cluster.startAll();
      RaftTestNode reader = cluster.listOthers(leader).getFirst();
      cluster.listOthers(leader).forEach(node -> cluster.setStalled(reader, node, true));

      cluster.commitValue("value");

      assertThat(readValues(reader)).containsExactly("value");
    }
  }

  /** The other side elects a leader while the old one, which waits longer, still leads. */
  @Test
  void minorityWithTheOldLeaderServesNoRead() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 5)) {
      cluster.electionTimeout = Duration.ofSeconds(1);
      RaftTestNode leader = cluster.startAll();
      RaftTestNode reader = cluster.listOthers(leader).getFirst();
      List<RaftTestNode> majority = cluster.listOthers(leader).subList(1, 4);
      readValues(reader);

      for (RaftTestNode node : majority) {
        cluster.setStalled(leader, node, true);
        cluster.setStalled(reader, node, true);
      }
      assertThat(isSuccessful(waitForLeader(majority).proposeValue("value"))).isTrue();

      assertThat(isSuccessful(reader.log.readIndex())).isFalse();
      cluster.healPartitions();
      assertThat(readValues(reader)).containsExactly("value");
    }
  }

  @Test
  void distantFollowerReadsEveryAcknowledgedValue() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode leader = cluster.startAll();
      RaftTestNode reader = cluster.listOthers(leader).getFirst();
      cluster.getLink(leader, reader).delayMillis = 30;

      for (int index = 0; index < 20; index++) {
        cluster.commitValue("value-" + index);
        assertThat(readValues(reader)).contains("value-" + index);
      }
    }
  }
}
