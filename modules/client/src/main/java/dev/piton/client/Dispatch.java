package dev.piton.client;

import static java.util.Objects.requireNonNull;

import dev.piton.api.RequestContext;
import dev.piton.client.ClientOptions.RetryPolicy;
import dev.piton.client.wire.ErrorBody;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one call: failover, hedging and retries, until one node answers or the timeout
 * passes. Runs on the calling thread.
 */
final class Dispatch {
  private static final int FIRST_READ_BYTES = 16 << 10;

  /** A body, and the blame or the history that is decoded from it. */
  private static final int DECODED_SIZE_FACTOR = 5;

  /** The silence within an answer after which another node is asked. */
  static final Duration STALL_TIMEOUT = Duration.ofSeconds(1);

  private static final long NEVER = Long.MAX_VALUE;
  private static final long MIN_BACKOFF_NANOS = Duration.ofMillis(20).toNanos();
  private static final long MAX_BACKOFF_NANOS = Duration.ofMillis(320).toNanos();
  private static final long FAILOVER_CHECK_NANOS = Duration.ofMillis(250).toNanos();
  private static final long SETTLE_NANOS = Duration.ofSeconds(3).toNanos();
  private static final int MAX_PENDING_COUNT = 6;

  /** Consumes a successful answer. An IOException counts as a failed attempt. */
  private interface AnswerReader<T> {
    T readAnswer(Attempt attempt) throws IOException;
  }

  private final Router router;
  private final Call call;
  private final RetryPolicy policy;

  private final List<Endpoint> endpoints;
  private final BlockingQueue<Attempt> completions = new LinkedBlockingQueue<>();
  private final List<Attempt> pending = new ArrayList<>();
  private final List<Endpoint> refusingEndpoints = new ArrayList<>();
  private Duration timeout;
  private long originNanos = System.nanoTime();
  private long nextAttemptNanos;
  private int attemptCount;
  private boolean hasUnansweredAttempt;
  private @Nullable PitonException lastError;
  private @Nullable PitonException finalRefusal;

  Dispatch(Router router, Call call) {
    this.router = router;
    this.call = call;
    this.policy = router.getOptions().retryPolicy();
    this.timeout = computeTimeout();
    this.endpoints = router.startCall(call.kind());
  }

  /** Within a node's request, a call ends no later than that request's deadline. */
  private Duration computeTimeout() {
    long timeoutNanos = router.getOptions().timeout().toNanos();
    if (RequestContext.CURRENT.isBound()) {
      timeoutNanos =
          Math.clamp(
              RequestContext.CURRENT.get().getDeadline().getRemainingNanos(), 0, timeoutNanos);
    }
    return call.extraTimeout().plusNanos(timeoutNanos);
  }

  byte[] readAnswer() {
    return runAttempts(this::readBody);
  }

  Attempt openAnswer() {
    return runAttempts(attempt -> attempt);
  }

  /**
   * After a failure: returns whether a node may have received the call without giving a definite
   * answer.
   */
  boolean hasUnansweredAttempt() {
    return hasUnansweredAttempt;
  }

  private <T> T runAttempts(AnswerReader<T> reader) {
    try {
      while (getElapsedNanos() < timeout.toNanos()) {
        if (getElapsedNanos() >= nextAttemptNanos) {
          startAttempt();
        }
        Attempt attempt =
            completions.poll(
                Math.min(timeout.toNanos(), nextAttemptNanos) - getElapsedNanos(),
                TimeUnit.NANOSECONDS);
        T answer = attempt == null ? null : completeAttempt(attempt, reader);
        if (answer != null) {
          return answer;
        }
        if (pending.isEmpty() && nextAttemptNanos == NEVER) {
          throw requireNonNull(getError());
        }
      }
      pending.forEach(attempt -> attempt.getEndpoint().markSuspect());
      PitonException error = getError();
      throw error != null
          ? error
          : PitonException.unavailable(
              "no answer from " + endpoints + " within " + timeout.toMillis() + " ms");
    } catch (InterruptedException e) {
      hasUnansweredAttempt = true;
      Thread.currentThread().interrupt();
      throw PitonException.unavailable("interrupted while waiting for " + endpoints, e);
    } finally {
      hasUnansweredAttempt |= !pending.isEmpty();
      pending.forEach(Attempt::close);
    }
  }

