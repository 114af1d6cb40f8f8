package dev.piton.consensus;

import static dev.piton.consensus.RaftTestCluster.isSuccessful;
import static dev.piton.consensus.RaftTestCluster.readValues;
import static dev.piton.consensus.RaftTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Set the property {@code faultCount} for a longer run. */
class RandomFaultTest {
  private static final int FAULT_COUNT = Integer.getInteger("faultCount", 8);

  @TempDir Path directory;
  private final List<String> acknowledged = new CopyOnWriteArrayList<>();
  private final Map<RaftTestNode, Path> oldDisks = new HashMap<>();
  private volatile boolean finished;

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void losesNoWriteAndServesNoStaleRead(int voterCount) throws Exception {
    var random = new Random(voterCount);
    try (var cluster = new RaftTestCluster(directory, voterCount);
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster.snapshotThresholdBytes = 4096;
      cluster.startAll();
      List<Future<?>> clients = new ArrayList<>();
      for (RaftTestNode node : cluster.nodes) {
        clients.add(executor.submit(() -> runClient(node)));
      }
      try {
        for (int i = 0; i < FAULT_COUNT; i++) {
          injectFault(cluster, random);
          cluster.healPartitions();
          cluster.startAll();
          int count = acknowledged.size();
          waitUntil("progress", () -> acknowledged.size() > count + 10);
        }
      } finally {
        finished = true;
      }
      for (Future<?> client : clients) {
        client.get();
      }

      cluster.commitValue("last");
      List<String> expected = readValues(cluster.waitForLeader());
      assertThat(expected.stream().filter(Set.copyOf(acknowledged)::contains))
          .hasSameSizeAs(acknowledged);
      for (RaftTestNode node : cluster.nodes) {
        assertThat(readValues(node)).isEqualTo(expected);
        assertThat(node.machine.fatalError).isNotDone();
      }
    }
  }

  private int runClient(RaftTestNode node) throws InterruptedException {
    int count = 0;
    for (; !finished; count++) {
      String value = node.id + "-" + count;
      if (isSuccessful(node.proposeValue(value))) {
        acknowledged.add(value);
      }
      ListStateMachine machine = node.machine;
      String required = acknowledged.isEmpty() ? null : acknowledged.getLast();
      if (isSuccessful(node.log.readIndex()) && required != null && machine == node.machine) {
        assertThat(machine.getValues().contains(required)).as("read of " + required).isTrue();
      }
      Thread.sleep(2);
    }
    return count;
  }

  /** Applies one fault to each node of a random minority. */
  private void injectFault(RaftTestCluster cluster, Random random) throws Exception {
    for (int i = 0; i < cluster.nodes.size() / 2; i++) {
      RaftTestNode node = cluster.nodes.get(random.nextInt(cluster.nodes.size()));
      if (random.nextBoolean()) {
        node = RaftTestCluster.findLeader(cluster.nodes).orElse(node);
      }
      RaftTestNode other = cluster.nodes.get(random.nextInt(cluster.nodes.size()));
      int fault = random.nextInt(5);
      switch (fault) {
        case 0 -> cluster.isolateNode(node);
        case 1 -> cluster.getLink(node, other).stalled = true;
        default -> {
          cluster.stopNode(node);
          if (fault == 2) {
            node.wipeDisk();
          } else if (fault == 3 && oldDisks.containsKey(node)) {
            node.restoreDisk(oldDisks.get(node));
          } else {
            oldDisks.put(node, node.copyDisk());
          }
          cluster.startNode(node);
        }
      }
      Thread.sleep(random.nextInt(2 * (int) RaftTestCluster.ELECTION_TIMEOUT.toMillis()));
    }
  }
}
