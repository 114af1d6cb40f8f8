package dev.piton.consensus.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.consensus.Voter;
import dev.piton.consensus.storage.LogPosition;
import dev.piton.consensus.storage.Membership;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each letter of a string is a node id. */
class PossibleVotersTest {
  private static List<String> splitIds(String nodeIds) {
    return nodeIds.chars().mapToObj(Character::toString).toList();
  }

  private static PeerState createState(
      long index, long appliedIndex, String voters, String configured, String pastVoters) {
    var position = index == 0 ? LogPosition.EMPTY : new LogPosition(1, index);
    return new PeerState(
        1,
        position,
        appliedIndex,
        new Membership(splitIds(voters), List.of()),
        false,
        false,
        0,
        position,
        splitIds(configured),
        splitIds(pastVoters));
  }

  private static ProbeRound createRound(Map<String, PeerState> states) {
    return new ProbeRound(states, splitIds("abc"), Set.of());
  }

  private static List<String> listMissingIds(String configured, String pastVoters) {
    PeerState stale = createState(4, 4, "abc", "abc", "");
    return createRound(
            Map.of(
                "a", stale,
                "b", createState(4, 4, "abc", configured, ""),
                "c", createState(5, 5, "abc", "abc", pastVoters)))
        .getMissingPeerIds();
  }

  @Test
  void awaitsConfiguredStoresUnlessRemovedAndTooFewToHideAMajority() {
    assertThat(listMissingIds("abc", "abc")).isEmpty();
    assertThat(listMissingIds("abcd", "abc")).containsExactly("d");
    assertThat(listMissingIds("abcd", "abcd")).isEmpty();
    assertThat(listMissingIds("abcde", "abcde")).containsExactly("d", "e");
  }

  @Test
  void awaitsRemovedStoreIfAVoterIsEmptyOrLost() {
    PeerState intact = createState(5, 5, "abc", "abcd", "abcd");
    PeerState wiped = createState(0, 0, "", "abcd", "");
    var withLostVoter =
        new ProbeRound(Map.of("b", intact, "c", intact), splitIds("abcd"), Set.of("a"));

    assertThat(createRound(Map.of("a", wiped, "b", intact, "c", intact)).getMissingPeerIds())
        .containsExactly("d");
    assertThat(withLostVoter.getMissingPeerIds()).containsExactly("d");
  }

  @Test
  void ignoresMembershipOfLeaderWhoseDiskLags() {
    var leader =
        new PeerState(
            1,
            new LogPosition(1, 9),
            0,
            new Membership(splitIds("abc"), List.of()),
            true,
            true,
            0,
            new LogPosition(1, 5),
            List.of(),
            List.of());
    ProbeRound round = createRound(Map.of("a", leader, "b", createState(8, 0, "abcd", "", "")));

    assertThat(round.getMissingPeerIds()).containsExactly("c", "d");
    assertThat(round.getHighestPosition().index()).isEqualTo(9);
  }

  @Test
  void boundIncludesNonVoterOnlyIfItHasAppliedALostEntry() {
    PeerState voter = createState(5, 5, "abc", "abcd", "");
    PeerState uncommitted = createState(6, 5, "abc", "abcd", "");
    PeerState committed = createState(6, 6, "abc", "abcd", "");

    assertThat(createRound(Map.of("a", voter, "d", uncommitted)).getHighestPosition().index())
        .isEqualTo(5);
    assertThat(createRound(Map.of("a", voter, "d", committed)).getHighestPosition().index())
        .isEqualTo(6);
  }

  @Test
  void startsNewClusterOnlyWithEveryConfiguredStore() {
    PeerState small = createState(0, 0, "", "abc", "");
    PeerState large = createState(0, 0, "", "abcde", "");
    var states = Map.of("a", small, "b", small, "c", large, "d", large, "e", large);

    assertThat(new ProbeRound(states, splitIds("abc"), Set.of()).isSufficient()).isFalse();
    assertThat(new ProbeRound(states, splitIds("abcde"), Set.of()).isSufficient()).isTrue();
  }

  @Test
  void decodesAnswerWithAndWithoutOptionalFields() throws IOException {
    PeerState full = createState(5, 4, "abc", "abcd", "abce");
    PeerState plain = createState(5, 4, "abc", "", "");
    byte[] bytes = plain.encode();
    int optionalBytes = 2 * Long.BYTES + 2 * Integer.BYTES;

    assertThat(PeerState.decode(full.encode())).isEqualTo(full);
    assertThat(PeerState.decode(Arrays.copyOf(bytes, bytes.length - optionalBytes)))
        .isEqualTo(plain);
  }

  @Test
  void keepsPastVotersAcrossRestarts(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("past-voters");
    List<Voter> configured = List.of(new Voter("a", "127.0.0.1", 1));
    new KnownStores(file, configured).recordVoters(Set.of("a", "b"));
    new KnownStores(file, configured).recordVoters(Set.of("a", "c"));

    assertThat(new KnownStores(file, configured).getPastVoterIds()).containsExactly("a", "b", "c");
  }
}