  private void startAttempt() throws InterruptedException {
    nextAttemptNanos = NEVER;
    Endpoint endpoint = endpoints.get(attemptCount % endpoints.size());
    if (!pending.isEmpty() && !tryAcquireHedge(endpoint)) {
      scheduleHedge();
      return;
    }
    attemptCount++;
    SocketPool sockets = endpoint.getSocketPool();
    pending.add(
        sockets != null && endpoints.size() == 1 && SocketAttempt.canSend(call)
            ? SocketAttempt.run(endpoint, sockets, call, getRemainingTime(), completions)
            : AsyncAttempt.start(endpoint, call, getRemainingTime(), completions));
    if (call.bodyStream() != null) {
      // The timeout counts from the end of an upload.
      timeout = computeTimeout();
      originNanos = System.nanoTime();
    }
    if (call.bodyStream() == null
        && endpoints.size() > 1
        && (hasUntriedEndpoint() || policy == RetryPolicy.UNAVAILABLE)) {
      scheduleHedge();
    }
  }

  /**
   * Leaving nodes that other calls have found silent or not ready is a failover. It needs no
   * budget, and applies to long calls too.
   */
  private boolean tryAcquireHedge(Endpoint next) {
    boolean isFailover =
        !next.isSuspect() && pending.stream().map(Attempt::getEndpoint).allMatch(this::hasFailed);
    return pending.size() < MAX_PENDING_COUNT
        && (isFailover || (call.kind().isHedged && router.tryAcquireExtraAttempt()));
  }

  private boolean hasFailed(Endpoint endpoint) {
    if (!endpoint.isSuspect() || endpoint.hasFailedProbe()) {
      return endpoint.isSuspect();
    }
    return call.kind().isHedged
        ? endpoint.getPool(call.kind().lane).getSilenceNanos() > Router.MIN_SILENCE_NANOS
        : endpoint.getSilenceNanos() > STALL_TIMEOUT.toNanos();
  }

  private void scheduleHedge() {
    nextAttemptNanos =
        getElapsedNanos()
            + (call.kind().isHedged
                ? router.getHedgeDelay(call.kind()).getNanos() * pending.size()
                : FAILOVER_CHECK_NANOS);
  }

  /**
   * Returns the answer, or null after scheduling what follows a failure. Throws a definite refusal.
   */
  private <T> @Nullable T completeAttempt(Attempt attempt, AnswerReader<T> reader) {
    pending.remove(attempt);
    try {
      int status = attempt.getStatus();
      if (status / 100 != 2) {
        PitonException refusal = ErrorBody.parseRefusal(readBody(attempt));
        if (refusal == null) {
          throw new IOException("unexpected answer with status=" + status);
        }
        handleRefusal(attempt, refusal);
        return null;
      }
      router.getHedgeDelay(call.kind()).recordLatency(System.nanoTime() - attempt.getStartNanos());
      T answer = reader.readAnswer(attempt);
      markSlowerEndpoints(attempt);
      return answer;
    } catch (IOException e) {
      attempt.close();
      hasUnansweredAttempt |= attempt.hasBegun();
      attempt.getEndpoint().markSuspect();
      // A node's own refusal says more than a later failure to reach another node.
      if (refusingEndpoints.isEmpty()) {
        lastError =
            PitonException.unavailable(
                "no answer from "
                    + attempt.getEndpoint()
                    + ": "
                    + Objects.requireNonNullElse(e.getMessage(), e.toString()),
                e);
      }
      // The one spare attempt covers a pooled connection that the node had already closed.
      scheduleAttempt(attempt, policy != RetryPolicy.NONE || attemptCount <= endpoints.size());
      return null;
    }
  }

