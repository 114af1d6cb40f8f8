package dev.piton.client.routing;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.LandRejections;
import dev.piton.client.routing.RoutingPolicy.Retry;
import dev.piton.client.transport.Call;
import dev.piton.model.ErrorCode;
import dev.piton.model.ErrorReason;
import dev.piton.model.PitonException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides where and when one call is sent: failover, hedging and retries, until a node responds or
 * the timeout passes. It does no I/O. A node has at most one pending attempt. Not thread-safe.
 *
 * @param <E> identifies a node
 */
final class AttemptPlanner<E> {
  /** What the calls of one client share. {@code random} must be thread-safe. */
  record Context<E>(
      EndpointSelector<E> selector,
      HedgeBudget budget,
      LongSupplier clock,
      RandomGenerator random) {}

  private static final long NEVER = Long.MAX_VALUE;
  private static final long MIN_BACKOFF_NANOS = Duration.ofMillis(20).toNanos();
  private static final long MAX_BACKOFF_NANOS = Duration.ofMillis(320).toNanos();
  private static final long SETTLE_NANOS = Duration.ofSeconds(3).toNanos();

  /**
   * A short call is hedged before its delay is over if a probe of its node is overdue by this much.
   * A read of main from another region would otherwise wait for longer than the round trip between
   * regions.
   */
  private static final long OVERDUE_PROBE_NANOS = Duration.ofMillis(30).toNanos();

  private static final long OVERDUE_PROBE_CHECK_NANOS = Duration.ofMillis(40).toNanos();

  /** A call that is too costly to hedge checks this often whether its node is down. */
  private static final long FAILOVER_CHECK_NANOS = Duration.ofMillis(250).toNanos();

  /** Four hops, and the leader's window of entries, hold 4 MiB each. */
  private static final long MAX_BUFFERED_BYTES = 20 << 20;

  /** A share of 10 Mbit/s, when several stores of a region receive the same entries. */
  private static final long MIN_DRAIN_BYTES_PER_SECOND = 256 << 10;

  private final Context<E> context;
  private final EndpointSelector<E> selector;
  private final Call call;
  private final Retry retry;
  private final @Nullable E onlyEndpoint;

  /** The start time of each pending attempt, in the order of their starts. */
  private final Map<E, Long> pending = new LinkedHashMap<>();

  private final List<E> attempted = new ArrayList<>();
  private final List<E> failedEndpoints = new ArrayList<>();
  private List<E> ranked = List.of();
  private long originNanos;
  private long timeoutNanos;
  private long nextAttemptNanos;
  private long hedgeNanos;
  private long idleCheckNanos;
  private Duration drainTime = Duration.ZERO;
  private boolean hasAttemptWithoutResponse;
  private boolean hasUnavailableResponse;
  private @Nullable PitonException lastError;
  private @Nullable PitonException finalRejection;

  /** If {@code onlyEndpoint} is not null, the call goes to no other node. */
  AttemptPlanner(
      Context<E> context, Call call, Retry retry, @Nullable E onlyEndpoint, Duration timeout) {
    this.context = context;
    this.selector = context.selector();
    this.call = call;
    this.retry = retry;
    this.onlyEndpoint = onlyEndpoint;
    idleCheckNanos = call.kind() == Call.Kind.BULK ? EndpointSelector.LONG_CALL_WAIT_NANOS : NEVER;
    restartTimeout(timeout);
    context.budget().recordCall();
  }

  /**
   * The timeout counts from the end of an upload. The later hops may still hold its last bytes, and
   * get the time to pass them over a thin link while the node responds to probes.
   */
  void recordUploadEnd(Duration timeout, long sizeBytes) {
    drainTime =
        Duration.ofSeconds(Math.min(sizeBytes, MAX_BUFFERED_BYTES) / MIN_DRAIN_BYTES_PER_SECOND);
    restartTimeout(timeout.plus(drainTime));
  }

