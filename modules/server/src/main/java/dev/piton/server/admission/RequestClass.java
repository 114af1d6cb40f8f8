package dev.piton.server.admission;

import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.time.Duration;
import java.util.Locale;

/**
 * The kinds of request, in the reverse order of shedding. Each has its own slots and queue. A
 * request starts in its route's class, and moves to a miss class or to {@link #LARGE} when it turns
 * out to be one, so that it does not delay small cached reads.
 */
public enum RequestClass {
  /** Reads of main, of single objects and files, and of a node's state. */
  READ(64, Duration.ofSeconds(2)),
  /** A {@link #READ} that needs the upstream for more than main. */
  READ_MISS(32, Duration.ofSeconds(2)),
  /** Lands and drafts. */
  LAND(16, Duration.ofSeconds(1)),
  /** Archives, fetches, uploads and listings. */
  BULK(8, Duration.ofMillis(500)),
  /** A {@link #BULK} request that needs the upstream for more than main. */
  BULK_MISS(8, Duration.ofMillis(500)),
  /** The feed, watches and long polls, which are idle for most of their life. */
  STREAM(4, Duration.ofMillis(500)),
  /**
   * A read whose response exceeds {@link Ticket#LARGE_RESPONSE_BYTES}. Its slots turn over slowly.
   */
  LARGE(1, Duration.ofSeconds(7)),
  /**
   * Diffs, greps and merges. They may compute for seconds, so they run on preemptible platform
   * threads.
   */
  QUERY(1, Duration.ofMillis(250));

  private final int weight;
  private final Duration overloadTimeout;

  RequestClass(int weight, Duration overloadTimeout) {
    this.weight = weight;
    this.overloadTimeout = overloadTimeout;
  }

  /** Returns the class's share of request starts while the processors are saturated. */
  int getWeight() {
    return weight;
  }

  /** Returns how long a request may wait in a queue that has outlasted a burst. */
  Duration getOverloadTimeout() {
    return overloadTimeout;
  }

  boolean isMiss() {
    return this == READ_MISS || this == BULK_MISS;
  }

  /** Misses advance at the pace of the upstream, so their rejection is UNAVAILABLE. */
  PitonException createRejection(String message) {
    return new PitonException(isMiss() ? ErrorCode.UNAVAILABLE : ErrorCode.OVERLOADED, message);
  }

  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
