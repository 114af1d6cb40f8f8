package dev.piton.consensus.quorum;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A follower's read index in one round trip. Raft's own takes two: the follower asks the leader,
 * which then asks a quorum. Here the follower asks all of them at once, and a {@link ReadRound}
 * decides. No clock is involved. Thread-safe.
 *
 * <p>Every round needs the leader's report, and a TCP connection stalls for up to a round trip
 * after a lost packet or while BBR measures its round trip. Overlapping rounds therefore alternate
 * between two connections to the leader, and a confirmed round also completes the earlier ones.
 */
public final class OverlappedReads {
  /** The peers, as a round sees them. */
  public interface ReportSource {
    /** Fails at once for a peer that is not known to accept the request. */
    CompletableFuture<VoterReport> requestReport(String peerId);

    CompletableFuture<VoterReport> requestReportOnAlternateConnection(String peerId);

    boolean isCurrentProcess(String nodeId, long processId);
  }

  private final String nodeId;
  private final ReportSource client;
  private final Executor sender;
  private final Supplier<Optional<String>> leaderSource;
  private final Supplier<Set<String>> voterSource;
  private final Supplier<VoterReport> localReportSource;

  /** The round whose requests have not been sent. A read may join no other. */
  private @Nullable CompletableFuture<Optional<CommitPoint>> waiting;

  /** The incomplete rounds whose requests have been sent, by number. */
  private final NavigableMap<Long, CompletableFuture<Optional<CommitPoint>>> started =
      new ConcurrentSkipListMap<>();

  private long roundCount;

  /**
   * @param localReportSource is called only while the local gate is open
   */
  public OverlappedReads(
      String nodeId,
      ReportSource client,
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
    long number;
    synchronized (this) {
      waiting = null;
      number = roundCount++;
    }
    boolean usesAlternateConnection = number % 2 == 1 && !started.isEmpty();
    started.put(number, result);
    var _ = result.thenAccept(point -> endRound(number, point));
    String leaderId = leaderSource.get().orElse(nodeId);
    if (leaderId.equals(nodeId)) {
      result.complete(Optional.empty());
      return;
    }
    CompletableFuture<VoterReport> leaderReport =
        usesAlternateConnection
            ? client.requestReportOnAlternateConnection(leaderId)
            : client.requestReport(leaderId);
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

  /** The requests of round {@code number} were sent after every read of an earlier one began. */
  private void endRound(long number, Optional<CommitPoint> point) {
    started.remove(number);
    if (point.isPresent()) {
      started.headMap(number).values().forEach(earlier -> earlier.complete(point));
    }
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
