package dev.piton.sim.check;

import dev.piton.sim.history.HistoryRecord;
import dev.piton.sim.history.HistoryRecord.Audit;
import dev.piton.sim.history.HistoryRecord.ClockProbe;
import dev.piton.sim.history.HistoryRecord.Job;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.Observation;
import dev.piton.sim.history.HistoryRecord.Position;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.history.HistoryRecord.Watch;
import dev.piton.sim.history.Outcome;
import dev.piton.sim.order.SequenceRange;
import dev.piton.sim.order.Timeline;
import dev.piton.sim.trace.ScriptedEdit;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Adds to a {@link Timeline} what the records of its history say about the times of commits. */
record TimelineBuilder(MainModel model, ReadModel reads, Timeline timeline) {
  static final String AUDIT_OPERATION = "audit";

  /** Ignores jobs, which need their window. */
  void addRecord(HistoryRecord record) {
    if (record instanceof Audit audit) {
      timeline.addMiss(AUDIT_OPERATION, audit.startMicros(), audit.tipSequence() + 1);
    } else if (record instanceof Observation observation) {
      String operation = observation.source().getWireName();
      timeline.addObservation(operation, observation.endMicros(), observation.sequence());
      if (observation.source().isReadOfMain()) {
        timeline.addMiss(operation, observation.startMicros(), observation.sequence() + 1);
      }
    } else if (record instanceof ClockProbe probe) {
      timeline.addProbe(probe);
    }
  }

  /** Adds a job that is correct for some tip in {@code window}. */
  void addJob(Job job, TipWindow window) {
    String operation = job.operation().getWireName();
    Position position = job.position();
    if (position != null) {
      timeline.addObservation(operation, job.call().endMicros(), position.sequence());
    }
    switch (job) {
      case Read read when read.pinnedSequence() != null -> {}
      case Read read when position != null ->
          timeline.addMiss(operation, read.call().startMicros(), position.sequence() + 1);
      case Read read -> {
        if (read.call().outcome().hasKnownResult() && model.isKnown(window.max())) {
          List<SequenceRange> ranges = reads.findCorrectRanges(read, window.min(), window.max());
          if (!ranges.isEmpty()) {
            timeline.addRead(operation, read.call(), ranges);
          }
        }
      }
      case Merge merge -> addMerge(merge, window);
      case Watch watch ->
          watch
              .events()
              .forEach(
                  event -> timeline.addObservation(operation, event.atMicros(), event.sequence()));
    }
  }

  private void addMerge(Merge merge, TipWindow window) {
    for (Merge part : Stacks.splitMerge(merge)) {
      Long sequence = model.findSequence(part.key());
      if (sequence != null) {
        timeline.addLandedMerge(merge.call().startMicros(), sequence);
      }
    }
    if (merge.call().outcome() == Outcome.CONFLICT && model.isKnown(window.max())) {
      addConflict(merge);
    }
  }

  /** A conflict is a read of main: it saw a change to each path that it names, and to no other. */
  private void addConflict(Merge merge) {
    ChangeRules rules = new ChangeRules(model);
    Set<String> reported = new HashSet<>(merge.conflictPaths());
    for (ScriptedEdit edit : merge.files()) {
      if (reported.contains(edit.path())) {
        long cause = rules.findFirstCause(edit.path(), merge.baseSequence());
        timeline.addObservation("conflict", merge.call().endMicros(), cause);
      } else {
        long conflict = model.findFirstConflict(edit.path(), merge.baseSequence());
        if (conflict != Long.MAX_VALUE && !rules.isUnchanged(edit, merge.baseSequence())) {
          timeline.addMiss("conflict", merge.call().startMicros(), conflict);
        }
      }
    }
  }
}
