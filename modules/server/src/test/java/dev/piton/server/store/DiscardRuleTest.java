package dev.piton.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.consensus.LogStatus;
import dev.piton.consensus.StateHistory;
import dev.piton.consensus.Voter;
import dev.piton.consensus.recovery.PeerState;
import dev.piton.consensus.storage.LogPosition;
import dev.piton.consensus.storage.RaftConfiguration;
import dev.piton.server.endpoint.NodeStatus;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DiscardRuleTest {
  private static NodeStatus createStatus(
      String name, String voterNames, Boolean hasCompleteState, boolean isLeader) {
    List<Voter> voters =
        voterNames.chars().mapToObj(id -> new Voter(Character.toString(id), "host", id)).toList();
    var log =
        new LogStatus(
            LogStatus.Role.RECOVERING,
            1,
            null,
            5,
            0,
            0,
            0,
            voters,
            List.of(),
            null,
            0,
            0,
            hasCompleteState,
            null,
            null,
            null);
    return new NodeStatus(
        name, "store", 0, "epoch", isLeader, isLeader, false, 0, 0, 0, log, null, null);
  }

  private static boolean allowsDiscard(NodeStatus... peers) {
    return DiscardRule.allowsDiscard(List.of(peers), Set.of());
  }

  @Test
  void countsOnlyVotersWithCompleteState() {
    NodeStatus intact = createStatus("b", "abc", true, false);
    assertThat(allowsDiscard(intact, createStatus("c", "abc", true, false))).isTrue();
    assertThat(allowsDiscard(intact, createStatus("c", "abc", false, false))).isFalse();
    assertThat(allowsDiscard(intact, createStatus("d", "abc", true, false))).isFalse();
    assertThat(allowsDiscard(intact, createStatus("c", "abc", null, false))).isFalse();
    assertThat(allowsDiscard()).isFalse();
  }

  @Test
  void laggingPeerAndWitnessDoNotReplaceACurrentDatabase() {
    var position = new LogPosition(1, 9);
    var witness =
        new PeerState(
            1,
            position,
            0,
            RaftConfiguration.EMPTY,
            false,
            false,
            0,
            position,
            List.of(),
            4,
            StateHistory.Sample.EMPTY,
            true);
    List<NodeStatus> peers = List.of(createStatus("b", "abc", true, false));

    assertThat(DiscardRule.isOnlyOnWitnesses(5, peers, List.of(witness))).isFalse();
    assertThat(DiscardRule.isOnlyOnWitnesses(6, peers, List.of(witness))).isTrue();
    assertThat(DiscardRule.isOnlyOnWitnesses(10, peers, List.of(witness))).isFalse();
  }

  @Test
  void intactLogCountsOnlyPeersThatHavePassedTheirGates() {
    NodeStatus leader = createReadyStatus("b", 5);
    List<NodeStatus> peers = List.of(leader, createStatus("c", "abc", true, false));

    assertThat(DiscardRule.allowsLogDiscard(peers, Set.of())).isFalse();
    assertThat(DiscardRule.allowsWitnessDiscard("a", peers, Set.of())).isFalse();
    assertThat(DiscardRule.allowsLogDiscard(List.of(leader, createReadyStatus("c", 5)), Set.of()))
        .isTrue();
  }

  @Test
  void needsOnePeerOfTwoVoters() {
    assertThat(allowsDiscard(createStatus("b", "ab", true, false))).isTrue();
  }

  @Test
  void witnessesTakeTurnsBesideALeader() {
    List<NodeStatus> leader = List.of(createStatus("c", "abc", true, true));
    assertThat(DiscardRule.allowsWitnessDiscard("a", leader, Set.of("b"))).isTrue();
    assertThat(DiscardRule.allowsWitnessDiscard("b", leader, Set.of("a"))).isFalse();
    assertThat(
            DiscardRule.allowsWitnessDiscard(
                "a", List.of(createStatus("c", "abc", true, false)), Set.of("b")))
        .isFalse();
  }

  private static NodeStatus createReadyStatus(String name, long appliedIndex) {
    List<Voter> voters = createStatus(name, "abc", true, false).raft().voters();
    var log =
        new LogStatus(
            LogStatus.Role.FOLLOWER,
            1,
            "b",
            5,
            5,
            appliedIndex,
            0,
            voters,
            List.of(),
            null,
            0,
            0,
            true,
            null,
            null,
            null);
    return new NodeStatus(
        name, "store", 0, "epoch", true, name.equals("b"), false, 0, 0, 0, log, null, null);
  }

  @Test
  void deletionNeedsACurrentAndVerifiedMajority() {
    NodeStatus leader = createReadyStatus("b", 5);
    List<NodeStatus> current = List.of(leader, createReadyStatus("c", 5));
    assertThat(DiscardRule.allowsDeletion(() -> current, _ -> true)).isTrue();
    assertThat(DiscardRule.allowsDeletion(() -> current, "b"::equals)).isFalse();
    assertThat(DiscardRule.allowsDeletion(() -> List.of(leader), _ -> true)).isFalse();
    assertThat(
            DiscardRule.allowsDeletion(() -> List.of(leader, createReadyStatus("c", 4)), _ -> true))
        .isFalse();
    assertThat(
            DiscardRule.allowsDeletion(
                () -> List.of(leader, createStatus("c", "abc", false, false)), _ -> true))
        .isFalse();
  }

  @Test
  void storeWithoutALogCountsWitnessesBesideADatabase() {
    assertThat(
            DiscardRule.allowsDiscard(List.of(createStatus("c", "abc", true, false)), Set.of("a")))
        .isTrue();
    assertThat(
            DiscardRule.allowsDiscard(List.of(createStatus("c", "abc", false, false)), Set.of("a")))
        .isFalse();
    assertThat(DiscardRule.allowsDiscard(List.of(), Set.of("a", "c"))).isFalse();
  }
}
