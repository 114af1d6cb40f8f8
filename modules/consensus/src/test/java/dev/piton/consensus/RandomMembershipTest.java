package dev.piton.consensus;

import static dev.piton.consensus.RaftTestCluster.isSuccessful;
import static dev.piton.consensus.RaftTestCluster.readValues;
import static dev.piton.consensus.RaftTestCluster.waitForLeader;
import static dev.piton.consensus.RaftTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * In each round a voter misses up to two changes, and then the leader dies or a minority of the
 * disks is lost. Set the properties {@code faultCount} and {@code seed} for other runs.
 */
class RandomMembershipTest {
  private static final int FAULT_COUNT = Integer.getInteger("faultCount", 2);

  private final Random random = new Random(Long.getLong("seed", 1));
  private final List<String> acknowledged = new ArrayList<>();
  private final List<RaftTestNode> voters = new ArrayList<>();
  private final Map<RaftTestNode, Path> oldDisks = new HashMap<>();
  @AutoClose private RaftTestCluster cluster;

  @Test
  void losesNoWriteAndElectsLeaderAfterMissedChanges(@TempDir Path directory) throws Exception {
    cluster = new RaftTestCluster(directory, 3);
    cluster.snapshotThresholdBytes = 4096;
    cluster.startAll();
    voters.addAll(cluster.nodes);
    for (int round = 0; round < FAULT_COUNT; round++) {
      RaftTestNode leader = waitForLeader(voters);
      RaftTestNode stale =
          shuffle(voters).stream().filter(n -> n != leader).findFirst().orElseThrow();
      cluster.isolateNode(stale);
      for (int count = 0; count < 2; count++) {
        changeMembership(stale);
      }
      commitValue();
      if (random.nextBoolean()) {
        killLeader(stale);
      } else {
        loseDisks(stale);
      }
      for (RaftTestNode node : voters) {
        cluster.startNode(node);
      }
      for (RaftTestNode node : voters) {
        assertThat(readValues(node)).as("round=%d on %s", round, node.id).isEqualTo(acknowledged);
        cluster.configureStores(node, voters.stream().map(voter -> voter.id).toList());
      }
      cluster.nodes.stream().filter(node -> !voters.contains(node)).forEach(cluster::stopNode);
    }
  }

  private List<RaftTestNode> shuffle(List<RaftTestNode> nodes) {
    List<RaftTestNode> shuffled = new ArrayList<>(nodes);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }

  private void commitValue() {
    String value = "value-" + acknowledged.size() + "x".repeat(2000);
    waitUntil("a commit", () -> isSuccessful(waitForLeader(voters).proposeValue(value)));
    acknowledged.add(value);
  }

  /** A removed node keeps running until the round ends. */
  private void changeMembership(RaftTestNode stale) throws IOException {
    List<RaftTestNode> connected = voters.stream().filter(node -> node != stale).toList();
    RaftTestNode leader = waitForLeader(connected);
    if (voters.size() == 3 || (voters.size() == 4 && random.nextBoolean())) {
      voters.add(cluster.addVoter(leader, "store-" + cluster.nodes.size()));
      cluster.isolateNode(stale);
      readValues(voters.getLast());
    } else {
      RaftTestNode removed =
          shuffle(connected).stream().filter(n -> n != leader).toList().getFirst();
      leader.log.removeVoter(removed.id).join();
      voters.remove(removed);
    }
  }

  private void killLeader(RaftTestNode stale) {
    voters.stream().filter(node -> node != stale).forEach(RaftTestCluster::readValues);
    cluster.stopNode(waitForLeader(voters));
    cluster.healPartitions();
    commitValue();
  }

  /** The stale and the damaged voters start first, and must not elect a leader among them. */
  private void loseDisks(RaftTestNode stale) throws Exception {
    cluster.nodes.forEach(cluster::stopNode);
    cluster.healPartitions();
    List<RaftTestNode> early = new ArrayList<>(List.of(stale));
    // The oldest voters are those that the stale log has.
    for (RaftTestNode node : voters) {
      if (node != stale && early.size() <= (voters.size() - 1) / 2) {
        early.add(node);
        if (oldDisks.containsKey(node) && random.nextBoolean()) {
          node.restoreDisk(oldDisks.get(node));
        } else {
          node.wipeDisk();
        }
      } else {
        oldDisks.put(node, node.copyDisk());
      }
    }
    for (RaftTestNode node : early) {
      cluster.startNode(node);
    }
    RaftTestCluster.assertNoLeader(early.toArray(RaftTestNode[]::new));
    // A removed store that is still configured is awaited.
    for (RaftTestNode node : cluster.nodes) {
      if (voters.stream().anyMatch(voter -> voter.voterIds.contains(node.id))) {
        cluster.startNode(node);
      }
    }
  }
}
