package dev.piton.server.admission;

import dev.piton.api.RequestWaits;
import dev.piton.api.RequestWaits.Cause;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * How long a query or a stream has waited since its last progress: output, a response of the
 * upstream, or a second of computation. For the request's own thread.
 */
final class StallTime {
  private static final long MIN_COMPUTE_NANOS = Duration.ofSeconds(1).toNanos();

  private final LongSupplier clock;
  private long lastNanos;
  private long lastAdmissionNanos;
  private long lastUpstreamNanos;
  private long stalledNanos;
  private boolean hasFailed;

  StallTime(LongSupplier clock) {
    this.clock = clock;
    lastNanos = clock.getAsLong();
  }

  /** Reports that a wait for the upstream has ended without a result. */
  void recordFailure() {
    hasFailed = true;
  }

  void recordProgress() {
    var _ = beginWait();
    stalledNanos = 0;
  }

  /** Returns the part of the timeout that earlier waits have used. */
  Duration beginWait() {
    if (RequestWaits.CURRENT.isBound()) {
      RequestWaits waits = RequestWaits.CURRENT.get();
      long admissionNanos = waits.getNanos(Cause.ADMISSION) - lastAdmissionNanos;
      long upstreamNanos =
          waits.getNanos(Cause.UPSTREAM) + waits.getNanos(Cause.MAIN) - lastUpstreamNanos;
      long elapsedNanos = clock.getAsLong() - lastNanos;
      lastAdmissionNanos += admissionNanos;
      lastUpstreamNanos += upstreamNanos;
      lastNanos += elapsedNanos;
      boolean hasProgress =
          upstreamNanos > 0 ? !hasFailed : elapsedNanos - admissionNanos >= MIN_COMPUTE_NANOS;
      stalledNanos = hasProgress ? 0 : stalledNanos + admissionNanos + upstreamNanos;
    }
    hasFailed = false;
    return Duration.ofNanos(stalledNanos);
  }
}
