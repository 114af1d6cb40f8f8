package dev.piton.sim.local;

import dev.piton.sim.history.HistoryRecord.End;
import dev.piton.sim.history.HistoryWriter;
import dev.piton.sim.local.RateSearch.Trial;
import dev.piton.sim.report.RateCriterion;
import dev.piton.sim.run.CounterSampler;
import dev.piton.sim.run.JobRunner;
import dev.piton.sim.run.Replay;
import dev.piton.sim.run.RunClock;
import dev.piton.sim.trace.TraceEvent;
import dev.piton.sim.trace.TraceReader;
import dev.piton.sim.trace.TraceSummary;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Replays the trace on a cluster that is warm: once, or at several rates. */
record TraceReplay(
    SimulationOptions options,
    TraceSummary summary,
    JobRunner runner,
    HostFleet fleet,
    FaultInjector faults,
    HistoryWriter history,
    Consumer<String> progress) {
  private static final int MAX_PACKED_JOB_COUNT = 20_000;
  private static final int MAX_PROCESS_JOB_COUNT = 2000;
  private static final long START_DELAY_MICROS = 300_000;

  /** What was replayed. */
  private record Extent(long startMicros, long durationMicros, long jobCount) {}

  /** Returns the history's last record. */
  End replayOnce(List<CounterSampler.Source> sources, Map<String, String> setup)
      throws IOException, InterruptedException {
    progress.accept(
        "Replaying %d jobs over %d s"
            .formatted(summary.getJobCount(), summary.getDurationSeconds()));
    Extent extent = replayTrace(1, sources, () -> false);
    return new End(extent.startMicros(), extent.durationMicros(), summary.getJobCount(), setup);
  }

  /** Returns the history's last record, which selects the highest trial that was sustained. */
  End findMaxRate(Duration maxP99, List<CounterSampler.Source> sources, Map<String, String> setup)
      throws IOException, InterruptedException {
    List<Trial> trials =
        RateSearch.runTrials(
            (double) summary.getJobCount() / summary.getDurationSeconds(),
            Runtime.getRuntime().availableProcessors(),
            fraction -> runTrial(fraction, maxP99, sources));
    Trial best = RateSearch.selectTrial(trials);
    setup.put("criterion", RateCriterion.describeCriterion(maxP99));
    for (int index = 0; index < trials.size(); index++) {
      setup.put("trial_" + (index + 1), trials.get(index).describe());
    }
    setup.put("max_rate", best.isSustained() ? best.describe() : "no trial met the criterion");
    return new End(best.startMicros(), best.durationMicros(), best.jobCount(), setup);
  }

  private Trial runTrial(double readFraction, Duration maxP99, List<CounterSampler.Source> sources)
      throws IOException, InterruptedException {
    long maxJobCount =
        (long) Math.ceil(readFraction * summary.getReadCount())
            + summary.getJobCount()
            - summary.getReadCount();
    RateCriterion criterion = new RateCriterion(maxP99, maxJobCount);
    history.setObserver(criterion::addRecord);
    Extent extent = replayTrace(readFraction, sources, criterion::isMissedForCertain);
    Trial trial =
        new Trial(
            readFraction,
            extent.startMicros(),
            extent.durationMicros(),
            extent.jobCount(),
            criterion.isMet(),
            criterion.describeResult() + (criterion.isMet() ? "" : ", missed"));
    progress.accept("Replayed " + trial.describe());
    return trial;
  }

  /** Skips evenly spaced reads, so bursts keep their shape and their share of the load. */
  private Extent replayTrace(
      double readFraction, List<CounterSampler.Source> sources, BooleanSupplier isAborted)
      throws IOException, InterruptedException {
    runner.finishInspections(); // Those of the warm-up.
    long startMicros = RunClock.readMicros() + START_DELAY_MICROS;
    long durationMicros = 0;
    long jobCount = 0;
    double readCredit = 0;
    try (CounterSampler _ = new CounterSampler(sources, history, startMicros);
        Replay replay =
            new Replay(
                runner,
                startMicros,
                options.jobMode().usesProcesses() ? MAX_PROCESS_JOB_COUNT : MAX_PACKED_JOB_COUNT,
                options.largeJobAccess());
        TraceReader trace = new TraceReader(options.trace())) {
      for (TraceEvent event = trace.readEvent();
          event != null && !isAborted.getAsBoolean();
          event = trace.readEvent()) {
        durationMicros = event.atMicros();
        if (event instanceof TraceEvent.Read) {
          readCredit += readFraction;
          if (readCredit < 1) {
            continue;
          }
          readCredit--;
        }
        switch (event) {
          case TraceEvent.Job job -> {
            replay.startJob(fleet.getHost(job.host()), job);
            jobCount++;
          }
          case TraceEvent.Replacement replacement ->
              replay.startReplacement(
                  fleet.getHost(replacement.host()), replacement, faults::replaceHost);
          case TraceEvent.Fault fault -> faults.startFault(fault, startMicros + fault.atMicros());
        }
      }
      faults.waitUntilHealed();
      replay.drain();
      // The last second's counters are sampled at its end.
      RunClock.sleepUntil(startMicros + (durationMicros / 1_000_000 + 1) * 1_000_000 + 100_000);
    }
    runner.finishInspections();
    return new Extent(startMicros, durationMicros, jobCount);
  }
}
