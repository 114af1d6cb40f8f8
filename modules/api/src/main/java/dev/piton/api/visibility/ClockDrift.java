package dev.piton.api.visibility;

/** The assumed limit on the rate difference of two running clocks: 0.1%. */
final class ClockDrift {
  private ClockDrift() {}

  /** Returns the most that another clock can advance while this one advances by {@code nanos}. */
  static long addDrift(long nanos) {
    return nanos + Math.ceilDiv(nanos, 999);
  }
}
