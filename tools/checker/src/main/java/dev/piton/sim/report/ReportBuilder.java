package dev.piton.sim.report;

import dev.piton.sim.check.HistoryChecker;
import dev.piton.sim.check.Promise;
import dev.piton.sim.check.Violations;
import dev.piton.sim.history.HistoryRecord;
import dev.piton.sim.history.HistoryRecord.Audit;
import dev.piton.sim.history.HistoryRecord.Call;
import dev.piton.sim.history.HistoryRecord.ClockProbe;
import dev.piton.sim.history.HistoryRecord.DraftRead;
import dev.piton.sim.history.HistoryRecord.End;
import dev.piton.sim.history.HistoryRecord.Fault;
import dev.piton.sim.history.HistoryRecord.Job;
import dev.piton.sim.history.HistoryRecord.Large;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.NodeExit;
import dev.piton.sim.history.HistoryRecord.Observation;
import dev.piton.sim.history.HistoryRecord.Peer;
import dev.piton.sim.history.HistoryRecord.Phase;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.history.HistoryRecord.Replacement;
import dev.piton.sim.history.HistoryRecord.Sample;
import dev.piton.sim.history.HistoryRecord.Watch;
import dev.piton.sim.history.Outcome;
import dev.piton.sim.history.Replacements;
import dev.piton.sim.order.ClockAssumptions;
import dev.piton.sim.report.Report.Latency;
import dev.piton.sim.report.Report.PromiseResult;
import dev.piton.sim.trace.Operation;
import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks histories and summarizes the last run among them. */
public final class ReportBuilder {
  static final String ERRORS = "errors";
  private static final String REPLACEMENT = "replacement";
  private static final String TAR_PEER = "tar_peer";
  private static final String OK = "ok";
  private static final int SMALL_CHECKOUT_FILE_COUNT = 500;
  private static final long SMALL_CHECKOUT_SIZE_BYTES = 5_000_000;
  private static final double MIN_RESULT_FRACTION_WITH_FAULTS = 0.5;
  static final double MIN_RESULT_FRACTION = 0.999;
  private static final double MAX_START_DELAY_MILLIS = 10;
  private static final int MAX_NAME_COUNT = 250;

  private final List<FaultImpact> faults = new ArrayList<>();
  private final List<NodeExit> nodeExits = new ArrayList<>();
  private final Replacements replacements = new Replacements();
  private final LargeJobSummary largeJobs = new LargeJobSummary();
  private final OperationLatencies operations = new OperationLatencies(3);
  private final Map<String, OperationLatencies> regions = new TreeMap<>();
  private final Map<String, OperationLatencies> groups = new TreeMap<>();
  private final Map<String, Map<String, Long>> counts = new TreeMap<>();
  private final LatencyRecorder landRequest = LatencyRecorder.ofMicros(3);
  private final LatencyRecorder replacementDuration = LatencyRecorder.ofMicros(3);
  private final LatencyRecorder startDelay = LatencyRecorder.ofMicros(3);
  private final Map<String, String> setup = new LinkedHashMap<>();
  private End run = new End(0, 0, 0, Map.of());
  private IntervalSeries timeline = new IntervalSeries(run);
  private long lastAuditMicros;
  private long uninspectedCount;

  private ReportBuilder() {}

  /** See {@link HistoryChecker#checkHistories} for the parameters. */
  public static Report buildReport(
      Path gitDirectory, List<Path> histories, ClockAssumptions clockBounds) throws IOException {
    ReportBuilder builder = new ReportBuilder();
    HistoryChecker.Result result =
        HistoryChecker.checkHistories(
            gitDirectory, histories, clockBounds, builder::findRun, builder::addRecord);
    return builder.toReport(
        result, ClockSummary.describeClocks(histories.size(), clockBounds, result, builder.setup));
  }

  private void findRun(HistoryRecord record) {
    replacements.addRecord(record);
    switch (record) {
      case End end when end.startMicros() > run.startMicros() -> {
        run = end;
        timeline = new IntervalSeries(end);
        setup.clear();
        setup.putAll(end.setup());
      }
      case End end when end.startMicros() == run.startMicros() ->
          end.setup().forEach(setup::putIfAbsent);
      case Audit audit -> lastAuditMicros = Math.max(lastAuditMicros, audit.startMicros());
      case NodeExit exit -> nodeExits.add(exit);
      case Fault fault -> faults.add(new FaultImpact(fault));
      default -> {}
    }
  }

