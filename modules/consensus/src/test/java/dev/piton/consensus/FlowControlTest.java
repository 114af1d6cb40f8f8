package dev.piton.consensus;

import static dev.piton.consensus.RaftTestCluster.awaitFailure;
import static dev.piton.consensus.RaftTestCluster.readValues;
import static dev.piton.consensus.RaftTestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(90)
class FlowControlTest {
  @TempDir Path directory;

  @Test
  void commitsSlowDownOnlyWhileMajorityIsBehindWithApplying() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      RaftTestNode leader = cluster.startAll();
      List<RaftTestNode> followers = cluster.listOthers(leader);
      var permission = new CompletableFuture<Void>();
      try {
        // With a delay of a second for each, 200 commits would exceed the test's timeout.
        followers.getFirst().machine.applyPermission = permission;
        timeCommits(leader, 200);

        followers.getLast().machine.applyPermission = permission;
        timeCommits(leader, 18);
        assertThat(timeCommits(leader, 2)).isGreaterThan(Duration.ofSeconds(1));
      } finally {
        permission.complete(null);
      }
      timeCommits(leader, 200);
    }
  }

  @Test
  void stalledFollowerHoldsBoundedBacklogAndNeverConfirmsStaleRead() throws Exception {
    try (var cluster = new RaftTestCluster(directory, 3)) {
      // The bound is twice this threshold. Waiting saves keep the leader's log whole.
      cluster.snapshotThresholdBytes = 64 << 20;
      RaftTestNode leader = cluster.startAll();
      RaftTestNode slow = cluster.listOthers(leader).getFirst();
      var permission = new CompletableFuture<Void>();
      try {
        slow.machine.applyPermission = permission;
        leader.machine.savePermission = permission;
        long startIndex = leader.log.getStatus().lastLogIndex();
        String padding = "x".repeat(1 << 20);
        for (int index = 0; index < 150; index++) {
          cluster.commitValue(index + padding);
        }
        waitUntil("a full backlog", () -> slow.log.getStatus().lastLogIndex() > startIndex + 120);

        // The read's timeout also gives the follower time to accept more, if it could.
        assertThat(awaitFailure(slow.log.readIndex()))
            .isEqualTo(ConsensusException.Reason.UNAVAILABLE);
        assertThat(slow.log.getStatus().lastLogIndex()).isLessThan(startIndex + 135);
      } finally {
        permission.complete(null);
      }
      // Hash codes keep a failure's message short.
      assertThat(readValues(slow).stream().map(String::hashCode))
          .hasSize(150)
          .isEqualTo(readValues(leader).stream().map(String::hashCode).toList());
    }
  }

  private static Duration timeCommits(RaftTestNode leader, int count) throws Exception {
    long startNanos = System.nanoTime();
    for (int index = 0; index < count; index++) {
      leader.log.propose(leader.machine.leaderTerm, "value".getBytes(UTF_8), null).get();
    }
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}
