package dev.piton.merge;

import dev.piton.api.Lineage;
import dev.piton.api.Repository;
import dev.piton.merge.Ancestry.Step;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.TreeDiff.Difference;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides whether a changeset is reverted at the top of an ancestry. A later changeset reverts it
 * if it records that, or if it is its exact inverse. Any other undo is an ordinary edit. Not
 * thread-safe.
 */
final class Reverts {
  /** For the changeset and each that undid or restored it: whether its revert is an undo. */
  private final Map<ChangesetId, Boolean> undoesById = new HashMap<>();

  private final Delta delta;
  private boolean isReverted;

  private Reverts(Delta delta) {
    this.delta = delta;
  }

  /**
   * @param aliases other ids under which the edits at {@code position} can be reverted
   * @param ignoredPositions changesets that count as edits, whatever they record
   */
  static boolean isReverted(
      Ancestry ancestry, long position, List<ChangesetId> aliases, Set<Long> ignoredPositions) {
    if (position == ancestry.getTop().position()) {
      return false;
    }
    Repository repository = ancestry.repository();
    Step step = ancestry.readStep(position);
    MergeMemory.getCurrent()
        .beginMerge(MergeMemory.estimateListBytes(repository, step.changeset().files()));
    Reverts search = new Reverts(Delta.readChange(repository, step.changeset()));
    search.undoesById.put(step.id(), true);
    aliases.forEach(id -> search.undoesById.put(id, true));
    FileHistory.visitEntries(
        ancestry,
        position,
        false,
        new HashSet<>(search.delta.changes().keySet()),
        entry -> {
          if (!ignoredPositions.contains(entry.step().position())) {
            search.visitEntry(entry);
          }
          return entry.records().renames().values();
        });
    return search.isReverted;
  }

  private void visitEntry(FileHistory.Entry entry) {
    Changeset changeset = entry.step().changeset();
    Boolean undoes = undoesById.get(Lineage.findReverted(changeset));
    if (undoes == null && hasExactChanges(entry, !isReverted)) {
      undoes = !isReverted;
    }
    if (undoes != null) {
      isReverted = undoes;
      undoesById.put(entry.step().id(), !undoes);
      if (changeset.description().draft() != null) {
        undoesById.put(changeset.description().draft(), !undoes);
      }
    }
  }

  private boolean hasExactChanges(FileHistory.Entry entry, boolean isInverse) {
    return delta.changes().size() == entry.step().changeset().files().getFileCount()
        && delta.changes().size()
            == entry.changes().stream()
                .filter(change -> {
                  Difference own = delta.changes().get(change.path());
                  return own != null
                      && FileMerge.isSame(
                          own.oldValue(), isInverse ? change.newValue() : change.oldValue())
                      && FileMerge.isSame(
                          own.newValue(), isInverse ? change.oldValue() : change.newValue());
                })
                .count();
  }
}
