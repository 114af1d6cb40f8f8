package dev.piton.client;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * One HTTP exchange with one node, and then the blocking stream of its answer. It is reported at
 * most once, by joining a queue of completions when its headers arrive or it fails. The calling
 * thread does all reading, so its pace is the back-pressure.
 */
abstract sealed class Attempt extends InputStream permits AsyncAttempt, SocketAttempt {
  private final Endpoint endpoint;

  Attempt(Endpoint endpoint) {
    this.endpoint = endpoint;
  }

  Endpoint getEndpoint() {
    return endpoint;
  }

  /**
   * Returns whether the node may have received the request. Final only once the attempt has been
   * reported.
   */
  abstract boolean hasBegun();

  /** Returns the status of a reported attempt, or throws its failure. */
  abstract int getStatus() throws IOException;

  abstract void setReadTimeout(Duration timeout);

  /**
   * Permits a wait for data to end early once {@code condition} holds: when other calls have found
   * the node silent, this one need not wait for its own timeout.
   */
  void setReplaceable(BooleanSupplier condition) {}

  /** Aborts the exchange unless its answer was read to the end. */
  @Override
  public abstract void close();
}
