package dev.piton.sim.check;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.sim.history.HistoryRecord.Call;
import dev.piton.sim.history.HistoryRecord.DraftRead;
import dev.piton.sim.history.HistoryRecord.Fault;
import dev.piton.sim.history.HistoryRecord.Job;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.history.HistoryRecord.Watch;
import dev.piton.sim.history.Outcome;
import dev.piton.sim.history.Replacements;
import dev.piton.sim.trace.Operation;
import dev.piton.sim.trace.TraceEvent;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * {@link Promise#EXPLICIT_FAILURE}: a job ends with a result or a defined error, a merge that was
 * rejected never lands, and a host can repeat a read of a known id while the upstream tiers of its
 * region fail.
 */
final class ExplicitFailureValidator implements Validator {
  private static final int MAX_REMEMBERED_READ_COUNT = 500_000;

  private record ReadKey(int host, Operation operation, List<String> paths, long sequence) {
    ReadKey(Read read, long sequence) {
      this(read.call().host(), read.operation(), read.paths(), sequence);
    }
  }

  private final List<Fault> faults;
  private final Replacements replacements;
  private final Violations violations;
  private final Set<String> landedKeys;
  private final Cache<ReadKey, Long> resultMicrosByRead =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_REMEMBERED_READ_COUNT).build();

  ExplicitFailureValidator(HistoryIndex index, MainModel model, Violations violations) {
    this.violations = violations;
    faults = index.getFaults();
    replacements = index.getReplacements();
    landedKeys =
        model.getLandedMerges().values().stream().map(Merge::key).collect(Collectors.toSet());
  }

  @Override
  public void checkRead(Read read, TipWindow window) {
    checkDefinedOutcome(read);
    Call call = read.call();
    if (faults.isEmpty()) {
      return;
    }
    if (call.outcome() == Outcome.OK && read.position() != null) {
      resultMicrosByRead.put(new ReadKey(read, read.position().sequence()), call.endMicros());
    } else if (call.outcome() == Outcome.REFUSED && read.pinnedSequence() != null) {
      Long resultMicros = resultMicrosByRead.getIfPresent(new ReadKey(read, read.pinnedSequence()));
      if (resultMicros != null
          && resultMicros < call.startMicros()
          && !replacements.wasReplaced(call, resultMicros)
          && isOnlyUpstreamFaulty(call, resultMicros)) {
        violations.add(
            Promise.EXPLICIT_FAILURE,
            read,
            "the host had read sequence=%d before, and its caches were intact: %s"
                .formatted(read.pinnedSequence(), call.error()));
      }
    }
  }

  @Override
  public void checkMerge(Merge merge, TipWindow window) {
    checkDefinedOutcome(merge);
    Outcome outcome = merge.call().outcome();
    if (!HistoryIndex.MAY_HAVE_LANDED.contains(outcome)
        && Stacks.splitMerge(merge).stream().map(Merge::key).anyMatch(landedKeys::contains)) {
      violations.add(
          Promise.EXPLICIT_FAILURE,
          merge,
          "it is on main, although its outcome=" + outcome.getWireName());
    }
  }

  @Override
  public void checkDraftRead(DraftRead read) {
    if (isUndefined(read.call())) {
      violations.add(Promise.EXPLICIT_FAILURE, read, describeOutcome(read.call()));
    }
  }

  @Override
  public void checkWatch(Watch watch) {
    checkDefinedOutcome(watch);
  }

  private void checkDefinedOutcome(Job job) {
    if (isUndefined(job.call())) {
      violations.add(Promise.EXPLICIT_FAILURE, job, describeOutcome(job.call()));
    }
  }

  private static boolean isUndefined(Call call) {
    return call.outcome() == Outcome.FAILED || call.outcome() == Outcome.TIMEOUT;
  }

  private static String describeOutcome(Call call) {
    return "outcome=" + call.outcome().getWireName() + ": " + call.error();
  }

  /** Whether a fault overlapped the call, and none since hit the host's or its region's caches. */
  private boolean isOnlyUpstreamFaulty(Call call, long sinceMicros) {
    int region = call.host() % TraceEvent.REGION_COUNT;
    List<Fault> relevant =
        faults.stream()
            .filter(fault ->
                fault.startMicros() <= call.endMicros() && fault.endMicros() >= sinceMicros)
            .toList();
    return relevant.stream().anyMatch(fault -> fault.endMicros() >= call.startMicros())
        && relevant.stream()
            .noneMatch(fault ->
                fault.target().equals("host:" + call.host())
                    || fault.target().equals("region-cache:" + region)
                    || (fault.target().equals("region:" + region)
                        && !fault.action().startsWith("partition")));
  }
}
