package dev.piton.consensus;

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
    try (var cluster = new TestCluster(directory, 3)) {
      TestNode leader = cluster.startAll();
      List<TestNode> followers = cluster.listOthers(leader);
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

  private static Duration timeCommits(TestNode leader, int count) throws Exception {
    long startNanos = System.nanoTime();
    for (int index = 0; index < count; index++) {
      leader.log.propose(leader.machine.leaderTerm, "value".getBytes(UTF_8), null).get();
    }
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}
