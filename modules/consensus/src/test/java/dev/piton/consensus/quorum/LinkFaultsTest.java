package dev.piton.consensus.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.consensus.LeaderPreference;
import dev.piton.consensus.quorum.LeaderPlacement.Handover;
import dev.piton.consensus.quorum.LeaderPlacement.Reason;
import dev.piton.consensus.quorum.RoundTrips.Peer;
import dev.piton.consensus.storage.LogPosition;
import dev.piton.consensus.storage.RaftConfiguration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The leader is a. Its peers are b, which has every entry, and c, d and e in other regions. */
class LinkFaultsTest {
  private static final long MILLIS = 1_000_000;
  private static final RaftConfiguration MEMBERSHIP =
      new RaftConfiguration(List.of("a", "b", "c", "d", "e"), List.of());

  private static final class Follower {
    final String nodeId;
    long lastIndex = 5;
    long bytesPerSecond = 100_000;
    boolean isBusy;
    boolean hasSlowUplink;
    List<String> unreachableIds = List.of();

    Follower(String nodeId) {
      this.nodeId = nodeId;
    }
  }

  private final List<Follower> followers =
      Stream.of("b", "c", "d", "e").map(Follower::new).toList();
  private final List<Follower> distant = followers.subList(1, 4);
  private final LinkFaults faults = new LinkFaults("a", 0);
  private long nowNanos;

  LinkFaultsTest() {
    followers.getFirst().lastIndex = 9;
    followers.getFirst().bytesPerSecond = 100_000_000;
  }

  @Test
  void slowUplinkSelectsTheWaitingPeerWithTheLongestLog() {
    distant.get(1).lastIndex = 6;

    assertThat(runFor(900, true)).isEmpty();
    assertThat(runFor(200, true)).contains(new Handover("d", Reason.SLOW_UPLINK));
    assertThat(faults.hasSlowUplink(nowNanos + 14_000 * MILLIS)).isTrue();
    assertThat(faults.hasSlowUplink(nowNanos + 16_000 * MILLIS)).isFalse();
  }

  @Test
  void idleLeaderStays() {
    assertThat(runFor(9000, false)).isEmpty();
  }

  @Test
  void leaderThatIsMerelyBusyStays() {
    distant.forEach(follower -> follower.bytesPerSecond = 1_200_000);

    assertThat(runFor(9000, true)).isEmpty();
  }

  @Test
  void followersWithSlowDisksMoveNothing() {
    distant.getFirst().isBusy = true;

    assertThat(runFor(9000, true)).isEmpty();
  }

  @Test
  void rotationEndsOnceEveryUplinkIsSlow() {
    distant.forEach(follower -> follower.hasSlowUplink = true);

    assertThat(runFor(9000, true)).isEmpty();
  }

  @Test
  void pauseOfTheLeaderIsNoSlowUplink() {
    assertThat(runFor(500, true)).isEmpty();
    nowNanos += 2000 * MILLIS;

    assertThat(runFor(900, true)).isEmpty();
  }

  @Test
  void onlyAQuorumThatCannotCallTheLeaderMovesIt() {
    distant.subList(0, 2).forEach(follower -> follower.unreachableIds = List.of("a", "b"));
    assertThat(runFor(9000, false)).isEmpty();

    distant.getLast().unreachableIds = List.of("a", "b");

    assertThat(runFor(300, false)).isEmpty();
    assertThat(runFor(100, false)).contains(new Handover("c", Reason.UNREACHABLE));
    assertThat(listPeers().stream().map(Peer::nodeId)).containsExactly("c", "d", "e");
  }

  private Optional<Handover> runFor(long durationMillis, boolean hasUncommittedEntry) {
    for (long millis = 0; millis < durationMillis; millis += 100) {
      nowNanos += 100 * MILLIS;
      Optional<Handover> handover =
          faults.selectHandover(
              hasUncommittedEntry ? nowNanos : 0, listPeers(), MEMBERSHIP, nowNanos);
      if (handover.isPresent()) {
        return handover;
      }
    }
    return Optional.empty();
  }

  private List<Peer> listPeers() {
    return faults.listReachablePeers(
        followers.stream().map(this::createPeer).toList(), List.of(), MEMBERSHIP);
  }

  private Peer createPeer(Follower follower) {
    var links =
        new LinkReport(
            new LogPosition(1, follower.lastIndex),
            follower.bytesPerSecond * (nowNanos / MILLIS) / 1000,
            follower.isBusy,
            follower.unreachableIds,
            follower.hasSlowUplink);
    var report = new VoterReport(1, 1, LeaderPreference.NORMAL, 80 * MILLIS, null, links);
    return new Peer(follower.nodeId, 80 * MILLIS, report, false);
  }
}
