package dev.piton.workspace.commit;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandResult;
import dev.piton.api.Repository;
import dev.piton.merge.LandedHistory;
import dev.piton.merge.PathValues;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.query.read.DraftStack;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.scan.LocalChange;
import dev.piton.workspace.scan.LocalFiles;
import dev.piton.workspace.scan.LocalRenames;
import dev.piton.workspace.scan.WorkspaceStatus;
import dev.piton.workspace.state.FileVersion;
import dev.piton.workspace.state.PendingOperation.UnmovedDraft;
import dev.piton.workspace.state.WorkspaceException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A reported land to which the workspace cannot move. A commit has the parent and the files that it
 * would have after the move: a draft that repeated an edit would apply it again after a revert.
 *
 * @param landedPaths the files of the land that were local changes
 * @param draft the last commit since the land
 */
record UnmovedLand(
    LandResult.Landed landed, Set<RepositoryPath> landedPaths, @Nullable UnmovedDraft draft) {
  /** Omits a draft that a restore has lost. */
  static UnmovedLand readLand(
      Workspace workspace, LandResult.Landed landed, Set<RepositoryPath> landedPaths) {
    UnmovedDraft draft = workspace.getState().operation().findDraft();
    boolean isListed =
        draft != null
            && !workspace.getRepository().getDrafts().readStatuses(List.of(draft.id())).isEmpty();
    return new UnmovedLand(landed, landedPaths, isListed ? draft : null);
  }

  /** Returns the base that the workspace would have if it could move. */
  ChangesetId getTarget() {
    return draft == null ? landed.changeset() : draft.id();
  }

  /** Returns the paths that {@link #getTarget} took from the workspace. */
  Set<RepositoryPath> collectCommittedPaths() {
    Set<RepositoryPath> paths = new HashSet<>(landedPaths);
    if (draft != null) {
      paths.addAll(draft.paths());
    }
    return paths;
  }

  /** Returns the record of {@code id}, the draft of a result of {@link #buildChange}. */
  UnmovedDraft extendStack(ChangesetId id, Change change) {
    Set<RepositoryPath> paths = new TreeSet<>(draft == null ? List.of() : draft.paths());
    change.files().forEach(edit -> paths.add(edit.path()));
    return new UnmovedDraft(id, List.copyOf(paths));
  }

  /** Returns the change from {@link #getTarget} to the files that {@code request} selects. */
  Change buildChange(Workspace workspace, CommitRequest request) {
    Set<RepositoryPath> committedPaths = collectCommittedPaths();
    committedPaths.removeIf(Predicate.not(PathSelection.of(request.paths())::contains));
    WorkspaceStatus status = workspace.getStatusOf(request.paths());
    // The scan compares with the old base, so it omits a committed edit that was undone.
    Map<RepositoryPath, FileEdit> edits = new TreeMap<>();
    PathValues base =
        readValues(workspace, workspace.getState().base().changeset(), committedPaths);
    committedPaths.forEach(path -> edits.put(path, FileEdit.of(path, base.getFile(path), null)));
    PathValues target = readValues(workspace, getTarget(), committedPaths);
    workspace.checkPathsExist(
        request.paths().stream()
            .filter(path -> target.getFile(path) == null && target.getDirectory(path) == null)
            .toList(),
        status.scan());
    ChangeBuilder.checkChanges(workspace, status, request);
    ChangeBuilder.buildEdits(workspace, status, request.caller(), status.scan().changes())
        .forEach(edit -> edits.put(edit.path(), edit));
    base.loadPaths(edits.keySet());
    target.loadPaths(edits.keySet());
    checkNoPaths(
        "has changed",
        edits.keySet().stream()
            .filter(path ->
                !committedPaths.contains(path)
                    && !Objects.equals(base.getFile(path), target.getFile(path))));
    edits
        .values()
        .removeIf(edit ->
            LandedHistory.normalizeEdit(edit)
                .equals(FileEdit.of(edit.path(), target.getFile(edit.path()), null)));
    try (LocalFiles files = workspace.openLocalFiles()) {
      checkNoPaths(
          "tracks the ignored",
          edits.values().stream()
              .filter(FileEdit.Delete.class::isInstance)
              .map(FileEdit::path)
              .filter(files::hasFile));
    }
    if (edits.isEmpty()) {
      throw request.createNoChangesError();
    }
    checkRequiredPaths(workspace, request.requireUnchanged());
    return new Change(
            getTarget(),
            request.author(),
            requireNonNull(request.message()),
            recordRenames(workspace, edits, status, target),
            request.requireUnchanged())
        .withBranch(
            request.branch() != null ? request.branch() : workspace.getState().base().branch());
  }

  /** The renames of {@code status} start at the old base, so they are detected again. */
  private static List<FileEdit> recordRenames(
      Workspace workspace,
      Map<RepositoryPath, FileEdit> edits,
      WorkspaceStatus status,
      PathValues target) {
    List<LocalChange> changes = new ArrayList<>();
    for (FileEdit edit : edits.values()) {
      if (edit instanceof FileEdit.Delete) {
        changes.add(
            new LocalChange(
                edit.path(), FileVersion.ofNullable(target.getFile(edit.path())), null, 0, 0));
      }
    }
    for (LocalChange change : status.scan().changes()) {
      if (change.mode() != null && target.getFile(change.path()) == null) {
        changes.add(
            new LocalChange(
                change.path(), null, change.mode(), change.sizeBytes(), change.changedNanos()));
      }
    }
    try (LocalFiles files = workspace.openLocalFiles()) {
      Map<RepositoryPath, LocalChange> sources =
          LocalRenames.detectRenames(changes, files, workspace::getRepository);
      return edits.values().stream()
          .map(edit -> {
            LocalChange source = sources.get(edit.path());
            return edit instanceof FileEdit.Write write
                ? new FileEdit.Write(
                    write.path(),
                    write.content(),
                    write.mode(),
                    source == null ? null : source.path())
                : edit;
          })
          .toList();
    }
  }

  private void checkNoPaths(String predicate, Stream<RepositoryPath> paths) {
    List<RepositoryPath> found = paths.toList();
    if (!found.isEmpty()) {
      throw new WorkspaceException(describeObstacle(predicate, found));
    }
  }

  /** The draft's guard starts at the land, but the workspace has the files of its old base. */
  private void checkRequiredPaths(Workspace workspace, List<RepositoryPath> paths) {
    Repository repository = workspace.getRepository();
    DraftStack stack = DraftStack.readStack(repository, workspace.getState().base().changeset());
    ChangesetId last = landed.changeset();
    for (int count = 0; !paths.isEmpty() && count < Math.max(1, stack.drafts().size()); count++) {
      last = requireNonNull(repository.readChangeset(last).parent());
    }
    ChangesetId landedParent = last;
    List<RepositoryPath> touchedPaths =
        paths.stream()
            .filter(path ->
                LandedHistory.findFirstTouch(
                        repository, Set.of(path), stack.getBasePosition(), landedParent)
                    != null)
            .toList();
    if (!touchedPaths.isEmpty()) {
      throw new PitonException(
          ErrorCode.CONFLICT, describeObstacle("has changed the required", touchedPaths));
    }
  }

  private String describeObstacle(String predicate, List<RepositoryPath> paths) {
    return "the workspace cannot move to %s, which %s %s; remove the cause, and run piton land again"
        .formatted(landed.changeset(), predicate, WorkspaceException.describePaths(paths));
  }

  private static PathValues readValues(
      Workspace workspace, ChangesetId id, Collection<RepositoryPath> paths) {
    Repository repository = workspace.getRepository();
    PathValues values = new PathValues(repository, repository.readChangeset(id).root());
    values.loadPaths(paths);
    return values;
  }
}
