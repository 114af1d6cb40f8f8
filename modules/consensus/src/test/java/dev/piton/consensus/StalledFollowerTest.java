package dev.piton.consensus;

import static dev.piton.consensus.RaftTestCluster.awaitFailure;
import static dev.piton.consensus.RaftTestCluster.readValues;
import static dev.piton.consensus.RaftTestCluster.waitUntil;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.consensus.jraft.TestLogs;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StalledFollowerTest {
  @TempDir Path directory;

  @Test
  void respondsWhileItsTermWriteHangs() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode leader = cluster.startAll();
      RaftTestNode hung = cluster.listOthers(leader).getFirst();
      readValues(hung);
      synchronized (TestLogs.getTermMonitor(hung.log)) {
        leader.log.transferLeadership(cluster.listOthers(leader).getLast().id).join();
        CompletableFuture.runAsync(
                () -> {
                  waitUntil("an unknown leader", () -> hung.log.getStatus().leaderId() == null);
                  assertThat(awaitFailure(hung.log.readIndex()))
                      .isEqualTo(ConsensusException.Reason.UNAVAILABLE);
                },
                Thread::startVirtualThread)
            .get(40, SECONDS);
      }
    }
  }

  @Test
  void reportsLagWhileItDownloadsASnapshot() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      cluster.snapshotThresholdBytes = 1;
      RaftTestNode leader = cluster.startAll();
      RaftTestNode follower = cluster.listOthers(leader).getFirst();
      int port = follower.port;
      follower.port = 0;
      cluster.getLink(leader, follower).dropConnections();
      cluster.getLink(follower, leader).stalled = true;
      for (int count = 0; count < 4; count++) {
        long index = leader.proposeValue("value").join();
        waitUntil("a snapshot", () -> leader.log.getStatus().snapshotIndex() >= index);
      }
      follower.port = port;
      waitUntil("a lag", () -> follower.log.getStatus().lagMillis() > 200);
      assertThat(follower.machine.getValues()).isEmpty();
    }
  }
}
