package dev.piton.sim.check;

import dev.piton.sim.history.HistoryRecord.DraftRead;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.Position;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.history.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * {@link Promise#EXACT_CONTENT}: every checkout, file and blame is that of exactly one changeset,
 * namely the one asked for or named in the result. A "not found" is a result too.
 */
record ExactContentValidator(
    MainModel model, ReadModel reads, DraftModel drafts, Violations violations)
    implements Validator {
  @Override
  public void checkRead(Read read, TipWindow window) {
    String error = read.call().outcome().hasKnownResult() ? findError(read, window) : null;
    if (error != null) {
      violations.add(Promise.EXACT_CONTENT, read, error);
    }
  }

  private @Nullable String findError(Read read, TipWindow window) {
    Position completed = read.position();
    Long pinned = read.pinnedSequence();
    if (completed != null && pinned != null && completed.sequence() != pinned) {
      return "got sequence=%d; expected %d".formatted(completed.sequence(), pinned);
    }
    Long sequence = completed == null ? pinned : Long.valueOf(completed.sequence());
    if (!model.isKnown(sequence == null ? Math.max(window.min(), window.max()) : sequence)) {
      return null;
    }
    if (sequence != null) {
      String difference = reads.findError(read, sequence);
      return difference == null ? null : "at sequence=" + sequence + ", " + difference;
    }
    // A result that is correct only at an older sequence is stale, which breaks another promise.
    return reads.isCorrectBetween(read, window.min(), window.max())
            || reads.isCorrectBetween(read, model.getImportedCount(), window.min())
        ? null
        : "it matches no changeset; at sequence=%d, %s"
            .formatted(window.min(), reads.findError(read, window.min()));
  }

  @Override
  public void checkMerge(Merge merge, TipWindow window) {
    // The model applies an upper draft to the sequence before its own.
    if (model.isKnown(
        merge.position() == null || merge.drafts().isEmpty()
            ? merge.baseSequence()
            : merge.position().sequence())) {
      Stacks.splitMerge(merge).forEach(this::checkSentContent);
    }
  }

  @Override
  public void checkDraftRead(DraftRead read) {
    Outcome outcome = read.call().outcome();
    String error =
        outcome == Outcome.OK
            ? drafts.findError(read)
            : outcome == Outcome.INVALID
                ? "a valid read was rejected: " + read.call().error()
                : null;
    if (error != null) {
      violations.add(Promise.EXACT_CONTENT, read, error);
    }
  }

  private void checkSentContent(Merge merge) {
    Long expected = model.findContentDigest(merge);
    if (expected != null && expected != merge.contentDigest()) {
      violations.add(
          Promise.EXACT_CONTENT, merge, "the files that it read at its base were not the base's");
    }
  }
}
