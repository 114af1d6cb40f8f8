package dev.piton.store.replication;

import dev.piton.api.Deadline;
import dev.piton.api.Repository;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs a write on the leader: here, or through a peer. Forwarding cannot cycle, because each hop
 * names the leader of a higher term. Thread-safe.
 */
public final class LeaderRouter {
  private final String nodeId;
  private final LogClient logClient;
  private final Function<String, Repository> peers;

  public LeaderRouter(String nodeId, LogClient logClient, Function<String, Repository> peers) {
    this.nodeId = nodeId;
    this.logClient = logClient;
    this.peers = peers;
  }

  /** Runs a write that may be repeated, and repeats it during an election. */
  public <T> T routeRepeatable(
      Supplier<T> localWrite, Function<Repository, T> remoteWrite, Deadline deadline) {
    Deadline retryDeadline = Deadline.after(LogClient.LEADER_TIMEOUT);
    int attemptCount = 0;
    while (true) {
      try {
        String leaderId = awaitLeader(retryDeadline);
        attemptCount++;
        return leaderId.equals(nodeId)
            ? localWrite.get()
            : forwardWrite(leaderId, remoteWrite, deadline);
      } catch (PitonException e) {
        if (attemptCount > 1 && e.getCode() == ErrorCode.OVERLOADED) {
          throw PitonException.unavailable(
              "an earlier attempt was not confirmed: " + e.getMessage(), e);
        }
        if (e.getCode() != ErrorCode.UNAVAILABLE
            || retryDeadline.isExpired()
            || !logClient.isParticipating()) {
          throw e;
        }
        Deadline.after(LogClient.RETRY_INTERVAL).sleepUntilExpired();
      }
    }
  }

  /** Runs a write that consumes a stream, once and on the calling thread. */
  public <T> T routeOnce(Supplier<T> localWrite, Function<Repository, T> remoteWrite) {
    String leaderId = awaitLeader(Deadline.after(LogClient.LEADER_TIMEOUT));
    return leaderId.equals(nodeId) ? localWrite.get() : remoteWrite.apply(peers.apply(leaderId));
  }

  private String awaitLeader(Deadline deadline) {
    while (!logClient.isLeader()) {
      Optional<String> leaderId = logClient.getLeaderId().filter(id -> !id.equals(nodeId));
      if (leaderId.isPresent()) {
        return leaderId.get();
      }
      if (deadline.isExpired() || !logClient.isParticipating()) {
        throw PitonException.unavailable("store=" + nodeId + " knows no leader");
      }
      Deadline.after(LogClient.RETRY_INTERVAL).sleepUntilExpired();
    }
    return nodeId;
  }

  private <T> T forwardWrite(
      String leaderId, Function<Repository, T> remoteWrite, Deadline deadline) {
    FutureTask<T> call = new FutureTask<>(() -> remoteWrite.apply(peers.apply(leaderId)));
    Thread.startVirtualThread(call);
    try {
      if (!logClient.awaitUnderLeader(call, Optional.of(leaderId), deadline)) {
        throw PitonException.unavailable("leader=" + leaderId + " did not respond");
      }
    } finally {
      call.cancel(true);
    }
    if (call.state() == Future.State.SUCCESS) {
      return call.resultNow();
    }
    throw call.exceptionNow() instanceof PitonException error
        ? error
        : new IllegalStateException(
            "forwarding to leader=" + leaderId + " failed", call.exceptionNow());
  }
}
