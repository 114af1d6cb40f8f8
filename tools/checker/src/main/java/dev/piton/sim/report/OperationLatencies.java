package dev.piton.sim.report;

import dev.piton.sim.history.HistoryRecord.Call;
import dev.piton.sim.history.HistoryRecord.Job;
import dev.piton.sim.report.Report.Latency;
import dev.piton.sim.trace.Operation;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.Map;

/** The latency of a set of jobs, by operation. Not thread-safe. */
final class OperationLatencies {
  private final Map<Operation, LatencyRecorder> recorders = new EnumMap<>(Operation.class);
  private final int significantDigits;

  OperationLatencies(int significantDigits) {
    this.significantDigits = significantDigits;
  }

  /** Makes each read operation and merge appear in the result, even if it has no job. */
  void includeAllOperations() {
    for (Operation operation : EnumSet.range(Operation.CHECKOUT, Operation.MERGE)) {
      getRecorder(operation);
    }
  }

  void addJob(Job job) {
    Call call = job.call();
    if (call.outcome().hasResult()) {
      getRecorder(job.operation()).addMicros(call.endMicros() - call.dueMicros());
    } else {
      getRecorder(job.operation()).addError();
    }
  }

  Map<String, Latency> toMap() {
    Map<String, Latency> latencies = new LinkedHashMap<>();
    recorders.forEach(
        (operation, recorder) -> latencies.put(operation.getWireName(), recorder.toLatency()));
    return latencies;
  }

  private LatencyRecorder getRecorder(Operation operation) {
    return recorders.computeIfAbsent(operation, _ -> LatencyRecorder.ofMicros(significantDigits));
  }
}
