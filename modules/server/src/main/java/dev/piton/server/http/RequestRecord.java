package dev.piton.server.http;

import dev.piton.api.Caller;
import dev.piton.api.RequestWaits;
import dev.piton.client.protocol.ErrorBody;
import dev.piton.model.ErrorCode;
import java.net.SocketAddress;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/**
 * A finished request, for metrics and the log.
 *
 * @param route null if the request was rejected before it was routed
 * @param client the address of the connection's other end
 * @param caller null unless the request had a credential with a valid signature
 * @param status the HTTP status, or {@link #ABORTED}
 * @param outcome what a write did
 * @param read null if the request did not reach its endpoint
 * @param failure why the request was rejected or aborted
 */
public record RequestRecord(
    @Nullable Route route,
    String target,
    String requestId,
    @Nullable SocketAddress client,
    @Nullable Caller caller,
    int status,
    long durationNanos,
    RequestWaits waits,
    long sentBytes,
    @Nullable String outcome,
    @Nullable ReadRecord read,
    @Nullable Throwable failure) {
  /** Stands for a response that was not completed, as in nginx. */
  public static final int ABORTED = 499;

  /** Stands for a job's command that failed for a cause on the job's side, such as a full disk. */
  public static final int COMMAND_FAILED = 422;

  /** Stands for a response that is still being sent. */
  public static final int RUNNING = 102;

  public @Nullable String subject() {
    return caller == null ? null : caller.subject();
  }

  /** The URL of a request that was not understood may hold a misplaced token, so no log has it. */
  public boolean isUnderstood() {
    // A request that is rejected before its endpoint has not had its parameters checked.
    return !isMalformed() && (read != null || status < HttpStatus.BAD_REQUEST_400);
  }

  private boolean isMalformed() {
    return route == null || status == ErrorBody.getStatus(ErrorCode.INVALID_REQUEST);
  }

  /** Returns whether the sender has no valid token. {@code caller} may still name a revoked one. */
  public boolean isAnonymous() {
    return caller == null
        || caller.equals(Caller.ANONYMOUS)
        || (route == null && status == ErrorBody.getStatus(ErrorCode.UNAUTHENTICATED));
  }

  /** Returns the failure's message, unless it may quote such a URL. */
  public @Nullable String findQuotableError() {
    return failure != null
            && (!isMalformed()
                || caller == null
                || status == ErrorBody.getStatus(ErrorCode.UNAUTHENTICATED))
        ? failure.getMessage()
        : null;
  }
}
