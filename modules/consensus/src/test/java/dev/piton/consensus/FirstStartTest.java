package dev.piton.consensus;

import static dev.piton.consensus.RaftTestCluster.readValues;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stores without a log start a cluster only when they are told to. */
class FirstStartTest {
  /** Exceeds the 2.5 s for which a store that is configured alone awaits a contact. */
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(4);

  @TempDir Path directory;

  private static void assertGatesStayClosed(List<RaftTestNode> nodes) throws InterruptedException {
    long endNanos = System.nanoTime() + OBSERVATION_TIME.toNanos();
    while (System.nanoTime() - endNanos < 0) {
      assertThat(nodes).extracting(RaftTestNode::getRole).containsOnly(LogStatus.Role.RECOVERING);
      Thread.sleep(20);
    }
  }

  private static void waitUntilAwaiting(List<RaftTestNode> nodes, List<String> peerIds) {
    RaftTestCluster.waitUntil(
        "awaitedPeerIds=" + peerIds,
        () -> nodes.stream().allMatch(n -> n.log.getStatus().awaitedPeerIds().equals(peerIds)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void emptiedStoresWaitUntilADiskReturns(int voterCount) throws Exception {
    try (var cluster = new RaftTestCluster(directory, voterCount)) {
      cluster.startAll();
      cluster.commitValue("value");
      cluster.nodes.forEach(RaftTestCluster::readValues);
      cluster.nodes.forEach(cluster::stopNode);
      RaftTestNode first = cluster.nodes.getFirst();
      Path disk = first.copyDisk();
      for (RaftTestNode node : cluster.nodes) {
        node.wipeDisk();
        cluster.startNode(node);
      }
      assertGatesStayClosed(cluster.nodes);

      cluster.nodes.forEach(cluster::stopNode);
      first.restoreDisk(disk);
      cluster.startAll();
      cluster.nodes.forEach(node -> assertThat(readValues(node)).containsExactly("value"));
    }
  }

  @Test
  void emptyStoresDoNotElectTheFirstDiskThatReturns() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode lagging = cluster.listOthers(cluster.startAll()).getFirst();
      List<RaftTestNode> others = cluster.listOthers(lagging);
      cluster.nodes.forEach(RaftTestCluster::readValues);
      cluster.stopNode(lagging);
      cluster.commitValue("value");
      others.forEach(cluster::stopNode);
      Path laggingDisk = lagging.copyDisk();
      Path currentDisk = others.getFirst().copyDisk();
      for (RaftTestNode node : others) {
        node.wipeDisk();
        cluster.startNode(node);
      }
      waitUntilAwaiting(others, List.of(lagging.id));
      lagging.wipeDisk();
      cluster.startNode(lagging);
      waitUntilAwaiting(others, List.of());

      cluster.stopNode(lagging);
      lagging.restoreDisk(laggingDisk);
      cluster.startNode(lagging);
      assertGatesStayClosed(others);

      cluster.stopNode(others.getFirst());
      others.getFirst().restoreDisk(currentDisk);
      cluster.startAll();
      cluster.nodes.forEach(node -> assertThat(readValues(node)).containsExactly("value"));
    }
  }

  @Test
  void emptiedStoreThatIsConfiguredAloneAwaitsItsPeers() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode alone = cluster.listOthers(cluster.startAll()).getFirst();
      cluster.commitValue("value");
      readValues(alone);
      cluster.nodes.forEach(cluster::stopNode);
      alone.wipeDisk();
      alone.voterIds = List.of(alone.id);
      cluster.startNode(alone);
      assertGatesStayClosed(List.of(alone));

      cluster.startAll();
      assertThat(readValues(alone)).containsExactly("value");
    }
  }

  @Test
  void newStoresElectALeaderOnceAMajorityMayBeginALog() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      for (RaftTestNode node : cluster.nodes) {
        node.mayBeginLog = false;
        cluster.startNode(node);
      }
      assertGatesStayClosed(cluster.nodes);

      cluster.nodes.subList(0, 2).forEach(node -> node.mayBeginLog = true);

      cluster.commitValue("value");
      cluster.nodes.forEach(node -> assertThat(readValues(node)).containsExactly("value"));
    }
  }
}
