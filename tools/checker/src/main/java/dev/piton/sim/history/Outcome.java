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
  /** The job's host was down, or the load generator had too many jobs in flight or no disk. */
  NOT_SENT,
  /** A read succeeded, but nobody hashed its files, so only its time and changeset are known. */
  UNINSPECTED;

  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Whether the job got a result. All else has infinite latency. */
  public boolean hasResult() {
    return hasKnownResult() || this == UNINSPECTED;
  }

  /** Whether the history holds the job's result, which the checker validates. */
  public boolean hasKnownResult() {
    return this == OK
        || this == CONFLICT
        || this == NOT_FOUND
        || this == INVALID
        || this == REJECTED;
  }
}
