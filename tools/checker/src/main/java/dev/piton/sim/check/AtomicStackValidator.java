package dev.piton.sim.check;

import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.Read;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * {@link Promise#ATOMIC_STACK}: a stack lands as consecutive changesets or not at all, a conflict
 * in any draft rejects all of them, and main's tip is never inside a stack.
 */
record AtomicStackValidator(HistoryIndex index, MainModel model, Violations violations)
    implements Validator {
  @Override
  public void checkRead(Read read, TipWindow window) {
    if (read.pinnedSequence() == null && read.position() != null) {
      long sequence = read.position().sequence();
      Merge next = model.getLandedMerges().get(sequence + 1);
      if (next != null && index.isUpperDraft(next)) {
        violations.add(
            Promise.ATOMIC_STACK, read, "main's tip was inside a stack, at sequence=" + sequence);
      }
    }
  }

  @Override
  public void checkMerge(Merge merge, TipWindow window) {
    List<Long> sequences =
        merge.drafts().stream()
            .flatMap(draft -> Stream.ofNullable(model.findSequence(draft.message())))
            .toList();
    if (sequences.isEmpty() || !model.isKnown(sequences.getFirst())) {
      return;
    }
    long first = sequences.getFirst();
    String error =
        sequences.equals(LongStream.range(first, first + merge.drafts().size()).boxed().toList())
            ? new ChangeRules(model).findMissedConflict(merge, first)
            : "draft_count=%d landed at sequences=%s".formatted(merge.drafts().size(), sequences);
    if (error != null) {
      violations.add(Promise.ATOMIC_STACK, merge, error);
    }
  }
}
