package dev.piton.consensus.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.consensus.StateHistory;
import dev.piton.consensus.storage.LogPosition;
import dev.piton.consensus.storage.RaftConfiguration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RecoveryRulesTest {
  private static final List<String> VOTER_IDS = List.of("a", "b", "c", "d", "e");
  private static final RaftConfiguration MEMBERSHIP = new RaftConfiguration(VOTER_IDS, List.of());
  private static final PeerState WIPED =
      new PeerState(
          0,
          LogPosition.EMPTY,
          0,
          RaftConfiguration.EMPTY,
          false,
          false,
          0,
          LogPosition.EMPTY,
          VOTER_IDS,
          3,
          StateHistory.Sample.EMPTY,
          false);

  private static PeerState createRecoveredState(long term, boolean leader) {
    var position = new LogPosition(2, 10);
    return new PeerState(
        term,
        position,
        0,
        MEMBERSHIP,
        true,
        leader,
        0,
        position,
        List.of(),
        3,
        StateHistory.Sample.EMPTY,
        false);
  }

  private static ProbeRound createRound(PeerState... states) {
    Map<String, PeerState> statesById = new HashMap<>();
    for (int i = 0; i < states.length; i++) {
      statesById.put(VOTER_IDS.get(i), states[i]);
    }
    return new ProbeRound(statesById, VOTER_IDS, Set.of());
  }

  @Test
  void partialRoundNeedsRecoveredMajorityWithLeaderOfHighestTerm() {
    PeerState leader = createRecoveredState(2, true);
    PeerState follower = createRecoveredState(2, false);
    PeerState laterVoter = createRecoveredState(3, false);

    assertThat(createRound(WIPED, leader, follower, follower).isSufficient()).isTrue();
    assertThat(createRound(WIPED, leader, follower, WIPED).isSufficient()).isFalse();
    assertThat(createRound(WIPED, follower, follower, follower).isSufficient()).isFalse();
    assertThat(createRound(WIPED, leader, follower, laterVoter).isSufficient()).isFalse();
    assertThat(createRound(WIPED, WIPED, WIPED, WIPED, WIPED).isSufficient()).isTrue();
  }

  @Test
  void awaitsOldAndNewVotersOfMostRecentLog() {
    var joint = new RaftConfiguration(List.of("a", "b", "f"), List.of("a", "b", "c"));
    var position = new LogPosition(3, 5);
    var recent =
        new PeerState(
            3,
            position,
            0,
            joint,
            true,
            false,
            0,
            position,
            List.of(),
            3,
            StateHistory.Sample.EMPTY,
            false);

    assertThat(createRound(createRecoveredState(2, false), recent).getMissingPeerIds())
        .containsExactly("c", "f");
  }

  @Test
  void fenceDeniesUnprobedCandidateThroughItsReportedTerm() {
    var fence = new VoteFence();
    long outdatedGeneration = fence.getGeneration();
    fence.fenceAllExcept(Set.of("a", "b"));
    fence.recordTerm("e", 4, outdatedGeneration);
    assertThat(fence.allowsVote("a", 1)).isTrue();
    assertThat(fence.allowsVote("e", 9)).isFalse();

    fence.recordTerm("e", 5, fence.getGeneration());
    fence.fenceAllExcept(Set.of("a", "e"));

    assertThat(fence.allowsVote("e", 5)).isFalse();
    assertThat(fence.allowsVote("e", 6)).isTrue();
    assertThat(fence.allowsVote("b", 6)).isFalse();
  }
}
