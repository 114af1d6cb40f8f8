package dev.piton.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.consensus.LogStatus;
import dev.piton.consensus.Voter;
import dev.piton.server.endpoint.NodeStatus;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HandoverReasonTest {
  private static final long SKEW_MILLIS = 60_000;
  private static final NodeStatus LAGGING_LEADER = createStore("a", 0, 2000, 2000);

  @Test
  void laggingLeaderPrefersTheFastestStoreOfAHealthyMajority() {
    assertThat(listSuccessors(LAGGING_LEADER, createStore("b", 0, 0, 900), createHealthy("c")))
        .containsExactly("c", "b");
  }

  @Test
  void leaderStaysIfItsLagIsShortOrHasEnded() {
    assertThat(HandoverReason.findReason(createStore("a", 0, 1900, 9000))).isEmpty();
  }

  @Test
  void laggingLeaderStaysUnlessAMajorityOfOtherVotersIsHealthy() {
    NodeStatus recentlySlow = createStore("b", 0, 0, 1500);
    assertThat(listSuccessors(LAGGING_LEADER, recentlySlow, createHealthy("c"))).isEmpty();
    assertThat(listSuccessors(LAGGING_LEADER, createHealthy("c"), createHealthy("learner")))
        .isEmpty();
  }

  @Test
  void leaderThatCannotSaveSnapshotsHandsOverToAStoreThatCan() {
    assertThat(
            listSuccessors(
                createStore("a", 0, 0, 0, "failed"),
                createStore("b", 0, 0, 0, "failed"),
                createHealthy("c")))
        .containsExactly("c");
  }

  @Test
  void skewedLeaderNeedsOnlyOneSuccessor() {
    assertThat(listSuccessors(createStore("a", -SKEW_MILLIS, 0, 0), createHealthy("c")))
        .containsExactly("c");
  }

  @Test
  void storeThatWouldHandOverAgainIsNoSuccessor() {
    NodeStatus skewed = createStore("b", SKEW_MILLIS, 0, 0);
    assertThat(listSuccessors(LAGGING_LEADER, skewed, createHealthy("c"))).containsExactly("c");
  }

  private static List<String> listSuccessors(NodeStatus leader, NodeStatus... peers) {
    return HandoverReason.findReason(leader).orElseThrow().selectSuccessors(leader, List.of(peers));
  }

  static NodeStatus createHealthy(String name) {
    return createStore(name, 0, 0, 0);
  }

  private static NodeStatus createStore(
      String name, long skewMillis, long lagMillis, long peakLagMillis) {
    return createStore(name, skewMillis, lagMillis, peakLagMillis, null);
  }

  private static NodeStatus createStore(
      String name, long skewMillis, long lagMillis, long peakLagMillis, String snapshotError) {
    List<Voter> voters = Stream.of("a", "b", "c").map(id -> new Voter(id, "127.0.0.1", 1)).toList();
    var log =
        new LogStatus(
            LogStatus.Role.FOLLOWER,
            1,
            "a",
            0,
            0,
            0,
            0,
            voters,
            List.of(),
            skewMillis,
            lagMillis,
            peakLagMillis,
            true,
            snapshotError,
            List.of(),
            false);
    return new NodeStatus(name, "store", 0, "epoch", true, false, false, 0, 0, 0, log, null, null);
  }
}
