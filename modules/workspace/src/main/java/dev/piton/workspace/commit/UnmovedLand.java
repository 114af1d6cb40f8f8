package dev.piton.workspace.commit;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.Repository;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.query.merge.PathValues;
import dev.piton.workspace.scan.LocalFiles;
import dev.piton.workspace.state.WorkspaceException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** A reported land of {@code paths}, to whose {@code changeset} the workspace cannot move. */
record UnmovedLand(ChangesetId changeset, Set<RepositoryPath> paths) {
  /**
   * Returns the edits that {@code change}, on the workspace's old base, makes to {@link
   * #changeset}. A draft that repeated the landed ones would apply them again after a revert.
   */
  Change moveChange(Repository repository, Caller caller, Change change, LocalFiles files) {
    Map<RepositoryPath, FileEdit> edits = new TreeMap<>();
    change.files().stream()
        .filter(edit -> !paths.contains(edit.path()))
        .forEach(edit -> edits.put(edit.path(), edit));
    PathValues base = readValues(repository, change.base(), edits.keySet());
    PathValues landed = readValues(repository, changeset, edits.keySet());
    List<RepositoryPath> stalePaths =
        edits.keySet().stream()
            .filter(path -> !Objects.equals(base.getFile(path), landed.getFile(path)))
            .toList();
    if (!stalePaths.isEmpty()) {
      throw new WorkspaceException(
          "the workspace cannot move to %s, which has changed %s; remove the cause, and run piton land again"
              .formatted(changeset, WorkspaceException.describePaths(stalePaths)));
    }
    edits.replaceAll((path, edit) ->
        edit instanceof FileEdit.Write write
                && write.copyFrom() != null
                && paths.contains(write.copyFrom())
            ? new FileEdit.Write(path, write.content(), write.mode(), null)
            : edit);
    PathValues local =
        readValues(repository, repository.getDrafts().stageDraft(caller, change), paths);
    landed.loadPaths(paths);
    List<RepositoryPath> ignoredPaths =
        paths.stream()
            .filter(path -> local.getFile(path) == null && files.hasFile(path))
            .sorted()
            .toList();
    if (!ignoredPaths.isEmpty()) {
      throw new WorkspaceException(
          "the workspace cannot move to %s, which tracks the ignored %s; remove the cause, and run piton land again"
              .formatted(changeset, WorkspaceException.describePaths(ignoredPaths)));
    }
    paths.stream()
        .filter(path -> !Objects.equals(local.getFile(path), landed.getFile(path)))
        .forEach(path -> edits.put(path, FileEdit.of(path, local.getFile(path), null)));
    if (edits.isEmpty()) {
      throw new WorkspaceException("the local changes have already landed as " + changeset);
    }
    return new Change(
        changeset,
        change.author(),
        change.message(),
        List.copyOf(edits.values()),
        change.requireUnchanged());
  }

  private static PathValues readValues(
      Repository repository, ChangesetId id, Set<RepositoryPath> paths) {
    PathValues values = new PathValues(repository, repository.readChangeset(id).root());
    values.loadPaths(paths);
    return values;
  }
}
