package dev.piton.consensus.quorum;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A follower's read index in one round trip. Raft's own takes two: the follower asks the leader,
 * which then asks a quorum. Here the follower asks all of them at once, and a {@link ReadRound}
 * decides. No clock is involved. Thread-safe.
 */
public final class OverlappedReads {
  private final String nodeId;
  private final ReportClient client;
  private final Executor sender;
  private final Supplier<Optional<String>> leaderSource;
  private final Supplier<Set<String>> voterSource;
  private final Supplier<VoterReport> localReportSource;

  /** The round whose requests have not been sent. A read may join no other. */
  private @Nullable CompletableFuture<Optional<CommitPoint>> waiting;

  /**
   * @param localReportSource is called only while the local gate is open
   */
  public OverlappedReads(
      String nodeId,
      ReportClient client,
      Executor sender,
      Supplier<Optional<String>> leaderSource,
      Supplier<Set<String>> voterSource,
      Supplier<VoterReport> localReportSource) {
    this.nodeId = nodeId;
    this.client = client;
    this.sender = sender;
    this.leaderSource = leaderSource;
    this.voterSource = voterSource;
    this.localReportSource = localReportSource;
  }

  /**
   * Completes with a commit point that covers every entry committed before the call, or empty if
   * the round cannot confirm one. The local gate must be open.
   */
  public synchronized CompletableFuture<Optional<CommitPoint>> confirmCommitPoint() {
    if (waiting == null) {
      CompletableFuture<Optional<CommitPoint>> result = new CompletableFuture<>();
      sender.execute(() -> runRound(result));
      waiting = result;
    }
    return waiting;
  }

  private void runRound(CompletableFuture<Optional<CommitPoint>> result) {
    synchronized (this) {
      waiting = null;
    }
    String leaderId = leaderSource.get().orElse(nodeId);
    if (leaderId.equals(nodeId)) {
      result.complete(Optional.empty());
      return;
    }
    CompletableFuture<VoterReport> leaderReport = client.requestReport(leaderId);
    var _ =
        leaderReport.whenComplete((report, error) -> {
          if (error != null || !isServedBy(report.commitPoint())) {
            result.complete(Optional.empty());
          }
        });
    if (result.isDone()) {
      return;
    }
    var round = new ReadRound(leaderId, client::isCurrentProcess);
    var _ = round.addReport(nodeId, localReportSource.get());
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    calls.add(leaderReport.thenAccept(report -> countReport(round, leaderId, report, result)));
    for (String peerId : voterSource.get()) {
      if (!peerId.equals(nodeId) && !peerId.equals(leaderId)) {
        calls.add(
            client
                .requestReport(peerId)
                .thenAccept(report -> countReport(round, peerId, report, result)));
      }
    }
    var _ =
        CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, _) -> result.complete(Optional.empty()));
  }

  /** A removed store receives no more entries, so it could wait for the index in vain. */
  private boolean isServedBy(@Nullable CommitPoint point) {
    return point != null && point.membership().voterIds().contains(nodeId);
  }

  private void countReport(
      ReadRound round,
      String peerId,
      VoterReport report,
      CompletableFuture<Optional<CommitPoint>> result) {
    CommitPoint point;
    synchronized (round) {
      point = result.isDone() ? null : round.addReport(peerId, report);
    }
    if (point != null && isServedBy(point)) {
      result.complete(Optional.of(point));
    }
  }
}