  private void restartTimeout(Duration timeout) {
    originNanos = context.clock().getAsLong();
    timeoutNanos = timeout.toNanos();
  }

  /** Returns the node to which the caller must send an attempt now, or null. */
  @Nullable E pollAttempt() {
    if (getElapsedNanos() < nextAttemptNanos) {
      return null;
    }
    ranked = onlyEndpoint == null ? selector.rankEndpoints(call.kind()) : List.of(onlyEndpoint);
    E endpoint = attempted.isEmpty() ? ranked.getFirst() : chooseNextEndpoint();
    if (endpoint != null) {
      attempted.add(endpoint);
      pending.put(endpoint, context.clock().getAsLong());
      selector.countAttempt(endpoint, call.kind(), 1);
    }
    boolean mayHedge =
        call.bodyStream() == null
            && pending.size() < ranked.size()
            && (endpoint == null || hasUntriedEndpoint() || retry == Retry.UNAVAILABLE);
    if (endpoint != null || getElapsedNanos() >= hedgeNanos) {
      hedgeNanos = getElapsedNanos() + getHedgeDelayNanos();
    }
    nextAttemptNanos = mayHedge ? hedgeNanos : NEVER;
    if (mayHedge && call.kind().isHedged && getElapsedNanos() < HedgeBudget.MIN_DELAY_NANOS) {
      nextAttemptNanos = Math.min(hedgeNanos, getElapsedNanos() + OVERDUE_PROBE_CHECK_NANOS);
    }
    return endpoint;
  }

  /** Leaving nodes that are down is a failover. It needs no budget, and applies to long calls. */
  private @Nullable E chooseNextEndpoint() {
    List<E> candidates =
        ranked.stream()
            .filter(endpoint -> !pending.containsKey(endpoint))
            .sorted(Comparator.comparingInt(endpoint -> Collections.frequency(attempted, endpoint)))
            .toList();
    long minDelayNanos = EndpointSelector.getFailoverDelayNanos(call.kind());
    for (E next : candidates) {
      if (pending.keySet().stream()
          .allMatch(current -> selector.shouldFailOver(current, next, minDelayNanos))) {
        return next;
      }
    }
    boolean isOverdue =
        getElapsedNanos() >= hedgeNanos
            || pending.keySet().stream()
                .allMatch(current -> selector.getProbeDelayNanos(current) > OVERDUE_PROBE_NANOS);
    E hedgeTarget = candidates.stream().filter(this::isIndependent).findFirst().orElse(null);
    boolean isHedged =
        isOverdue && hedgeTarget != null && call.kind().isHedged && tryAcquireExtraAttempt();
    return isHedged ? hedgeTarget : null;
  }

  /**
   * Returns false if {@code next} would only forward the call to a leader that already has it. Such
   * hedges multiply the load of a leader that is slow because of its load.
   */
  private boolean isIndependent(E next) {
    return !call.kind().mayWrite()
        || isResponsiveLeader(next)
        || pending.keySet().stream().noneMatch(this::isResponsiveLeader);
  }

  private boolean isResponsiveLeader(E endpoint) {
    return selector.isResponsiveLeader(endpoint, OVERDUE_PROBE_NANOS);
  }

  private long getHedgeDelayNanos() {
    return call.kind().isHedged
        ? context.budget().getDelayNanos(call.kind()) * pending.size()
        : FAILOVER_CHECK_NANOS;
  }

  /** Returns how long the caller may wait for a response before it calls {@link #pollAttempt}. */
  long getWaitNanos() {
    return Math.min(timeoutNanos, Math.min(nextAttemptNanos, idleCheckNanos)) - getElapsedNanos();
  }

  /** Records the headers of a successful response. Its body may still fail. */
  void recordHeaders(E endpoint) {
    long latencyNanos = context.clock().getAsLong() - requireNonNull(pending.get(endpoint));
    context.budget().recordLatency(call.kind(), latencyNanos);
    selector.recordResponse(endpoint);
  }