  private void addRecord(HistoryRecord record) {
    if (record instanceof Read read && read.call().outcome() == Outcome.UNINSPECTED) {
      uninspectedCount++;
    }
    if (record instanceof Job job && job.call().phase() == Phase.REPLAY && isInRun(job.call())) {
      addJob(job);
    } else if (record instanceof DraftRead read && isInRun(read.call())) {
      addCount("draft_read", read.call().outcome().getWireName());
    } else if (record instanceof Replacement replacement
        && replacement.dueMicros() >= run.startMicros()) {
      addCount(REPLACEMENT, Objects.requireNonNullElse(replacement.error(), OK));
      replacementDuration.addMicros(replacement.readyMicros() - replacement.dueMicros());
    } else if (record instanceof Peer peer && isInRun(peer.job())) {
      addCount(TAR_PEER, Objects.requireNonNullElse(peer.error(), OK));
      if (peer.error() == null) {
        largeJobs.addPeer(peer, replacements.isOnNewHost(peer.job()));
      }
    } else if (record instanceof ClockProbe probe) {
      addCount("clock_probe", probe.reference());
    } else if (record instanceof Observation observation) {
      addCount("observation", observation.source().getWireName());
    } else if (record instanceof Sample sample) {
      timeline.addSample(sample);
    }
  }

  /** A search for the highest rate replays other trials before and after the reported one. */
  private boolean isInRun(Call call) {
    return call.dueMicros() >= run.startMicros()
        && (call.phase() != Phase.REPLAY
            || call.dueMicros() <= run.startMicros() + run.durationMicros());
  }

  /** Whether {@code read} is a checkout of main of at most 500 files and 5 MB. */
  static boolean isSmallTipCheckout(Read read) {
    return read.operation() == Operation.CHECKOUT
        && read.large() == null
        && read.pinnedSequence() == null
        && read.fileCount() <= SMALL_CHECKOUT_FILE_COUNT
        && read.sizeBytes() <= SMALL_CHECKOUT_SIZE_BYTES;
  }

  private void addJob(Job job) {
    Call call = job.call();
    operations.addJob(job);
    timeline.addJob(job);
    addToSet(regions, String.valueOf(call.host() % TraceEvent.REGION_COUNT), job);
    // A job with the label "a/b" also counts in "a".
    String label = call.label();
    String segment = label == null ? null : label.split("/", 2)[0];
    if (label != null && segment != null) {
      addToSet(groups, limitName(groups, label), job);
      if (!segment.equals(label)) {
        addToSet(groups, limitName(groups, segment), job);
      }
    }
    if (job instanceof Read read) {
      if (replacements.isOnNewHost(call)) {
        addToSet(groups, "new_host", job);
        if (isSmallTipCheckout(read)) {
          addToSet(groups, "new_host/tip_small", job);
        }
      }
      if (call.cold()) {
        addToSet(groups, "cold_host", job);
      }
      if (read.large() != null) {
        addLargeJob(read, read.large(), segment);
      } else if (read.pinnedSequence() != null) {
        addToSet(groups, "pinned", job);
      } else if (read.operation() == Operation.CHECKOUT) {
        boolean small = isSmallTipCheckout(read);
        addToSet(groups, small ? "tip_small" : "tip_large", job);
        if (small && segment != null) {
          addToSet(groups, limitName(groups, segment + "/tip_small"), job);
        }
      }
    }
    if (job instanceof Merge merge && merge.attemptCount() > 0) {
      if (call.outcome().hasResult()) {
        landRequest.addMicros(merge.requestMicros());
      } else {
        landRequest.addError();
      }
    }
    if (job instanceof Watch watch) {
      watch
          .events()
          .forEach(event ->
              addCount("watch_event", event.changeset() == null ? "heartbeat" : "changeset"));
    }
    faults.forEach(impact -> impact.addJob(job));
    startDelay.addMicros(call.startMicros() - call.dueMicros());
    addCount(job.operation().getWireName(), call.outcome().getWireName());
    if (!call.outcome().hasResult() && call.error() != null) {
      // Ids, ports and durations would make every message distinct.
      addCount(ERRORS, call.error().replaceAll("[0-9a-f]{16,}|[0-9]+", "N"));
    }
  }

  private void addLargeJob(Read read, Large large, @Nullable String segment) {
    String kind = read.operation().getWireName() + "/" + large.plan().describeKind();
    addToSet(groups, kind, read);
    if (segment != null) {
      addToSet(groups, limitName(groups, segment + "/" + kind), read);
    }
    // A job without a result has no file count.
    if (read.operation() == Operation.LARGE && read.call().outcome() == Outcome.OK) {
      String size =
          read.fileCount() <= 10_000
              ? "to_10k"
              : read.fileCount() <= 30_000 ? "to_30k" : "over_30k";
      addToSet(groups, kind + "/" + size, read);
    }
  }

  private static void addToSet(Map<String, OperationLatencies> sets, String name, Job job) {
    sets.computeIfAbsent(name, _ -> new OperationLatencies(3)).addJob(job);
  }

  private void addCount(String kind, String name) {
    Map<String, Long> byName = counts.computeIfAbsent(kind, _ -> new TreeMap<>());
    byName.merge(limitName(byName, name), 1L, Long::sum);
  }

  private static String limitName(Map<String, ?> byName, String name) {
    return byName.size() < MAX_NAME_COUNT || byName.containsKey(name) ? name : "other";
  }

  private long getMergeCount(Outcome outcome) {
    return counts
        .getOrDefault(Operation.MERGE.getWireName(), Map.of())
        .getOrDefault(outcome.getWireName(), 0L);
  }

