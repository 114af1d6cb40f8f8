package dev.piton.consensus.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.consensus.StateHistory;
import dev.piton.consensus.storage.LogPosition;
import dev.piton.consensus.storage.RaftConfiguration;
import dev.piton.consensus.storage.RecordCodec;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Each letter of a string is a node id. */
class PossibleVotersTest {
  private static List<String> splitIds(String nodeIds) {
    return nodeIds.chars().mapToObj(Character::toString).toList();
  }

  private static PeerState createState(
      long index, long appliedIndex, String voters, String configured) {
    var position = index == 0 ? LogPosition.EMPTY : new LogPosition(1, index);
    return new PeerState(
        1,
        position,
        appliedIndex,
        new RaftConfiguration(splitIds(voters), List.of()),
        false,
        false,
        0,
        position,
        splitIds(configured),
        3,
        StateHistory.Sample.EMPTY,
        false);
  }

  private static ProbeRound createRound(Map<String, PeerState> states) {
    return new ProbeRound(states, splitIds("abc"), Set.of());
  }

  @Test
  void awaitsStoreThatAnyResponderIsConfiguredWith() {
    PeerState stale = createState(5, 5, "abc", "abc");
    PeerState deployed = createState(4, 4, "abc", "abcd");

    assertThat(createRound(Map.of("a", stale, "b", stale, "c", stale)).isSufficient()).isTrue();
    assertThat(createRound(Map.of("a", stale, "b", deployed, "c", stale)).getMissingPeerIds())
        .containsExactly("d");
  }

  @Test
  void namesTheStoreWhoseConfigurationListsAnAwaitedOne() {
    ProbeRound round =
        createRound(Map.of("a", createState(9, 9, "a", "a"), "b", createState(7, 7, "ab", "abc")));

    assertThat(round.getMissingPeerIds()).containsExactly("c");
    assertThat(round.listStoresConfiguredWith(Set.of("c"))).containsExactly("b");
  }

  @Test
  void ignoresMembershipOfLeaderWhoseDiskLags() {
    var leader =
        new PeerState(
            1,
            new LogPosition(1, 9),
            0,
            new RaftConfiguration(splitIds("abc"), List.of()),
            true,
            true,
            0,
            new LogPosition(1, 5),
            List.of(),
            3,
            StateHistory.Sample.EMPTY,
            false);
    ProbeRound round = createRound(Map.of("a", leader, "b", createState(8, 0, "abcd", "")));

    assertThat(round.getMissingPeerIds()).containsExactly("c", "d");
    assertThat(round.getHighestPosition().index()).isEqualTo(9);
  }

  @Test
  void boundIncludesNonVoterOnlyIfItHasAppliedALostEntry() {
    PeerState voter = createState(5, 5, "abc", "abcd");
    PeerState uncommitted = createState(6, 5, "abc", "abcd");
    PeerState committed = createState(6, 6, "abc", "abcd");

    assertThat(createRound(Map.of("a", voter, "d", uncommitted)).getHighestPosition().index())
        .isEqualTo(5);
    assertThat(createRound(Map.of("a", voter, "d", committed)).getHighestPosition().index())
        .isEqualTo(6);
  }

  @Test
  void startsNewClusterOnlyWithEveryConfiguredStore() {
    PeerState small = createState(0, 0, "", "abc");
    PeerState large = createState(0, 0, "", "abcde");
    var states = Map.of("a", small, "b", small, "c", large, "d", large, "e", large);

    assertThat(new ProbeRound(states, splitIds("abc"), Set.of()).isSufficient()).isFalse();
    assertThat(new ProbeRound(states, splitIds("abcde"), Set.of()).isSufficient()).isTrue();
  }

  @Test
  void decodesResponse() throws IOException {
    PeerState state = createState(5, 4, "abc", "abcd");
    PeerState decoded = PeerState.readFrom(RecordCodec.openInput(state.encode()));
    assertThat(decoded).usingRecursiveComparison().ignoringFields("release").isEqualTo(state);
    assertThat(decoded.release()).isEqualTo(Math.max(6, state.release()));
  }
}
