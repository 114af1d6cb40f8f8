package dev.piton.server.store;

import static dev.piton.server.store.HandoverReasonTest.createHealthy;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.consensus.ReplicatedLog;
import dev.piton.server.endpoint.NodeStatus;
import java.lang.reflect.Proxy;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeadershipHandoverTest {
  private final List<Object> successors = new CopyOnWriteArrayList<>();

  /** Each check begins by setting the preference, so the second follows a whole check. */
  private final CountDownLatch checks = new CountDownLatch(2);

  private volatile boolean isReady;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderHandsOverUnlessItBecomesReadyWhileItsPeersRespond(boolean becomesReady)
      throws InterruptedException {
    var peers =
        new LeadershipHandover.Peers() {
          @Override
          public Set<String> getNames() {
            return Set.of("b");
          }

          @Override
          public List<NodeStatus> readStatuses(Collection<String> names) {
            isReady = becomesReady;
            return List.of(createHealthy("b"));
          }

          @Override
          public boolean isInLeaderRegion() {
            return false;
          }
        };

    try (var _ = new LeadershipHandover(createLog(), peers, this::getLeaderStatus)) {
      assertThat(checks.await(90, SECONDS)).isTrue();
    }

    assertThat(successors.contains("b")).isEqualTo(!becomesReady);
  }

  private NodeStatus getLeaderStatus() {
    var log = createHealthy("a").raft();
    return new NodeStatus("a", "store", 0, "epoch", isReady, true, false, 0, 0, 0, log, null, null);
  }

  private ReplicatedLog createLog() {
    return (ReplicatedLog)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ReplicatedLog.class},
            (_, method, arguments) -> {
              if (method.getName().equals("isLeaderUnreachable")) {
                return false;
              } else if (method.getName().equals("transferLeadership")) {
                successors.add(arguments[0]);
              } else {
                checks.countDown();
              }
              return CompletableFuture.completedFuture(null);
            });
  }
}
