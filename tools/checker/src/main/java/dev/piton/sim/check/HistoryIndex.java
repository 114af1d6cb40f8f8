package dev.piton.sim.check;

import static java.util.Objects.requireNonNull;

import dev.piton.sim.history.HistoryRecord;
import dev.piton.sim.history.HistoryRecord.Audit;
import dev.piton.sim.history.HistoryRecord.Fault;
import dev.piton.sim.history.HistoryRecord.Header;
import dev.piton.sim.history.HistoryRecord.Job;
import dev.piton.sim.history.HistoryRecord.MainEntry;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.history.HistoryRecord.Watch;
import dev.piton.sim.history.Outcome;
import dev.piton.sim.history.Replacements;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the first pass over the histories keeps: the merges, and when each history saw a new tip.
 */
final class HistoryIndex {
  static final Set<Outcome> MAY_HAVE_LANDED =
      Set.of(Outcome.OK, Outcome.UNKNOWN, Outcome.TIMEOUT, Outcome.FAILED);

  private final Map<String, Merge> mergesByKey = new HashMap<>();
  private final Map<String, Integer> historyIndexByKey = new HashMap<>();
  private final Map<String, Merge> stacksByKey = new HashMap<>();
  private final Set<String> upperDraftKeys = new HashSet<>();
  private final NavigableMap<Long, MainEntry> auditedMain = new TreeMap<>();
  private final List<Fault> faults = new ArrayList<>();
  private final Replacements replacements = new Replacements();
  private final ObservedTips allObservations = new ObservedTips();

  private final Map<Integer, ObservedTips> observationsByHistory = new HashMap<>();
  private final Map<Integer, String> machineByHistory = new HashMap<>();
  private @Nullable Audit lastAudit;
  private long lowestSequence = Long.MAX_VALUE;

  void addRecord(int historyIndex, HistoryRecord record) {
    allObservations.addRecord(record);
    replacements.addRecord(record);
    observationsByHistory.computeIfAbsent(historyIndex, _ -> new ObservedTips()).addRecord(record);
    if (record instanceof Job job && job.position() != null) {
      lowestSequence = Math.min(lowestSequence, job.position().sequence());
    }
    switch (record) {
      case Read read when read.pinnedSequence() != null ->
          lowestSequence = Math.min(lowestSequence, read.pinnedSequence());
      case Merge merge -> {
        lowestSequence = Math.min(lowestSequence, merge.baseSequence());
        for (Merge part : Stacks.splitMerge(merge)) {
          mergesByKey.put(part.key(), part);
          historyIndexByKey.put(part.key(), historyIndex);
        }
        if (!merge.drafts().isEmpty()) {
          stacksByKey.put(merge.key(), merge);
          merge.drafts().stream().skip(1).forEach(draft -> upperDraftKeys.add(draft.message()));
        }
      }
      case Watch watch -> lowestSequence = Math.min(lowestSequence, watch.afterSequence());
      case MainEntry entry -> auditedMain.put(entry.sequence(), entry);
      case Audit audit when lastAudit == null || audit.startMicros() > lastAudit.startMicros() ->
          lastAudit = audit;
      case Fault fault -> faults.add(fault);
      case Header header -> machineByHistory.put(historyIndex, header.machine());
      default -> {}
    }
  }

  /**
   * Returns the merge at each sequence after the import, from the audit and from acknowledgements.
   * Where they disagree the audit wins, and a validator reports the difference.
   */
  NavigableMap<Long, Merge> findLandedMerges(long importedCount) {
    NavigableMap<Long, Merge> landed = new TreeMap<>();
    for (Merge merge : mergesByKey.values()) {
      if (merge.position() != null) {
        landed.put(merge.position().sequence(), merge);
      }
    }
    for (MainEntry entry : auditedMain.values()) {
      landed.compute(entry.sequence(), (_, _) -> findMerge(entry));
    }
    landed.headMap(importedCount, true).clear();
    // No other changeset touched a landed stack's paths, so an upper draft's files at its parent
    // draft are those at the previous sequence. AtomicStackValidator checks that premise.
    landed.replaceAll((sequence, merge) ->
        upperDraftKeys.contains(merge.key()) ? Stacks.replaceBase(merge, sequence - 1) : merge);
    return landed;
  }

  /** Returns the start of the first merge that may have landed, and that no audit has decided. */
  OptionalLong findFirstUndecidedMicros() {
    long auditMicros = lastAudit == null ? Long.MIN_VALUE : lastAudit.startMicros();
    return mergesByKey.values().stream()
        .filter(
            merge -> merge.position() == null && MAY_HAVE_LANDED.contains(merge.call().outcome()))
        .mapToLong(merge -> merge.call().startMicros())
        .filter(startMicros -> startMicros > auditMicros)
        .min();
  }

  @Nullable Merge findStack(String key) {
    return stacksByKey.get(key);
  }

  /** Whether {@code merge} is a draft whose parent is another draft. */
  boolean isUpperDraft(Merge merge) {
    return upperDraftKeys.contains(merge.key());
  }

  @Nullable Merge findMerge(MainEntry entry) {
    return mergesByKey.get(entry.message().strip());
  }

  int getHistoryIndex(Merge merge) {
    return requireNonNull(historyIndexByKey.get(merge.key()));
  }

  String getMachine(int historyIndex) {
    return machineByHistory.getOrDefault(historyIndex, "history-" + historyIndex);
  }

  /** Returns a history's own observations once, since a fleet has one for nearly every job. */
  ObservedTips takeObservations(int historyIndex) {
    return requireNonNull(observationsByHistory.remove(historyIndex));
  }

  ObservedTips getAllObservations() {
    return allObservations;
  }

  NavigableMap<Long, MainEntry> getAuditedMain() {
    return auditedMain;
  }

  @Nullable Audit getLastAudit() {
    return lastAudit;
  }

  Replacements getReplacements() {
    return replacements;
  }

  List<Fault> getFaults() {
    return faults;
  }

  /** Returns the lowest sequence that any job named. */
  long getLowestSequence() {
    return lowestSequence;
  }
}