  private Report toReport(HistoryChecker.Result result, List<String> clockWarnings) {
    Violations violations = result.violations();
    Latency replaced = replacementDuration.toLatency();
    if (replaced.count() > 0) {
      setup.put(
          "replacements",
          "%d hosts; from drain to ready %.0f ms at the median, and %.0f at most"
              .formatted(replaced.count(), replaced.p50Ms(), replaced.maxMs()));
    }
    operations.includeAllOperations();
    Map<String, Latency> latencies = operations.toMap();
    Map<String, PromiseResult> promises = new LinkedHashMap<>();
    for (Promise promise : Promise.values()) {
      promises.put(
          promise.getName(),
          new PromiseResult(violations.getCount(promise), violations.getExamples(promise)));
    }
    long jobCount = latencies.values().stream().mapToLong(Latency::count).sum();
    long errorCount = latencies.values().stream().mapToLong(Latency::errorCount).sum();
    faults.removeIf(impact -> impact.getFault().startMicros() < run.startMicros());
    List<String> failures = listFailures(jobCount, jobCount - errorCount);
    failures.addAll(result.failures());
    List<String> warnings = listWarnings();
    warnings.addAll(clockWarnings);
    long landCount = getMergeCount(Outcome.OK);
    long conflictCount = getMergeCount(Outcome.CONFLICT);
    double seconds = (double) timeline.getDurationSeconds();

    faults.sort(Comparator.comparingLong(impact -> impact.getFault().startMicros()));
    return new Report(
        violations.getTotalCount() == 0 && failures.isEmpty(),
        violations.getTotalCount(),
        failures,
        warnings,
        promises,
        setup,
        seconds,
        TierCounters.round(jobCount / seconds),
        TierCounters.round(landCount / seconds),
        TierCounters.round((double) conflictCount / Math.max(1, landCount + conflictCount)),
        latencies,
        toMaps(regions),
        toMaps(groups),
        largeJobs.toRatios(),
        landRequest.toLatency(),
        startDelay.toLatency(),
        counts,
        faults.stream().map(impact -> impact.toResult(run.startMicros())).toList(),
        result.clockOffsets(),
        timeline.getTierRates(),
        timeline.listIntervals());
  }

  private List<String> listFailures(long jobCount, long resultCount) {
    List<String> failures = new ArrayList<>();
    if (jobCount != run.traceJobCount()) {
      failures.add(
          "the histories hold job_count=%d, but the trace has %d"
              .formatted(jobCount, run.traceJobCount()));
    }
    if (uninspectedCount > 0) {
      failures.add(
          "the files of job_count=%d were not inspected, so their content is unchecked"
              .formatted(uninspectedCount));
    }
    double minFraction = faults.isEmpty() ? MIN_RESULT_FRACTION : MIN_RESULT_FRACTION_WITH_FAULTS;
    if (resultCount == 0 || resultCount < minFraction * jobCount) {
      failures.add(
          String.format(
              Locale.ROOT,
              "only %d of %d jobs got a result; a run %s faults needs %.1f%%",
              resultCount,
              jobCount,
              faults.isEmpty() ? "without" : "with",
              100 * minFraction));
    }
    for (NodeExit exit : nodeExits) {
      failures.add(
          "node=%s was dead at_ms=%d, although no fault held it; exit_code=%d; --keep keeps log_file=%s, which ends with:\n%s"
              .formatted(
                  exit.node(),
                  (exit.atMicros() - run.startMicros()) / 1000,
                  exit.exitCode(),
                  exit.logFile(),
                  exit.logTail()));
    }
    if (lastAuditMicros < run.startMicros()) {
      failures.add(
          "main could not be read after the replay, so durability is unchecked, and so is content that may include a merge with an unknown outcome");
    }
    return failures;
  }

  private List<String> listWarnings() {
    List<String> warnings = new ArrayList<>();
    double delayMillis = startDelay.toLatency().p99Ms();
    if (delayMillis > MAX_START_DELAY_MILLIS) {
      warnings.add(
          "the load generator fell behind: 1%% of the jobs started %.0f ms late or more, which their latency includes"
              .formatted(delayMillis));
    }
    for (String kind : List.of(REPLACEMENT, TAR_PEER)) {
      counts
          .getOrDefault(kind, Map.of())
          .forEach((result, count) -> {
            if (!result.equals(OK)) {
              warnings.add("%s failed %d times: %s".formatted(kind, count, result));
            }
          });
    }
    for (FaultImpact impact : faults) {
      Fault fault = impact.getFault();
      if (fault.error() != null) {
        warnings.add("fault %s %s: %s".formatted(fault.action(), fault.target(), fault.error()));
      }
    }
    return warnings;
  }

  private static Map<String, Map<String, Latency>> toMaps(Map<String, OperationLatencies> sets) {
    Map<String, Map<String, Latency>> maps = new TreeMap<>();
    sets.forEach((name, latencies) -> maps.put(name, latencies.toMap()));
    return maps;
  }
}
