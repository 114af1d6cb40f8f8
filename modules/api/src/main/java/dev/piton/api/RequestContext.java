package dev.piton.api;

import java.time.Duration;
import java.util.concurrent.Future;

/**
 * What a node's admission control knows of the request on the calling thread. A {@link Repository}
 * takes its deadline from here, and reports its waits for the tier above, so that those waits do
 * not occupy what cached reads need. Used by the request's thread only.
 */
public interface RequestContext {
  /** Below the promised 10 seconds, by what a flooded node may take to accept and to answer. */
  Duration TIMEOUT = Duration.ofSeconds(8);

  ScopedValue<RequestContext> CURRENT = ScopedValue.newInstance();

  /** Outside a request, each wait has the whole {@link #TIMEOUT}. */
  static RequestContext getCurrent() {
    return CURRENT.orElse(() -> Deadline.after(TIMEOUT));
  }

  /** Returns the time by which the request must make progress or fail explicitly. */
  Deadline getDeadline();

  /** Starts the caller's timeout again, after the request's content has made progress. */
  default void restartDeadline() {}

  /**
   * Waits for capacity to work with the tier above, which the request keeps until it ends. Call it
   * before claiming a load that others may join, since they hold that capacity while they wait.
   */
  default void beginUpstreamWork() {}

  /**
   * Reports a lower bound on the size of the answer. A large answer waits for capacity of its own,
   * so that small ones do not wait behind it.
   */
  default void expectResponseBytes(long sizeBytes) {}

  /**
   * As {@link Deadline#awaitResult}, for a wait during which the request holds no data. It may lend
   * its capacity to other requests meanwhile.
   */
  default <T> T awaitWhileIdle(Future<T> future, String subject) {
    return getDeadline().awaitResult(future, subject);
  }
}
