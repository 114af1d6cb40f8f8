package dev.piton.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.consensus.LogStatus;
import dev.piton.consensus.Voter;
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
    return new NodeStatus(name, "store", 0, "epoch", isLeader, isLeader, false, 0, 0, 0, log, null);
  }

  private static boolean allowsDiscard(NodeStatus... peers) {
    return DiscardRule.allowsDiscard("a", List.of(peers), Set.of());
  }

  @Test
  void countsOnlyVotersWithCompleteState() {
    NodeStatus intact = createStatus("b", "abc", true, false);
    assertThat(allowsDiscard(intact, createStatus("c", "abc", true, false))).isTrue();
    assertThat(allowsDiscard(intact, createStatus("c", "abc", false, false))).isFalse();
    assertThat(allowsDiscard(intact, createStatus("d", "abc", true, false))).isFalse();
    assertThat(allowsDiscard(intact, createStatus("c", "abc", null, false))).isFalse();
    assertThat(allowsDiscard(intact, createStatus("c", "abc", null, true))).isTrue();
    assertThat(allowsDiscard()).isFalse();
  }

  @Test
  void needsOnePeerOfTwoVoters() {
    assertThat(allowsDiscard(createStatus("b", "ab", true, false))).isTrue();
  }

  @Test
  void witnessesTakeTurnsBesideALeader() {
    List<NodeStatus> leader = List.of(createStatus("c", "abc", true, true));
    assertThat(DiscardRule.allowsDiscard("a", leader, Set.of("b"))).isTrue();
    assertThat(DiscardRule.allowsDiscard("b", leader, Set.of("a"))).isFalse();
    assertThat(
            DiscardRule.allowsDiscard(
                "a", List.of(createStatus("c", "abc", true, false)), Set.of("b")))
        .isFalse();
  }
}
