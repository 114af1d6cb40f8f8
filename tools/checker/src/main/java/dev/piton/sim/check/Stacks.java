package dev.piton.sim.check;

import dev.piton.sim.history.HistoryRecord.Draft;
import dev.piton.sim.history.HistoryRecord.Merge;
import dev.piton.sim.history.HistoryRecord.Position;
import java.util.ArrayList;
import java.util.List;

/** Reduces a stack to one merge per changeset, which is the unit of the model of main. */
final class Stacks {
  private Stacks() {}

  /** Returns a merge for each draft, bottom first, or {@code merge} itself if it has no drafts. */
  static List<Merge> splitMerge(Merge merge) {
    if (merge.drafts().isEmpty()) {
      return List.of(merge);
    }
    List<Merge> parts = new ArrayList<>();
    Position position = merge.position();
    for (Draft draft : merge.drafts().reversed()) {
      parts.add(
          new Merge(
              merge.call(),
              draft.message(),
              merge.baseSequence(),
              draft.files(),
              draft.contentDigest(),
              merge.attemptCount(),
              position,
              merge.conflictPaths(),
              List.of(),
              merge.requestMicros()));
      position = position == null ? null : new Position(position.sequence() - 1, null);
    }
    return parts.reversed();
  }

  static Merge replaceBase(Merge merge, long baseSequence) {
    return new Merge(
        merge.call(),
        merge.key(),
        baseSequence,
        merge.files(),
        merge.contentDigest(),
        merge.attemptCount(),
        merge.position(),
        merge.conflictPaths(),
        merge.drafts(),
        merge.requestMicros());
  }
}
