package dev.piton.workspace.commit;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.Repository;
import dev.piton.api.query.ConflictException;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.query.merge.DraftRewriter;
import dev.piton.query.merge.PathValues;
import dev.piton.workspace.state.WorkspaceException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** A reported land of {@code paths}, to whose {@code changeset} the workspace cannot move. */
record UnmovedLand(ChangesetId changeset, Set<RepositoryPath> paths) {
  /**
   * {@code change} repeats the landed edits, so only its author may rebase it. Throws if that
   * rebase would silently restore a landed edit that was undone since.
   */
  Change guardChange(Repository repository, Caller caller, Change change) {
    if (!paths.isEmpty() && losesEdit(repository, caller, change)) {
      throw new WorkspaceException(
          "the local changes may undo edits that landed as "
              + changeset
              + ", to which the workspace cannot move; remove the cause, and run piton land again");
    }
    return new Change(
        change.base(),
        change.author(),
        change.message(),
        change.files(),
        Stream.concat(change.requireUnchanged().stream(), paths.stream())
            .sorted()
            .distinct()
            .toList());
  }

  private boolean losesEdit(Repository repository, Caller caller, Change change) {
    ChangesetId draft = repository.getDrafts().stageDraft(caller, change);
    ChangesetId rebased = changeset;
    Set<RepositoryPath> cleanPaths = new HashSet<>(paths);
    try {
      rebased = new DraftRewriter(repository).previewRebase(caller, draft, changeset, List.of());
    } catch (ConflictException e) {
      // The author reviews a conflicting file. Any other must be as it landed.
      e.getPaths().forEach(cleanPaths::remove);
    }
    PathValues actual = readValues(repository, rebased);
    PathValues expected = readValues(repository, draft);
    return cleanPaths.stream()
        .anyMatch(path -> !Objects.equals(actual.getFile(path), expected.getFile(path)));
  }

  private PathValues readValues(Repository repository, ChangesetId id) {
    PathValues values = new PathValues(repository, repository.readChangeset(id).root());
    values.loadPaths(paths);
    return values;
  }
}
