package dev.piton.sim.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.piton.sim.order.ClockOffset;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run, as written to the JSON report. Maps of {@link Latency} are keyed by
 * operation.
 *
 * @param failures why the run did not pass, other than violations
 * @param groups subsets of the jobs, such as stampedes and cold hosts
 * @param tarRatios by kind of large job
 * @param landRequest the land requests of the merges, without the reads and uploads before them
 * @param startDelay how long after its due time the load generator started each job
 * @param counts the outcomes by operation, and under {@code errors} the kinds of error message
 */
public record Report(
    boolean passed,
    long violationCount,
    List<String> failures,
    List<String> warnings,
    Map<String, PromiseResult> promises,
    Map<String, String> setup,
    double durationSeconds,
    double jobsPerSecond,
    double landsPerSecond,
    double conflictRate,
    Map<String, Latency> operations,
    Map<String, Map<String, Latency>> regions,
    Map<String, Map<String, Latency>> groups,
    Map<String, PeerRatio> tarRatios,
    Latency landRequest,
    Latency startDelay,
    Map<String, Map<String, Long>> counts,
    List<FaultResult> faults,
    List<ClockOffset> clockOffsets,
    Map<String, Map<String, Double>> tiers,
    List<Interval> timeline)
    implements PrintableReport {
  @Override
  public List<String> formatLines() {
    return ReportText.formatSummary(this);
  }

  /**
   * The medians over some large jobs that were repeated with {@code tar x}.
   *
   * @param ratio of a job's latency to the time of tar plus 100 ms
   */
  public record PeerRatio(long count, double jobMs, double tarMs, double ratio) {}

  /** The violations of one promise. */
  public record PromiseResult(long violationCount, List<String> examples) {}

  /**
   * Latency from the time a job was due. A job without a result counts as {@link #INFINITE_MS}; the
   * {@code completed} figures leave those jobs out.
   */
  public record Latency(
      long count,
      long errorCount,
      @JsonProperty("p50_ms") double p50Ms,
      @JsonProperty("p90_ms") double p90Ms,
      @JsonProperty("p99_ms") double p99Ms,
      double maxMs,
      @JsonProperty("answered_p99_ms") double completedP99Ms,
      @JsonProperty("answered_max_ms") double completedMaxMs) {
    /** JSON has no infinity. */
    public static final double INFINITE_MS = 1e9;
  }

  /**
   * A fault, and the jobs that were due from its start until 5 seconds after its end.
   *
   * @param readStallMs the longest time for which most reads of main in one region got no result;
   *     see {@link StallMeter}
   * @param landStallMs likewise for the merges of all regions
   * @param recoveryMs until the end of the last second's jobs of which over 1% failed or took over
   *     a second; the median of those decides
   */
  public record FaultResult(
      double atMs,
      double durationMs,
      String action,
      String target,
      List<String> nodes,
      @Nullable Double readStallMs,
      @Nullable Double landStallMs,
      double recoveryMs,
      Map<String, Latency> operations) {}

  /** The jobs that were due in one interval, and each tier's counters per second. */
  public record Interval(
      long startSecond, Map<String, Latency> operations, Map<String, Map<String, Double>> tiers) {}
}
