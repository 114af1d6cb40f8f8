package dev.piton.sim.check;

import dev.piton.sim.history.HistoryRecord.Audit;
import dev.piton.sim.history.HistoryRecord.DraftRead;
import dev.piton.sim.history.HistoryRecord.Job;
import dev.piton.sim.history.HistoryRecord.MainEntry;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.Position;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.history.Outcome;

/**
 * {@link Promise#DURABILITY}: every changeset that a merge acknowledged or a read returned is still
 * on main, at its sequence, after all faults. An acknowledged draft stays readable.
 */
record DurabilityValidator(HistoryIndex index, long clockErrorMicros, Violations violations)
    implements Validator {
  @Override
  public void checkRead(Read read, TipWindow window) {
    checkStillOnMain(read);
  }

  @Override
  public void checkMerge(Merge merge, TipWindow window) {
    Stacks.splitMerge(merge).forEach(this::checkStillOnMain);
  }

  @Override
  public void checkDraftRead(DraftRead read) {
    if (read.call().outcome() == Outcome.NOT_FOUND) {
      violations.add(
          Promise.DURABILITY, read, "the draft was acknowledged: " + read.call().error());
    }
  }

  private void checkStillOnMain(Job job) {
    Position position = job.position();
    Audit audit = index.getLastAudit();
    if (position == null || audit == null) {
      return;
    }
    if (position.sequence() > audit.tipSequence()) {
      if (job.call().endMicros() + clockErrorMicros < audit.startMicros()) {
        violations.add(
            Promise.DURABILITY,
            job,
            "got sequence=%d, but main later ends at sequence=%d"
                .formatted(position.sequence(), audit.tipSequence()));
      }
      return;
    }
    MainEntry entry = index.getAuditedMain().get(position.sequence());
    if (entry == null) {
      return;
    }
    boolean replaced =
        !position.agreesWith(entry.changeset())
            || (job instanceof Merge merge && !merge.equals(index.findMerge(entry)));
    if (replaced) {
      violations.add(
          Promise.DURABILITY,
          job,
          "got changeset=%s at sequence=%d, but main later has changeset=%s there"
              .formatted(position.changeset(), position.sequence(), entry.changeset()));
    }
  }
}
