package dev.piton.sim.report;

import dev.piton.sim.history.HistoryRecord.End;
import dev.piton.sim.history.HistoryRecord.Job;
import dev.piton.sim.history.HistoryRecord.Sample;
import dev.piton.sim.report.Report.Interval;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Jobs and counters by interval of one run: seconds, or longer for a long run. Not thread-safe. */
final class IntervalSeries {
  private static final int MAX_INTERVAL_COUNT = 1200;

  private record Bucket(OperationLatencies jobs, TierCounters counters) {}

  private final long startMicros;
  private final long durationSeconds;
  private final long intervalSeconds;
  private final Map<Long, Bucket> buckets = new TreeMap<>();
  private final Map<String, Sample> previousSamples = new HashMap<>();
  private final TierCounters totals = new TierCounters();

  IntervalSeries(End run) {
    startMicros = run.startMicros();
    durationSeconds = run.durationMicros() / 1_000_000 + 1;
    intervalSeconds = Math.ceilDiv(durationSeconds, MAX_INTERVAL_COUNT);
  }

  long getDurationSeconds() {
    return durationSeconds;
  }

  void addJob(Job job) {
    getBucket(job.call().dueMicros()).jobs().addJob(job);
  }

  void addSample(Sample sample) {
    if (sample.atMicros() < startMicros) {
      return;
    }
    Sample previous = previousSamples.put(sample.node(), sample);
    if (previous == null) {
      return;
    }
    // The increase is spread evenly over the seconds between the two samples.
    long spanMicros = sample.atMicros() - previous.atMicros();
    long secondCount = Math.max(1, Math.round(spanMicros / 1e6));
    for (long index = 0; index < secondCount; index++) {
      long middleMicros = previous.atMicros() + spanMicros * (2 * index + 1) / (2 * secondCount);
      if (middleMicros < startMicros + durationSeconds * 1_000_000) {
        totals.addIncrease(previous, sample, 1.0 / secondCount);
        getBucket(middleMicros).counters().addIncrease(previous, sample, 1.0 / secondCount);
      }
    }
  }

  Map<String, Map<String, Double>> getTierRates() {
    return totals.toRates((double) durationSeconds);
  }

  List<Interval> listIntervals() {
    List<Interval> intervals = new ArrayList<>();
    buckets.forEach((index, bucket) ->
        intervals.add(
            new Interval(
                index * intervalSeconds,
                bucket.jobs().toMap(),
                bucket.counters().toRates((double) intervalSeconds))));
    return intervals;
  }

  private Bucket getBucket(long atMicros) {
    return buckets.computeIfAbsent(
        (atMicros - startMicros) / 1_000_000 / intervalSeconds,
        _ -> new Bucket(new OperationLatencies(2), new TierCounters()));
  }
}
