package dev.piton.api.visibility;

/** The greatest visibility delay that was asked for in the last one to two seconds. */
final class DelayDemand {
  private static final long PERIOD_NANOS = 1_000_000_000;
  private long period;
  private long currentNanos;
  private long previousNanos;

  void addDemand(long demandNanos, long nowNanos) {
    getDemand(nowNanos);
    currentNanos = Math.max(currentNanos, demandNanos);
  }

  long getDemand(long nowNanos) {
    long newPeriod = nowNanos / PERIOD_NANOS;
    if (newPeriod != period) {
      previousNanos = newPeriod == period + 1 ? currentNanos : 0;
      currentNanos = 0;
      period = newPeriod;
    }
    return Math.max(currentNanos, previousNanos);
  }
}