  /**
   * Records a failure for each node that rejected the call or was called before {@code winner}. The
   * success shows that their shared upstream works, so the fault is their own.
   */
  void recordSuccess(E winner) {
    pending.keySet().stream()
        .takeWhile(other -> !other.equals(winner))
        .forEach(failedEndpoints::add);
    for (E endpoint : failedEndpoints) {
      if (!endpoint.equals(winner)) {
        selector.recordFailure(endpoint);
      }
    }
    endAttempt(winner);
  }

  /** {@code hasBegun} is whether the node may have received the request. */
  void recordFailure(E endpoint, IOException failure, boolean hasBegun) {
    endAttempt(endpoint);
    hasAttemptWithoutResponse |= hasBegun;
    selector.recordFailure(endpoint);
    // A node's own rejection says more than a later failure to reach another node.
    if (failedEndpoints.isEmpty()) {
      String reason = requireNonNullElse(failure.getMessage(), failure.toString());
      lastError =
          PitonException.unavailable("no response from " + endpoint + ": " + reason, failure);
    }
    // The one spare attempt covers a pooled connection that the node had already closed.
    scheduleAttempt(hasBegun, retry != Retry.NONE || attempted.size() <= ranked.size());
  }

  /** Throws {@code rejection} if it ends the call. */
  void recordRejection(E endpoint, PitonException rejection) {
    endAttempt(endpoint);
    selector.recordResponse(endpoint);
    hasUnavailableResponse |= rejection.getCode() == ErrorCode.UNAVAILABLE;
    if (rejection.getReason() == ErrorReason.SHUTTING_DOWN) {
      // The node is about to refuse connections, so this is a failover and needs no budget.
      selector.recordFailure(endpoint);
      lastError = requireNonNullElse(lastError, rejection);
      scheduleAttempt(true, retry != Retry.NONE || hasUntriedEndpoint());
      return;
    }
    if (call.bodyStream() != null && rejection.getCode().isTransient()) {
      // The caller's next upload goes to another node.
      selector.recordFailure(endpoint);
    }
    // Each node verifies a token with its own clock and key set, so one other node is asked.
    boolean isTokenRechecked =
        rejection.getCode() == ErrorCode.UNAUTHENTICATED
            && failedEndpoints.isEmpty()
            && hasAlternativeTo(endpoint);
    if (finalRejection == null && !rejection.getCode().isTransient() && !isTokenRechecked) {
      boolean isFinal =
          switch (call.kind()) {
            case LAND -> LandRejections.isFinal(rejection, !pending.isEmpty());
            case DRAFT_WRITE -> pending.isEmpty();
            default -> true;
          };
      if (isFinal) {
        throw rejection;
      }
      // An abandoned hedge would make the outcome unknown, so its response is awaited.
      finalRejection = rejection;
      timeoutNanos = Math.min(timeoutNanos, getElapsedNanos() + SETTLE_NANOS);
    }
    lastError = rejection;
    failedEndpoints.add(endpoint);
    if (retry == Retry.UNAVAILABLE && rejection.getCode() == ErrorCode.UNAVAILABLE) {
      scheduleAttempt(true, true);
      return;
    }
    boolean isFirstRejection = finalRejection == null && failedEndpoints.size() == 1;
    scheduleAttempt(
        true,
        isFirstRejection && hasUntriedEndpoint() && (isTokenRechecked || tryAcquireExtraAttempt()));
  }

