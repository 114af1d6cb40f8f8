package dev.piton.sim.report;

import dev.piton.sim.history.HistoryRecord.Call;
import dev.piton.sim.history.HistoryRecord.Fault;
import dev.piton.sim.history.HistoryRecord.Job;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.report.Report.FaultResult;
import dev.piton.sim.trace.Operation;
import dev.piton.sim.trace.TraceEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Accumulates one {@link FaultResult}. Not thread-safe. */
final class FaultImpact {
  private static final long RECOVERY_WINDOW_MICROS = 5_000_000;
  private static final long SLOW_JOB_MICROS = 1_000_000;
  private static final long SECOND_MICROS = 1_000_000;

  /** A second is disrupted if its p99 is slow or an error. */
  private static final int JOBS_PER_TOLERATED_DISRUPTION = 100;

  private final Fault fault;
  private final OperationLatencies latencies = new OperationLatencies(3);
  private final Map<Integer, StallMeter> readStallByRegion = new HashMap<>();
  private final StallMeter landStall = new StallMeter();

  // By the second after the fault's start in which the jobs were due.
  private final Map<Long, Long> jobCounts = new HashMap<>();
  private final Map<Long, List<Long>> disruptedEndMicros = new HashMap<>();

  FaultImpact(Fault fault) {
    this.fault = fault;
  }

  Fault getFault() {
    return fault;
  }

  void addJob(Job job) {
    Call call = job.call();
    if (call.dueMicros() < fault.startMicros()
        || call.dueMicros() > fault.endMicros() + RECOVERY_WINDOW_MICROS) {
      return;
    }
    latencies.addJob(job);
    // A large job takes seconds without any fault.
    if (job.operation() == Operation.LARGE) {
      return;
    }
    long second = (call.dueMicros() - fault.startMicros()) / SECOND_MICROS;
    jobCounts.merge(second, 1L, Long::sum);
    if (!call.outcome().hasResult() || call.endMicros() - call.dueMicros() > SLOW_JOB_MICROS) {
      disruptedEndMicros.computeIfAbsent(second, _ -> new ArrayList<>()).add(call.endMicros());
    }
    if (job instanceof Read read && read.pinnedSequence() == null) {
      readStallByRegion
          .computeIfAbsent(call.host() % TraceEvent.REGION_COUNT, _ -> new StallMeter())
          .addCall(call);
    } else if (job instanceof Merge) {
      landStall.addCall(call);
    }
  }

  private long getRecoveryMicros() {
    return disruptedEndMicros.entrySet().stream()
        .filter(second ->
            (long) second.getValue().size() * JOBS_PER_TOLERATED_DISRUPTION
                > jobCounts.getOrDefault(second.getKey(), 0L))
        .mapToLong(second -> StallMeter.getMedian(second.getValue()) - fault.startMicros())
        .max()
        .orElse(0);
  }

  FaultResult toResult(long runStartMicros) {
    return new FaultResult(
        (fault.startMicros() - runStartMicros) / 1000.0,
        (fault.endMicros() - fault.startMicros()) / 1000.0,
        fault.action(),
        fault.target(),
        fault.nodes(),
        readStallByRegion.values().stream()
            .map(StallMeter::getStallMillis)
            .filter(Objects::nonNull)
            .max(Double::compare)
            .orElse(null),
        landStall.getStallMillis(),
        getRecoveryMicros() / 1000.0,
        latencies.toMap());
  }
}
