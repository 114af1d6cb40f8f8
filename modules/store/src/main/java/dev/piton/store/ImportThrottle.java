package dev.piton.store;

import dev.piton.api.Deadline;
import dev.piton.api.Repository;
import dev.piton.api.ServiceCall;
import dev.piton.api.ServiceMethod;
import dev.piton.api.ServiceRegistry;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.consensus.Voter;
import dev.piton.io.BlockingCalls;
import dev.piton.model.Codec;
import dev.piton.model.PitonException;
import dev.piton.store.replication.LogClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Makes an import wait for the sealing of every store whose disk is low. An import writes faster
 * than a store seals, and a full disk leaves no space to seal in. Other writes are only slowed, by
 * a {@link WriteThrottle} at the rate that this class collects. Thread-safe.
 */
final class ImportThrottle {
  /** Returns the last sequence after which the store has space for another batch. */
  private static final ServiceMethod<Boolean, Long> READ_LIMIT =
      new ServiceMethod<>(
          "packs.read-import-limit", ServiceCall.Kind.LONG_POLL, Codec.NONE, Codec.VARINT);

  /** Returns the bytes per second that the store can take. A store of 0.7.0 lacks the method. */
  private static final ServiceMethod<Boolean, Long> READ_RATE =
      new ServiceMethod<>(
          "packs.read-write-rate", ServiceCall.Kind.LONG_POLL, Codec.NONE, Codec.VARINT);

  /** A store that takes longer is ignored, like one that is down. */
  private static final Duration PEER_TIMEOUT = Duration.ofMillis(500);

  /** While no disk is low, at most one request in this time asks the stores. */
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final String nodeId;
  private final ReplicatedLog log;
  private final LogClient logClient;
  private final Function<String, Repository> peers;
  private final LongSupplier ownLimit;
  private final LongSupplier ownRate;
  private final Runnable commitEntry;
  private volatile Deadline nextCheck = Deadline.after(Duration.ZERO);

  ImportThrottle(
      String nodeId,
      ReplicatedLog log,
      LogClient logClient,
      Function<String, Repository> peers,
      LongSupplier ownLimit,
      LongSupplier ownRate,
      Runnable commitEntry) {
    this.commitEntry = commitEntry;
    this.nodeId = nodeId;
    this.log = log;
    this.logClient = logClient;
    this.peers = peers;
    this.ownLimit = ownLimit;
    this.ownRate = ownRate;
  }

  void addHandlers(ServiceRegistry registry) {
    registry.addHandler(READ_LIMIT, (_, _) -> ownLimit.getAsLong());
    registry.addHandler(READ_RATE, (_, _) -> ownRate.getAsLong());
  }

  /** On the leader, throws OVERLOADED if a store is still sealing after {@link #WAIT_TIMEOUT}. */
  void awaitSpace() {
    if (!logClient.isLeader() || !nextCheck.isExpired()) {
      return;
    }
    Deadline deadline = Deadline.after(WAIT_TIMEOUT);
    long limit = readLowestLimit();
    for (; limit < logClient.getTip().sequence(); limit = readLowestLimit()) {
      if (deadline.isExpired()) {
        throw PitonException.overloaded(
            "a store's disk is low, and it has not finished sealing after sequence="
                + limit
                + "; see the stores' logs");
      }
      commitEntry.run(); // Only a snapshot frees space, and it needs a new log index.
      Deadline.after(POLL_INTERVAL).sleepUntilExpired();
    }
    if (limit == Long.MAX_VALUE) {
      nextCheck = Deadline.after(CHECK_INTERVAL);
    }
  }

  /** Returns the bytes per second that every responding store can take. */
  long readLowestRate() {
    return readMinimum(READ_RATE, ownRate);
  }

  private long readLowestLimit() {
    return readMinimum(READ_LIMIT, ownLimit);
  }

  private long readMinimum(ServiceMethod<Boolean, Long> method, LongSupplier ownValue) {
    List<CompletableFuture<Long>> calls =
        log.getStatus().voters().stream()
            .map(Voter::nodeId)
            .filter(id -> !id.equals(nodeId))
            .map(id ->
                BlockingCalls.startCall(() -> method.call(peers.apply(id), true))
                    .exceptionally(_ -> Long.MAX_VALUE))
            .toList();
    Deadline deadline = Deadline.after(PEER_TIMEOUT);
    return calls.stream()
        .filter(deadline::awaitCompletion)
        .mapToLong(CompletableFuture::join)
        .reduce(ownValue.getAsLong(), Math::min);
  }
}
