package dev.piton.sim.check;

import dev.piton.sim.history.HistoryRecord.Job;
import dev.piton.sim.history.HistoryRecord.MainEntry;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.Position;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.history.Outcome;
import dev.piton.sim.trace.ScriptedEdit;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * {@link Promise#LINEAR_HISTORY}: main is one chain of the recorded merges, each once. A merge
 * lands only if nothing it touches changed since its base, and is rejected only for a cause.
 */
final class LinearHistoryValidator implements Validator {
  private final HistoryIndex index;
  private final MainModel model;
  private final ChangeRules rules;
  private final Violations violations;
  private final Map<Long, String> changesetBySequence = new HashMap<>();

  LinearHistoryValidator(HistoryIndex index, MainModel model, Violations violations) {
    this.index = index;
    this.model = model;
    this.violations = violations;
    rules = new ChangeRules(model);
  }

  @Override
  public void checkMain() {
    for (MainEntry entry : index.getAuditedMain().values()) {
      MainEntry previous = index.getAuditedMain().get(entry.sequence() - 1);
      if (previous != null && !previous.changeset().equals(entry.parent())) {
        violations.add(
            Promise.LINEAR_HISTORY,
            "sequence=%d has parent=%s; expected %s"
                .formatted(entry.sequence(), entry.parent(), previous.changeset()));
      }
    }
    long tip = index.getLastAudit() == null ? 0 : index.getLastAudit().tipSequence();
    // Past the audit, a gap may be a merge with an unknown outcome.
    if (index.findFirstUndecidedMicros().isEmpty() && !model.getLandedMerges().isEmpty()) {
      tip = Math.max(tip, model.getLandedMerges().lastKey());
    }
    Set<String> landedKeys = new HashSet<>();
    for (long sequence = model.getImportedCount() + 1;
        sequence <= tip
            || (model.isKnown(sequence) && model.getLandedMerges().containsKey(sequence));
        sequence++) {
      Merge merge = model.getLandedMerges().get(sequence);
      if (merge == null) {
        violations.add(
            Promise.LINEAR_HISTORY,
            "sequence=%d is no merge of these histories, so content is not checked from there on; a history may be missing"
                .formatted(sequence));
        return;
      }
      if (!landedKeys.add(merge.key())) {
        addViolation(merge, "landed a second time, at sequence=" + sequence);
      } else {
        checkLanded(merge, sequence);
      }
    }
  }

  private void checkLanded(Merge merge, long sequence) {
    String conflict = rules.findMissedConflict(merge, sequence);
    if (conflict != null) {
      addViolation(merge, conflict);
      return;
    }
    String defect = rules.findDefect(merge);
    if (defect != null) {
      addViolation(merge, "landed at sequence=" + sequence + " although " + defect);
    }
  }

  @Override
  public void checkRead(Read read, TipWindow window) {
    checkOneChangesetPerSequence(read);
  }

  @Override
  public void checkMerge(Merge merge, TipWindow window) {
    checkOneChangesetPerSequence(merge);
    Outcome outcome = merge.call().outcome();
    if (outcome == Outcome.CONFLICT && model.isKnown(window.max())) {
      checkConflict(merge, window);
    } else if (outcome == Outcome.NOT_FOUND
        || (outcome == Outcome.INVALID && model.isKnown(merge.baseSequence()) && isValid(merge))) {
      addViolation(merge, "a valid change was rejected: " + merge.call().error());
    }
  }

  /** A stack is valid if it is so as a whole, and each of its drafts is. */
  private boolean isValid(Merge merge) {
    return rules.findDefect(merge) == null
        && Stacks.splitMerge(merge).stream().allMatch(part -> rules.findDefect(part) == null);
  }

  private void checkOneChangesetPerSequence(Job job) {
    Position position = job.position();
    if (position == null || position.changeset() == null) {
      return;
    }
    String known = changesetBySequence.putIfAbsent(position.sequence(), position.changeset());
    if (known != null && !position.agreesWith(known)) {
      addViolation(
          job,
          "sequence=%d is both changeset=%s and changeset=%s"
              .formatted(position.sequence(), known, position.changeset()));
    }
  }

  private void checkConflict(Merge merge, TipWindow window) {
    Set<String> reported = new HashSet<>(merge.conflictPaths());
    if (reported.isEmpty()) {
      addViolation(merge, "the conflict names no path");
    }
    for (ScriptedEdit edit : merge.files()) {
      long conflict = model.findFirstConflict(edit.path(), merge.baseSequence());
      if (!reported.remove(edit.path())) {
        if (conflict <= window.min() && !rules.isUnchanged(edit, merge.baseSequence())) {
          addViolation(
              merge,
              "the conflict omits path=%s, changed at sequence=%d"
                  .formatted(edit.path(), conflict));
        }
      } else if (rules.findFirstCause(edit.path(), merge.baseSequence()) > window.max()) {
        addViolation(
            merge, "path=" + edit.path() + " conflicts, but did not change since the base");
      }
    }
    if (!reported.isEmpty()) {
      addViolation(merge, "the conflict names paths=" + reported + " outside the change");
    }
  }

  private void addViolation(Job job, String message) {
    violations.add(Promise.LINEAR_HISTORY, job, message);
  }
}