  private void scheduleAttempt(boolean hasBegun, boolean isPermitted) {
    // The extra timeout is for an attempt's work. After the ordinary one, only a failover remains.
    boolean isLate =
        call.extraTimeout().isPositive()
            && getElapsedNanos() >= timeoutNanos - call.extraTimeout().toNanos()
            && !hasUntriedEndpoint();
    if (!isPermitted
        || isLate
        || finalRejection != null
        || (call.bodyStream() != null && hasBegun)) {
      nextAttemptNanos = NEVER;
      return;
    }
    int retryCount = attempted.size() - ranked.size();
    long backoffNanos =
        retryCount <= 0
            ? 0
            : Math.min(MAX_BACKOFF_NANOS, MIN_BACKOFF_NANOS << Math.min(retryCount - 1, 8));
    nextAttemptNanos =
        getElapsedNanos() + context.random().nextLong(backoffNanos / 2, backoffNanos + 1);
    hedgeNanos = nextAttemptNanos;
  }

  /** Throws the call's error if it has timed out, or if no attempt is pending or planned. */
  void checkProgress() {
    checkIdleNodes();
    boolean isExhausted = pending.isEmpty() && nextAttemptNanos == NEVER;
    if (!isExhausted && getElapsedNanos() < timeoutNanos) {
      return;
    }
    pending.keySet().forEach(selector::recordFailure);
    PitonException error = finalRejection != null ? finalRejection : lastError;
    if (error != null) {
      throw error;
    }
    List<E> endpoints =
        attempted.isEmpty()
            ? selector.rankEndpoints(call.kind())
            : attempted.stream().distinct().toList();
    throw PitonException.unavailable(
        "no response from " + endpoints + " within " + timeoutNanos / 1_000_000 + " ms");
  }

  /**
   * Only probes tell a paused node from one that works on a long call. The call keeps its extra
   * timeout while one of its nodes responds to them.
   */
  private void checkIdleNodes() {
    if (getElapsedNanos() < idleCheckNanos) {
      return;
    }
    idleCheckNanos = getElapsedNanos() + FAILOVER_CHECK_NANOS;
    long idleTimeoutNanos = timeoutNanos - call.extraTimeout().plus(drainTime).toNanos();
    boolean isTimedOut = !pending.isEmpty() && (!call.hasLargeBody() || drainTime.isPositive());
    for (Map.Entry<E, Long> attempt : pending.entrySet()) {
      isTimedOut &=
          selector.checkIdleTimeout(attempt.getKey(), idleTimeoutNanos)
              && context.clock().getAsLong() - attempt.getValue() >= idleTimeoutNanos;
    }
    if (isTimedOut) {
      timeoutNanos = getElapsedNanos();
    }
  }

  /** Ends the call, whatever its outcome. The caller aborts the pending attempts. */
  void endCall() {
    hasAttemptWithoutResponse |= !pending.isEmpty();
    List.copyOf(pending.keySet()).forEach(this::endAttempt);
  }

  private void endAttempt(E endpoint) {
    pending.remove(endpoint);
    selector.countAttempt(endpoint, call.kind(), -1);
  }

  /**
   * After {@link #endCall}: returns whether a node may have received the call and not rejected it.
   */
  boolean hasAttemptWithoutResponse() {
    return hasAttemptWithoutResponse;
  }

  /** Returns whether an attempt may take effect. Except for a land, a 503 does not deny that. */
  boolean hasUnsettledAttempt() {
    return hasAttemptWithoutResponse || hasUnavailableResponse || !pending.isEmpty();
  }

  /** Returns whether a node other than {@code endpoint} could still serve the call. */
  boolean hasAlternativeTo(E endpoint) {
    return hasUntriedEndpoint() || pending.size() > (pending.containsKey(endpoint) ? 1 : 0);
  }

  private boolean hasUntriedEndpoint() {
    return !attempted.containsAll(ranked);
  }

  private boolean tryAcquireExtraAttempt() {
    return context.budget().tryAcquireAttempt(context.clock().getAsLong());
  }

  Duration getRemainingTime() {
    return Duration.ofNanos(timeoutNanos - getElapsedNanos());
  }

  private long getElapsedNanos() {
    return context.clock().getAsLong() - originNanos;
  }
}
