package dev.piton.sim.run;

import static java.util.Objects.requireNonNull;

import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.sim.history.HistoryRecord.Draft;
import dev.piton.sim.trace.ScriptedEdit;
import java.util.List;

/** An acknowledged draft, and the checkout that covers what it and the drafts below it wrote. */
record CreatedDraft(String key, int draftIndex, ChangesetId id, List<String> paths) {
  /** Describes the last of {@code drafts}. */
  static CreatedDraft of(String key, List<Draft> drafts) {
    // A parent directory also shows the files that the stack deleted or must not have changed.
    List<String> paths =
        drafts.stream()
            .flatMap(draft -> draft.files().stream())
            .filter(edit -> edit.action() != ScriptedEdit.Action.DELETE)
            .map(edit -> RepositoryPath.of(edit.path()))
            .map(path -> (path.getParent().isRoot() ? path : path.getParent()).toString())
            .distinct()
            .toList();
    return new CreatedDraft(
        key,
        drafts.size() - 1,
        ChangesetId.parse(requireNonNull(drafts.getLast().changeset())),
        paths);
  }
}
