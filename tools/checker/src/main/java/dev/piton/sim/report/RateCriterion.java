package dev.piton.sim.report;

import dev.piton.sim.history.HistoryRecord;
import dev.piton.sim.history.HistoryRecord.Job;
import dev.piton.sim.history.HistoryRecord.Read;
import java.time.Duration;
import java.util.Locale;

/** Decides, while a trial runs, whether the machine sustains its rate. Thread-safe. */
public final class RateCriterion {
  private final Duration maxP99;
  private final long maxJobCount;
  private final LatencyRecorder checkouts = LatencyRecorder.ofMicros(3);
  private long jobCount;
  private long errorCount;
  private long slowCheckoutCount;

  /** {@code maxJobCount} is an upper bound on the jobs of the trial. */
  public RateCriterion(Duration maxP99, long maxJobCount) {
    this.maxP99 = maxP99;
    this.maxJobCount = maxJobCount;
  }

  /** Returns the criterion in words. */
  public static String describeCriterion(Duration maxP99) {
    return String.format(
        Locale.ROOT,
        "tip checkouts up to 500 files and 5 MB have a p99 of at most %d ms, and %.1f%% of all jobs get a result",
        maxP99.toMillis(),
        100 * ReportBuilder.MIN_RESULT_FRACTION);
  }

  public synchronized void addRecord(HistoryRecord record) {
    if (!(record instanceof Job job)) {
      return;
    }
    jobCount++;
    boolean hasResult = job.call().outcome().hasResult();
    errorCount += hasResult ? 0 : 1;
    if (job instanceof Read read && ReportBuilder.isSmallTipCheckout(read)) {
      long latencyMicros = job.call().endMicros() - job.call().dueMicros();
      if (hasResult) {
        checkouts.addMicros(latencyMicros);
      } else {
        checkouts.addError();
      }
      slowCheckoutCount += hasResult && latencyMicros <= maxP99.toNanos() / 1000 ? 0 : 1;
    }
  }

  /** Whether the trial fails whatever its remaining jobs do. */
  public synchronized boolean isMissedForCertain() {
    return 100 * slowCheckoutCount > maxJobCount
        || errorCount > (1 - ReportBuilder.MIN_RESULT_FRACTION) * maxJobCount;
  }

  public synchronized boolean isMet() {
    return jobCount > 0
        && 100 * slowCheckoutCount <= checkouts.toLatency().count()
        && jobCount - errorCount >= ReportBuilder.MIN_RESULT_FRACTION * jobCount;
  }

  /** Returns the p99 and the number of errors so far, in words. */
  public synchronized String describeResult() {
    return "p99 %s ms, %d errors"
        .formatted(ReportText.formatMillis(checkouts.toLatency().p99Ms()), errorCount);
  }
}
