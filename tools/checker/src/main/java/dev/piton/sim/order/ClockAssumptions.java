package dev.piton.sim.order;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What the checker may assume of the clocks of different histories.
 *
 * @param maxError the largest difference between any two clocks at any time; null if unknown
 * @param maxDriftPpm the largest difference between their rates, in parts per million
 */
public record ClockAssumptions(@Nullable Duration maxError, int maxDriftPpm) {
  /** The most by which NTP changes the rate of Linux's monotonic clock; see adjtimex(2). */
  public static final int DEFAULT_DRIFT_PPM = 500;

  /** Beyond this a clock could stand still. */
  public static final int MAX_DRIFT_PPM = 999_999;

  public static final ClockAssumptions SINGLE_CLOCK = new ClockAssumptions(Duration.ZERO, 0);
  public static final ClockAssumptions UNKNOWN_OFFSETS =
      new ClockAssumptions(null, DEFAULT_DRIFT_PPM);
}
