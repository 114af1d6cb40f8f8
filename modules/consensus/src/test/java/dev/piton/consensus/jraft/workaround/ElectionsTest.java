package dev.piton.consensus.jraft.workaround;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import dev.piton.consensus.jraft.workaround.Elections.VoteCall;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ElectionsTest {
  private static final Duration TIMEOUT = Duration.ofMillis(500);
  private static final RequestVoteResponse GRANTED =
      RequestVoteResponse.newBuilder().setTerm(1).setGranted(true).build();

  private final AtomicLong clock = new AtomicLong();
  private final Elections elections = new Elections("b", TIMEOUT, clock::get);

  @Test
  void candidacyOutlastsSlowSyncsAndEndsSoonAfterTheLastResponse() {
    elections.startCandidacy();
    advanceClock(TIMEOUT.multipliedBy(4));
    assertThat(elections.isCandidacyUndecided()).isTrue();

    VoteCall call = elections.startCall("a", false);
    advanceClock(TIMEOUT.multipliedBy(4));
    assertThat(elections.isCandidacyUndecided()).isTrue();

    elections.endCall(call);
    assertThat(elections.isCandidacyUndecided()).isTrue();
    advanceClock(TIMEOUT.dividedBy(4));
    assertThat(elections.isCandidacyUndecided()).isFalse();
  }

  @Test
  void candidacyDoesNotAwaitPeerThatIgnoredThePreVote() {
    elections.startCall("a", true);
    elections.startCandidacy();
    elections.startCall("a", false);

    advanceClock(TIMEOUT.dividedBy(4));

    assertThat(elections.isCandidacyUndecided()).isFalse();
  }

  @Test
  void candidacyThatSendsNoRequestEnds() {
    elections.startCandidacy();

    advanceClock(Elections.VOTE_TIMEOUT);

    assertThat(elections.isCandidacyUndecided()).isFalse();
  }

  @Test
  void withdrawsCrossingPreVoteOnlyForLowerIdAndNotTwiceInARow() {
    assertThat(countsPreVoteThatCrosses("c")).isTrue();
    assertThat(countsPreVoteThatCrosses("a")).isFalse();
    assertThat(countsPreVoteThatCrosses("a")).isTrue();
    advanceClock(TIMEOUT.multipliedBy(2));
    assertThat(countsPreVoteThatCrosses("a")).isFalse();
  }

  @Test
  void voterAwaitsCandidateForOneTimeoutAfterItsSyncs() {
    elections.startVote();
    advanceClock(TIMEOUT.multipliedBy(4));
    assertThat(elections.isAwaitingCandidate()).isTrue();

    elections.endVote(true);
    assertThat(elections.isAwaitingCandidate()).isTrue();
    advanceClock(TIMEOUT);
    assertThat(elections.isAwaitingCandidate()).isFalse();

    elections.startVote();
    elections.endVote(false);
    assertThat(elections.isAwaitingCandidate()).isFalse();
  }

  private boolean countsPreVoteThatCrosses(String candidateId) {
    VoteCall call = elections.startCall(candidateId, true);
    elections.recordGrantedPreVote(candidateId);
    elections.endCall(call);
    return elections.filterResponse(call, GRANTED).getGranted();
  }

  private void advanceClock(Duration duration) {
    clock.addAndGet(duration.toNanos());
  }
}
