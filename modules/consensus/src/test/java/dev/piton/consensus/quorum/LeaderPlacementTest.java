package dev.piton.consensus.quorum;

import static dev.piton.consensus.LeaderPreference.NORMAL;
import static dev.piton.consensus.LeaderPreference.PREFERRED;
import static dev.piton.consensus.LeaderPreference.UNFIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.consensus.LeaderPreference;
import dev.piton.consensus.quorum.LeaderPlacement.Handover;
import dev.piton.consensus.quorum.LeaderPlacement.Leader;
import dev.piton.consensus.quorum.LeaderPlacement.Reason;
import dev.piton.consensus.quorum.RoundTrips.Peer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeaderPlacementTest {
  private static final long MILLIS = 1_000_000;

  private final LeaderPlacement placement = new LeaderPlacement(0);
  private long nowNanos;

  @Test
  void slowLeaderSelectsAFitPeerAndPrefersThePreferred() {
    Peer[] peers = {
      createPeer("unfit", UNFIT, 1),
      createPeer("neighbour", PREFERRED, 400),
      createPeer("fastest", NORMAL, 60),
      createPeer("preferred", PREFERRED, 80)
    };

    assertThat(runFor(300, createLeader(PREFERRED, 400), peers)).isEmpty();
    assertThat(runFor(100, createLeader(PREFERRED, 400), peers))
        .containsExactly(new Handover("preferred", Reason.SLOW_NETWORK));
  }

  @Test
  void smallOrBriefDifferenceMovesNothing() {
    assertThat(runFor(9000, createLeader(NORMAL, 90), createPeer("b", NORMAL, 1))).isEmpty();
    assertThat(runFor(9000, createLeader(NORMAL, 290), createPeer("b", NORMAL, 150))).isEmpty();
    for (int round = 0; round < 5; round++) {
      assertThat(runFor(300, createLeader(NORMAL, 900), createPeer("b", NORMAL, 1))).isEmpty();
      assertThat(runFor(100, createLeader(NORMAL, 1), createPeer("b", NORMAL, 1))).isEmpty();
    }
  }

  @Test
  void pauseOfTheLeaderIsNoSlowNetwork() {
    nowNanos += 900 * MILLIS;

    assertThat(runFor(200, new Leader(NORMAL, 900 * MILLIS, false, 0), createSilentPeer("b", 1)))
        .isEmpty();
  }

  @Test
  void ownBulkDataExcusesSlownessButNotSilence() {
    var uploading = new Leader(NORMAL, 900 * MILLIS, true, 4 << 20);

    assertThat(runFor(9000, uploading, createPeer("b", PREFERRED, 80))).isEmpty();
    assertThat(
            runFor(
                100, new Leader(NORMAL, 900 * MILLIS, false, 4 << 20), createSilentPeer("b", 80)))
        .containsExactly(new Handover("b", Reason.SILENT_NETWORK));
  }

  @Test
  void nearRegionThatIsCutOffIsNoSuccessor() {
    Peer[] peers = {createSilentPeer("cut-off", 40), createPeer("distant", NORMAL, 160)};

    assertThat(runFor(9000, createLeader(NORMAL, 160), peers)).isEmpty();
  }

  @Test
  void repeatedHandoversBackOff() {
    assertThat(runFor(60_000, createLeader(NORMAL, 400), createPeer("b", NORMAL, 80))).hasSize(4);
  }

  @Test
  void preferredPeerTakesOverOnceItHasBeenHealthyForAWhile() {
    Leader leader = createLeader(NORMAL, 80);

    assertThat(runFor(9000, leader, createPeer("b", PREFERRED, 175))).isEmpty();
    assertThat(runFor(4000, leader, createPeer("b", PREFERRED, 120))).isEmpty();
    assertThat(runFor(100, leader, createPeer("b", UNFIT, 120))).isEmpty();
    assertThat(runFor(4000, leader, createPeer("b", PREFERRED, 120))).isEmpty();
    assertThat(runFor(2000, leader, createPeer("b", PREFERRED, 120)))
        .containsExactly(new Handover("b", Reason.PREFERENCE));
    assertThat(runFor(9000, createLeader(PREFERRED, 80), createPeer("b", PREFERRED, 80))).isEmpty();
  }

  private List<Handover> runFor(long durationMillis, Leader leader, Peer... peers) {
    List<Handover> handovers = new ArrayList<>();
    for (long millis = 0; millis < durationMillis; millis += 100) {
      nowNanos += 100 * MILLIS;
      placement.selectHandover(leader, List.of(peers), nowNanos).ifPresent(handovers::add);
    }
    return handovers;
  }

  private static Leader createLeader(LeaderPreference preference, long quorumMillis) {
    return new Leader(preference, quorumMillis * MILLIS, true, 0);
  }

  private static Peer createPeer(String nodeId, LeaderPreference preference, long quorumMillis) {
    var report = new VoterReport(1, 1, preference, quorumMillis * MILLIS, null, LinkReport.UNKNOWN);
    return new Peer(nodeId, 0, report, false);
  }

  private static Peer createSilentPeer(String nodeId, long quorumMillis) {
    return new Peer(nodeId, 0, createPeer(nodeId, NORMAL, quorumMillis).report(), true);
  }
}
