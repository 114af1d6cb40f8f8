package dev.piton.server.admission;

import dev.piton.model.PitonException;
import java.time.Duration;

/** A request as admission control sees it. Its methods are called from any thread. */
public interface AdmissionRequest {
  RequestClass getRequestClass();

  /** Returns the unit of fairness: a token's subject or a node's name. */
  String getSubject();

  /** Returns the time from its arrival to its deadline. */
  Duration getTimeout();

  /**
   * Serves the request on a thread of its own. Exactly one of this and {@link #reject} is called.
   */
  void serve(Ticket ticket);

  /** Responds with {@code reason}, without blocking. */
  void reject(PitonException reason);

  /**
   * Returns how long the request has waited for its client without progress; 0 if it is not
   * waiting.
   */
  long getStallNanos();

  /** Returns whether the client is known to have cancelled the request or disconnected. */
  default boolean isAbandoned() {
    return false;
  }

  /**
   * Throws if the token has turned out to have expired. The request's own thread calls it after
   * each wait for the upstream.
   */
  default void checkExpiry() {}

  /** Ends a request that is waiting for its client, without blocking. */
  void abort();
}
