package dev.piton.sim.report;

import dev.piton.sim.history.HistoryRecord.Call;
import dev.piton.sim.history.HistoryRecord.Fault;
import dev.piton.sim.history.HistoryRecord.Job;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.report.Report.FaultResult;
import dev.piton.sim.trace.TraceEvent;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Accumulates one {@link FaultResult}. Not thread-safe. */
final class FaultImpact {
  private static final long AFTERMATH_MICROS = 5_000_000;
  private static final long SLOW_JOB_MICROS = 1_000_000;

  private final Fault fault;
  private final OperationLatencies latencies = new OperationLatencies(3);
  private final Map<Integer, Long> firstReadMicrosByRegion = new HashMap<>();
  private @Nullable Long firstLandMicros;
  private long lastSlowMicros;

  FaultImpact(Fault fault) {
    this.fault = fault;
  }

  Fault getFault() {
    return fault;
  }

  void addJob(Job job) {
    Call call = job.call();
    if (call.dueMicros() < fault.startMicros()
        || call.dueMicros() > fault.endMicros() + AFTERMATH_MICROS) {
      return;
    }
    latencies.addJob(job);
    long elapsedMicros = call.endMicros() - fault.startMicros();
    if (!call.outcome().isAnswer() || call.endMicros() - call.dueMicros() > SLOW_JOB_MICROS) {
      lastSlowMicros = Math.max(lastSlowMicros, elapsedMicros);
    }
    if (job instanceof Read read && read.pinnedSequence() == null && call.outcome().isAnswer()) {
      firstReadMicrosByRegion.merge(
          call.host() % TraceEvent.REGION_COUNT, elapsedMicros, Math::min);
    } else if (job instanceof Merge && job.position() != null) {
      firstLandMicros =
          firstLandMicros == null ? elapsedMicros : Math.min(firstLandMicros, elapsedMicros);
    }
  }

  FaultResult toResult(long runStartMicros) {
    return new FaultResult(
        (fault.startMicros() - runStartMicros) / 1000.0,
        (fault.endMicros() - fault.startMicros()) / 1000.0,
        fault.action(),
        fault.target(),
        fault.nodes(),
        firstReadMicrosByRegion.isEmpty()
            ? null
            : Collections.max(firstReadMicrosByRegion.values()) / 1000.0,
        firstLandMicros == null ? null : firstLandMicros / 1000.0,
        lastSlowMicros / 1000.0,
        latencies.toMap());
  }
}