  private void handleRefusal(Attempt attempt, PitonException refusal) {
    // Each node verifies a token with its own clock and key set, so one other node is asked.
    boolean isTokenRechecked =
        refusal.getCode() == ErrorCode.UNAUTHENTICATED
            && refusingEndpoints.isEmpty()
            && (hasUntriedEndpoint() || !pending.isEmpty());
    if (finalRefusal == null && !refusal.getCode().isTransient() && !isTokenRechecked) {
      if (call.kind() != Call.Kind.LAND || refusal.getCode() == ErrorCode.INVALID_REQUEST) {
        throw refusal;
      }
      // An abandoned hedge would make the outcome unknown, so its answer is awaited.
      finalRefusal = refusal;
      timeout = Duration.ofNanos(Math.min(timeout.toNanos(), getElapsedNanos() + SETTLE_NANOS));
    }
    lastError = refusal;
    refusingEndpoints.add(attempt.getEndpoint());
    boolean isRetried =
        policy == RetryPolicy.UNAVAILABLE && refusal.getCode() == ErrorCode.UNAVAILABLE;
    scheduleAttempt(
        attempt,
        isRetried
            || (finalRefusal == null
                && hasUntriedEndpoint()
                && refusingEndpoints.size() == 1
                && (isTokenRechecked || router.tryAcquireExtraAttempt())));
  }

  private void scheduleAttempt(Attempt failed, boolean isPermitted) {
    if (!isPermitted || finalRefusal != null || (call.bodyStream() != null && failed.hasBegun())) {
      nextAttemptNanos = NEVER;
      return;
    }
    int retryCount = attemptCount - endpoints.size();
    long backoffNanos =
        retryCount <= 0
            ? 0
            : Math.min(MAX_BACKOFF_NANOS, MIN_BACKOFF_NANOS << Math.min(retryCount - 1, 8));
    nextAttemptNanos =
        getElapsedNanos()
            + ThreadLocalRandom.current().nextLong(backoffNanos / 2, backoffNanos + 1);
  }

  /**
   * A node that was asked earlier than {@code winner} and did worse is at fault; the tier above it
   * is not.
   */
  private void markSlowerEndpoints(Attempt winner) {
    for (Attempt attempt : pending) {
      if (attempt.getStartNanos() - winner.getStartNanos() < 0) {
        refusingEndpoints.add(attempt.getEndpoint());
      }
    }
    for (Endpoint endpoint : refusingEndpoints) {
      if (!endpoint.equals(winner.getEndpoint())) {
        endpoint.markSuspect();
      }
    }
  }

  private byte[] readBody(Attempt attempt) throws IOException {
    try (attempt) {
      // No hedge starts while this thread reads, so a node that stalls after its headers is
      // abandoned if another can answer.
      Duration remaining = getRemainingTime();
      boolean canFailOver = call.kind().isHedged && (hasUntriedEndpoint() || !pending.isEmpty());
      attempt.setReadTimeout(
          canFailOver && remaining.compareTo(STALL_TIMEOUT) > 0 ? STALL_TIMEOUT : remaining);
      return call.kind() == Call.Kind.QUERY ? readChargedBody(attempt) : attempt.readAllBytes();
    }
  }

  /** The size of a blame or a history is not known before it arrives. */
  private static byte[] readChargedBody(Attempt attempt) throws IOException {
    byte[] body = attempt.readNBytes(FIRST_READ_BYTES);
    for (int length = FIRST_READ_BYTES; body.length == length; length *= 2) {
      // The body, and its copy of twice the length.
      RequestContext.getCurrent().holdMemory(3L * length);
      body = Arrays.copyOf(body, 2 * length);
      int readBytes = attempt.readNBytes(body, length, length);
      body = readBytes == length ? body : Arrays.copyOf(body, length + readBytes);
    }
    // Charged here, since a decoder reports any failure as corrupt data.
    RequestContext.getCurrent().holdMemory((long) DECODED_SIZE_FACTOR * body.length);
    return body;
  }

  private @Nullable PitonException getError() {
    return finalRefusal != null ? finalRefusal : lastError;
  }

  private boolean hasUntriedEndpoint() {
    return attemptCount < endpoints.size();
  }

  private Duration getRemainingTime() {
    return timeout.minusNanos(getElapsedNanos());
  }

  private long getElapsedNanos() {
    return System.nanoTime() - originNanos;
  }
}
