package dev.piton.server.admission;

import java.time.Duration;
import java.util.Locale;

/** The kinds of request, in the reverse order of shedding. */
public enum RequestClass {
  /** Reads of main, of single objects and files, and of a node's state. */
  READ(64, Duration.ofSeconds(2)),
  /** Lands and drafts. */
  LAND(16, Duration.ofSeconds(1)),
  /** Archives, fetches, uploads and listings. */
  BULK(8, Duration.ofMillis(500)),
  /** The feed, watches and long polls, which are idle for most of their life. */
  STREAM(4, Duration.ofMillis(500)),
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

  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
