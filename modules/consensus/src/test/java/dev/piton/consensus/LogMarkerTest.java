package dev.piton.consensus;

import static dev.piton.consensus.RaftTestCluster.readValues;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Stores without a log start a cluster only if none of them has had one. */
class LogMarkerTest {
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
  @CsvSource({"1, 1", "3, 3", "3, 1"})
  void emptiedStoresWaitUntilADiskReturns(int voterCount, int markerCount) throws Exception {
    try (var cluster = new RaftTestCluster(directory, voterCount)) {
      cluster.startAll();
      cluster.commitValue("value");
      cluster.nodes.forEach(RaftTestCluster::readValues);
      cluster.nodes.forEach(cluster::stopNode);
      RaftTestNode first = cluster.nodes.getFirst();
      Path disk = first.copyDisk();
      for (RaftTestNode node : cluster.nodes) {
        node.wipeDisk();
        if (cluster.nodes.indexOf(node) >= markerCount) {
          Files.deleteIfExists(node.getLogMarkerFile());
        }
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
  void markerIsWrittenOnlyBesideALog() throws IOException {
    try (var cluster = new RaftTestCluster(directory, 2)) {
      RaftTestNode first = cluster.nodes.getFirst();
      cluster.startNode(first);
      cluster.stopNode(first);
      assertThat(first.getLogMarkerFile()).doesNotExist();

      cluster.startAll();
      cluster.commitValue("value");
      cluster.nodes.forEach(cluster::stopNode);
      // A log of an earlier release has no marker.
      Files.delete(first.getLogMarkerFile());
      cluster.startNode(first);
      assertThat(first.getLogMarkerFile()).exists();
    }
  }

  @Test
  void storeRunsIfItsMarkerCannotBeWritten() throws IOException {
    try (var cluster = new RaftTestCluster(directory, 1)) {
      RaftTestNode node = cluster.nodes.getFirst();
      Files.createSymbolicLink(node.getLogMarkerFile().getParent(), directory.resolve("absent"));
      cluster.startAll();
      cluster.commitValue("value");
      assertThat(readValues(node)).containsExactly("value");
      assertThat(node.getLogMarkerFile()).doesNotExist();
    }
  }
}
