package dev.piton.consensus;

import static dev.piton.consensus.RaftTestCluster.findLeader;
import static dev.piton.consensus.RaftTestCluster.readValues;
import static dev.piton.consensus.RaftTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeaderPlacementClusterTest {
  @TempDir Path directory;

  @Test
  void leadershipMovesToThePreferredVoter() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode preferred = cluster.listOthers(cluster.startAll()).getFirst();

      preferred.log.setLeaderPreference(LeaderPreference.PREFERRED);

      waitUntil("the handover", () -> findLeader(cluster.nodes).equals(Optional.of(preferred)));
    }
  }

  @Test
  void transferWithoutANamePrefersTheVoterThatIsFit() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      cluster.electionTimeout = RaftTestCluster.STABLE_LEADER_TIMEOUT;
      RaftTestNode leader = cluster.startAll();
      RaftTestNode fit = cluster.listOthers(leader).getLast();
      fit.log.setLeaderPreference(LeaderPreference.NORMAL);
      // The other voter answers every probe first.
      cluster.getLink(leader, fit).delayMillis = 20;
      cluster.commitValue("value");
      waitForReports(leader);

      leader.log.transferLeadership(null).join();

      assertThat(leader.log.getLeaderId()).contains(fit.id);
    }
  }

  /** Each new sample of the leader follows an exchange of reports. */
  private static void waitForReports(RaftTestNode leader) {
    for (int sampleCount = 0; sampleCount < 5; sampleCount++) {
      Duration previous = leader.log.getQuorumRoundTrip();
      waitUntil("the next sample", () -> !leader.log.getQuorumRoundTrip().equals(previous));
    }
  }

  /**
   * The round trip stays far below the election timeout, so only a handover replaces the leader.
   */
  @Test
  void leaderWithSlowLinksHandsOverToTheVoterThatIsFit() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      cluster.electionTimeout = Duration.ofSeconds(2);
      RaftTestNode leader = cluster.startAll();
      List<RaftTestNode> others = cluster.listOthers(leader);
      others.getFirst().log.setLeaderPreference(LeaderPreference.NORMAL);
      cluster.commitValue("value");

      for (RaftTestNode node : others) {
        cluster.getLink(leader, node).delayMillis = 150;
        cluster.getLink(node, leader).delayMillis = 150;
      }

      assertThat(RaftTestCluster.waitForLeader(others)).isEqualTo(others.getFirst());
      assertThat(readValues(leader)).containsExactly("value");
    }
  }

  /** Its heartbeats still arrive, so Raft alone elects nobody before it has stepped down. */
  @Test
  void leaderThatReceivesNothingIsReplacedBeforeItStepsDown() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      cluster.electionTimeout = Duration.ofSeconds(3);
      RaftTestNode leader = cluster.startAll();
      List<RaftTestNode> others = cluster.listOthers(leader);
      others.forEach(node -> node.log.setLeaderPreference(LeaderPreference.NORMAL));
      cluster.commitValue("value");
      others.forEach(
          node -> waitUntil("a sample", () -> node.log.getQuorumRoundTrip().isPositive()));
      waitForReports(leader);

      for (RaftTestNode node : others) {
        cluster.getLink(leader, node).responsesStalled = true;
        cluster.getLink(node, leader).stalled = true;
      }

      assertThat(readValues(RaftTestCluster.waitForLeader(others))).containsExactly("value");
      assertThat(leader.getRole()).isEqualTo(LogStatus.Role.LEADER);
    }
  }
}
