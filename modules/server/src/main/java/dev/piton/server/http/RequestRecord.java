package dev.piton.server.http;

import dev.piton.api.RequestWaits;
import org.jspecify.annotations.Nullable;

/**
 * A finished request, for metrics and the log.
 *
 * @param route null if the request was rejected before it was routed
 * @param subject null if the request was not authenticated
 * @param status the HTTP status, or {@link #ABORTED}
 * @param outcome what a write did
 * @param read null if the request did not reach its endpoint
 * @param failure why the request was rejected or aborted
 */
public record RequestRecord(
    @Nullable Route route,
    String target,
    @Nullable String subject,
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
}
