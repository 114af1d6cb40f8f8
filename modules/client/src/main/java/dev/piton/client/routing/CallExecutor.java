package dev.piton.client.routing;

import dev.piton.api.RequestContext;
import dev.piton.api.RequestWaits;
import dev.piton.client.protocol.ErrorBody;
import dev.piton.client.protocol.Rpc;
import dev.piton.client.routing.RoutingPolicy.Retry;
import dev.piton.client.transport.Attempt;
import dev.piton.client.transport.Call;
import dev.piton.client.transport.Endpoint;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Does the I/O of one call on the calling thread, as its {@link AttemptPlanner} directs. */
public final class CallExecutor {
  /** The idle time within a response after which another node is asked. */
  public static final Duration STALL_TIMEOUT = Duration.ofSeconds(1);

  private static final long CANCELLATION_CHECK_NANOS = Duration.ofMillis(25).toNanos();
  private static final int FIRST_READ_BYTES = 16 << 10;

  /** A body, and the blame or the history that is decoded from it. */
  private static final int DECODED_SIZE_FACTOR = 5;

  private static final Set<String> DRAFT_WRITE_TARGETS =
      Set.of(
          Rpc.CREATE_DRAFT.path(),
          Rpc.CREATE_DRAFT_BUNDLE.path(),
          Rpc.UPDATE_DRAFTS.path(),
          "/v1/rebase",
          "/v1/revert",
          "/v1/cherry-pick");

  /** Consumes a successful response. An IOException counts as a failed attempt. */
  private interface ResponseReader<T> {
    T readResponse(Attempt attempt) throws IOException;
  }

  private final Router router;
  private final Call call;
  private final AttemptPlanner<Endpoint> planner;
  private final @Nullable BooleanSupplier isCancelled;
  private final BlockingQueue<Attempt> completions = new LinkedBlockingQueue<>();
  private final List<Attempt> pending = new ArrayList<>();

  public CallExecutor(Router router, Call call) {
    this(router, call, router.getOptions().policy().retry, null, null);
  }

  /** Sends {@code call} only to {@code endpoint}, and fails early once {@code isCancelled}. */
  CallExecutor(Router router, Call call, Endpoint endpoint, @Nullable BooleanSupplier isCancelled) {
    this(router, call, Retry.NONE, endpoint, isCancelled);
  }

  private CallExecutor(
      Router router,
      Call call,
      Retry retry,
      @Nullable Endpoint onlyEndpoint,
      @Nullable BooleanSupplier isCancelled) {
    this.router = router;
    this.call = call;
    this.isCancelled = isCancelled;
    this.planner =
        new AttemptPlanner<>(router.getContext(), call, retry, onlyEndpoint, computeTimeout());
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

  public byte[] readResponse() {
    return runAttempts(this::readBody);
  }

  Attempt openResponse() {
    return runAttempts(attempt -> attempt);
  }

  /** After a failure: returns whether a node may have received the call and not rejected it. */
  public boolean hasAttemptWithoutResponse() {
    return planner.hasAttemptWithoutResponse();
  }

  private <T> T runAttempts(ResponseReader<T> reader) {
    try {
      T response = null;
      while (response == null) {
        planner.checkProgress();
        Endpoint endpoint = planner.pollAttempt();
        if (endpoint != null) {
          startAttempt(endpoint);
        }
        router.sendDueProbes();
        Attempt attempt = awaitCompletion();
        response = attempt == null ? null : completeAttempt(attempt, reader);
      }
      return response;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw PitonException.unavailable("interrupted while waiting for " + router, e);
    } catch (PitonException e) {
      // These two mean that nothing happened, but depend on the node that responded.
      boolean isNodeSpecific =
          e.getCode() == ErrorCode.OVERLOADED || e.getCode() == ErrorCode.UNAUTHENTICATED;
      throw isNodeSpecific
              && DRAFT_WRITE_TARGETS.contains(call.target())
              && planner.hasUnsettledAttempt()
          ? PitonException.unavailable("another attempt may have succeeded: " + e.getMessage(), e)
          : e;
    } finally {
      planner.endCall();
      pending.forEach(Attempt::close);
    }
  }

  private void startAttempt(Endpoint endpoint) throws InterruptedException {
    Attempt attempt = Attempt.start(endpoint, call, planner.getRemainingTime(), completions);
    pending.add(attempt);
    if (call.bodyStream() != null) {
      planner.recordUploadEnd(computeTimeout(), attempt.getStreamedBytes());
    }
  }

  private @Nullable Attempt awaitCompletion() throws InterruptedException {
    long waitNanos = planner.getWaitNanos();
    if (isCancelled != null) {
      if (isCancelled.getAsBoolean()) {
        throw PitonException.unavailable(call + " was cancelled");
      }
      waitNanos = Math.min(waitNanos, CANCELLATION_CHECK_NANOS);
    }
    try (RequestWaits.Timer _ = RequestWaits.startTimer(RequestWaits.Cause.UPSTREAM)) {
      return completions.poll(waitNanos, TimeUnit.NANOSECONDS);
    }
  }

  /** Returns the response, or null if the attempt failed. Throws a rejection that ends the call. */
  private <T> @Nullable T completeAttempt(Attempt attempt, ResponseReader<T> reader) {
    pending.remove(attempt);
    Endpoint endpoint = attempt.getEndpoint();
    try {
      int status = attempt.getStatus();
      if (status / 100 != 2) {
        PitonException rejection =
            ErrorBody.parseRejection(readBody(attempt), call.target().equals(Rpc.LAND.path()));
        if (rejection == null) {
          throw new IOException("unexpected response with status=" + status);
        }
        planner.recordRejection(endpoint, rejection);
        return null;
      }
      planner.recordHeaders(endpoint);
      T response = reader.readResponse(attempt);
      planner.recordSuccess(endpoint);
      if (!pending.isEmpty()) {
        router.sendDueProbes();
      }
      return response;
    } catch (IOException e) {
      attempt.close();
      planner.recordFailure(endpoint, e, attempt.hasBegun());
      return null;
    }
  }

  private byte[] readBody(Attempt attempt) throws IOException {
    try (attempt) {
      // No hedge starts while this thread reads, so a node that stalls after its headers is
      // abandoned if another can respond.
      Duration remaining = planner.getRemainingTime();
      boolean canFailOver = call.kind().isHedged && planner.hasAlternativeTo(attempt.getEndpoint());
      attempt.setReadTimeout(
          canFailOver && remaining.compareTo(STALL_TIMEOUT) > 0 ? STALL_TIMEOUT : remaining);
      return call.kind() == Call.Kind.QUERY ? readChargedBody(attempt) : attempt.readAllBytes();
    }
  }

  /** The size of a blame or a history is not known before it arrives. */
  private static byte[] readChargedBody(Attempt attempt) throws IOException {
    byte[] body = attempt.readNBytes(FIRST_READ_BYTES);
    for (int length = FIRST_READ_BYTES; body.length == length; length *= 2) {
      // Charges the body, and its copy of twice the length.
      RequestContext.getCurrent().holdMemory(3L * length);
      body = Arrays.copyOf(body, 2 * length);
      int readBytes = attempt.readNBytes(body, length, length);
      body = readBytes == length ? body : Arrays.copyOf(body, length + readBytes);
    }
    // Charged here, since a decoder reports any failure as corrupt data.
    RequestContext.getCurrent().holdMemory((long) DECODED_SIZE_FACTOR * body.length);
    return body;
  }
}
