package dev.piton.sim.history;

import java.util.Locale;

/** How a job ended. */
public enum Outcome {
  OK,
  CONFLICT,
  NOT_FOUND,
  /** The request was invalid or too large. */
  INVALID,
  /** A job process exited with code 1, which stands for both not found and invalid. */
  REJECTED,
  /** An explicit unavailable or overloaded error. Such a merge must never land. */
  REFUSED,
  /** A merge that may or may not have landed, even after retries. */
  UNKNOWN,
  /** An error that the API does not define for this situation. */
  FAILED,
  /** Neither a result nor an error arrived in time. */
  TIMEOUT,
  /** The job's host was down, or the load generator had too many jobs in flight. */
  NOT_SENT;

  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Whether the job got a result, which the checker validates. All else has infinite latency. */
  public boolean hasResult() {
    return this == OK
        || this == CONFLICT
        || this == NOT_FOUND
        || this == INVALID
        || this == REJECTED;
  }
}
