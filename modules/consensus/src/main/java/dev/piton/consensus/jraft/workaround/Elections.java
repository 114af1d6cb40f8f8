package dev.piton.consensus.jraft.workaround;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Paces this replica's elections by the votes in flight. An election needs three syncs in a row, so
 * any fixed timeout is too short for a slow disk or too long after a split vote. These rules only
 * delay elections, so safety does not depend on them. Thread-safe.
 */
public final class Elections {
  /** Bounds the candidate's own sync, and each call, which includes the voter's two syncs. */
  public static final Duration VOTE_TIMEOUT = Duration.ofSeconds(3);

  /** A vote or pre-vote request that awaits its response. */
  public static final class VoteCall {
    private final String peerId;
    private final boolean preVote;
    private boolean withdrawn;

    private VoteCall(String peerId, boolean preVote) {
      this.peerId = peerId;
      this.preVote = preVote;
    }
  }

  private final String nodeId;
  private final long timeoutNanos;
  private final LongSupplier nanoClock;
  private final Set<VoteCall> pendingCalls = new HashSet<>();
  private boolean syncingPeerVote;
  private long ownSyncEndNanos;
  private long candidacyEndNanos;
  private long voteGraceEndNanos;
  private long nextWithdrawalNanos;

  public Elections(String nodeId, Duration electionTimeout, LongSupplier nanoClock) {
    this.nodeId = nodeId;
    this.timeoutNanos = electionTimeout.toNanos();
    this.nanoClock = nanoClock;
    ownSyncEndNanos =
        candidacyEndNanos = voteGraceEndNanos = nextWithdrawalNanos = nanoClock.getAsLong();
  }

  /** SOFAJRaft may report this after the requests were sent, so the wait for them is bounded. */
  synchronized void startCandidacy() {
    ownSyncEndNanos = nanoClock.getAsLong() + VOTE_TIMEOUT.toNanos();
  }

  public synchronized VoteCall startCall(String peerId, boolean preVote) {
    var call = new VoteCall(peerId, preVote);
    pendingCalls.add(call);
    if (!preVote) {
      ownSyncEndNanos = nanoClock.getAsLong();
      extendCandidacy();
    }
    return call;
  }

  /** Ends {@code call}, with or without a response. */
  public synchronized void endCall(VoteCall call) {
    pendingCalls.remove(call);
    extendCandidacy();
  }

  /** SOFAJRaft counts a response later, on another thread. */
  private void extendCandidacy() {
    candidacyEndNanos = nanoClock.getAsLong() + timeoutNanos / 4;
  }

  /** Returns the response that Raft should count for {@code call}. */
  public synchronized RequestVoteResponse filterResponse(
      VoteCall call, RequestVoteResponse response) {
    return call.withdrawn ? response.toBuilder().setGranted(false).build() : response;
  }

  /**
   * Returns whether the candidacy may still win. A peer that has not responded to the pre-vote is
   * not awaited, since it is typically the unresponsive leader. Calls have timeouts, which bound
   * the wait.
   */
  synchronized boolean isCandidacyUndecided() {
    return isBefore(ownSyncEndNanos)
        || isBefore(candidacyEndNanos)
        || pendingCalls.stream().anyMatch(call -> !call.preVote && !hasPendingPreVote(call.peerId));
  }

  private boolean hasPendingPreVote(String peerId) {
    return pendingCalls.stream().anyMatch(call -> call.preVote && call.peerId.equals(peerId));
  }

  /**
   * Prevents a split vote: of two replicas whose pre-votes cross, the one with the higher id
   * withdraws. It does so rarely, because the other may be unable to receive any response.
   */
  public synchronized void recordGrantedPreVote(String candidateId) {
    if (candidateId.compareTo(nodeId) < 0 && !isBefore(nextWithdrawalNanos)) {
      for (VoteCall call : pendingCalls) {
        if (call.preVote) {
          call.withdrawn = true;
          nextWithdrawalNanos = nanoClock.getAsLong() + 2 * timeoutNanos;
        }
      }
    }
  }

  /** Brackets the handling of a peer's vote request with {@link #endVote}, one at a time. */
  public synchronized void startVote() {
    syncingPeerVote = true;
  }

  public synchronized void endVote(boolean granted) {
    syncingPeerVote = false;
    if (granted) {
      voteGraceEndNanos = nanoClock.getAsLong() + timeoutNanos;
    }
  }

  /**
   * Returns whether a candidate that got this replica's vote still has time to announce itself.
   * SOFAJRaft counts that time from before the vote's syncs.
   */
  synchronized boolean isAwaitingCandidate() {
    return syncingPeerVote || isBefore(voteGraceEndNanos);
  }

  private boolean isBefore(long deadlineNanos) {
    return nanoClock.getAsLong() - deadlineNanos < 0;
  }
}
