package dev.piton.server.admission;

import dev.piton.model.PitonException;

/** A request as admission control sees it. Its methods are called from any thread. */
public interface Admissible {
  RequestClass getRequestClass();

  /** Returns the unit of fairness: a token's subject or a node's name. */
  String getSubject();

  /**
   * Serves the request on a thread of its own. Exactly one of this and {@link #refuse} is called.
   */
  void serve();

  /** Answers with {@code reason}, without blocking. */
  void refuse(PitonException reason);

  /**
   * Returns how long the request has waited for its client without progress; 0 if it is not
   * waiting.
   */
  long getStallNanos();

  /** Ends a request that is waiting for its client, without blocking. */
  void abort();
}
