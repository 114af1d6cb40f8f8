package dev.piton.sim.generate;

import dev.piton.sim.trace.TraceEvent;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Draws hosts uniformly among those that are not being replaced. Times never go back a second. */
final class HostSchedule {
  /** Time for the longest jobs to end, and for a node to start and warm up on one core. */
  private static final long REPLACEMENT_MILLIS = 30_000;

  private final RandomGenerator random;
  private final long[] resumeMicros;
  private long nowMicros;

  HostSchedule(RandomGenerator random, int hostCount) {
    this.random = random;
    resumeMicros = new long[hostCount];
  }

  /** Every later draw is for the second that begins at {@code startMicros}. */
  void beginSecond(long startMicros) {
    nowMicros = startMicros;
  }

  int drawHost() {
    int host = random.nextInt(resumeMicros.length);
    while (resumeMicros[host] > nowMicros) {
      host = random.nextInt(resumeMicros.length);
    }
    return host;
  }

  /** Must precede this second's jobs. The last host that runs jobs is never replaced. */
  Optional<TraceEvent> drawReplacement(long atMicros) {
    int activeCount = 0;
    for (long micros : resumeMicros) {
      activeCount += micros <= nowMicros ? 1 : 0;
    }
    if (activeCount < 2) {
      return Optional.empty();
    }
    int host = drawHost();
    resumeMicros[host] = atMicros + REPLACEMENT_MILLIS * 1000;
    return Optional.of(new TraceEvent.Replacement(atMicros, host, REPLACEMENT_MILLIS));
  }
}
