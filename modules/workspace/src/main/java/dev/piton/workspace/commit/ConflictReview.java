package dev.piton.workspace.commit;

import dev.piton.api.Blobs;
import dev.piton.api.Repository;
import dev.piton.merge.ConflictMarkers;
import dev.piton.merge.PathValues;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileMode;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.scan.LocalChange;
import dev.piton.workspace.scan.LocalFiles;
import dev.piton.workspace.scan.WorkspaceStatus;
import dev.piton.workspace.state.PendingRebase;
import dev.piton.workspace.state.WorkspaceException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Keeps conflicts that nobody resolved out of a commit. */
final class ConflictReview {
  private ConflictReview() {}

  /** Throws CONFLICT unless {@code request} confirms a review, and no file has new markers. */
  static void checkResolved(Workspace workspace, WorkspaceStatus status, CommitRequest request) {
    ContentReview.checkNoMasks(workspace, status, request);
    if (!status.unresolvedPaths().isEmpty() && workspace.getRebootReview().hasUnreportedReboot()) {
      workspace.getRebootReview().markRebootReported();
      throw new PitonException(
          ErrorCode.CONFLICT,
          "the machine has restarted, which may have damaged files; review "
              + WorkspaceException.describePaths(workspace.getStatus().unresolvedPaths())
              + ", then pass --resolved");
    }
    ContentReview.checkMoves(workspace, status, request);
    if (!status.unresolvedPaths().isEmpty() && !request.isResolved()) {
      throw new PitonException(
          ErrorCode.CONFLICT,
          "review "
              + WorkspaceException.describePaths(status.unresolvedPaths())
              + ", then pass --resolved");
    }
    if (status.unresolvedPaths().isEmpty() && workspace.getState().unresolvedPaths().isEmpty()) {
      return;
    }
    checkNoIgnoredResolution(workspace, status);
    if (request.isPartial()) {
      workspace.getMarks().markCopiedConflicts(PathSelection.of(request.paths())::contains);
    }
    List<RepositoryPath> markedPaths = findMarkedPaths(workspace, status);
    if (!markedPaths.isEmpty()) {
      throw new PitonException(
          ErrorCode.CONFLICT,
          "conflict markers remain in "
              + WorkspaceException.describePaths(markedPaths)
              + "; nothing was committed");
    }
  }

  /** An ignored file at a conflict that the preview deletes may be its resolution, or private. */
  private static void checkNoIgnoredResolution(Workspace workspace, WorkspaceStatus status) {
    PendingRebase rebase = workspace.findPendingRebase();
    if (rebase == null) {
      return;
    }
    Set<RepositoryPath> paths = new TreeSet<>(rebase.conflictPaths());
    status.scan().changes().forEach(change -> paths.remove(change.path()));
    paths.removeAll(workspace.selectTrackedPaths(paths));
    try (LocalFiles files = workspace.openLocalFiles()) {
      paths.removeIf(path -> !files.hasFile(path));
    }
    if (!paths.isEmpty()) {
      throw new PitonException(
          ErrorCode.CONFLICT,
          "ignored files are at the conflicts "
              + WorkspaceException.describePaths(paths)
              + "; keep each with piton add --force PATH, or move it away to commit its deletion");
    }
  }

  /** Reads every changed file, because one with markers may have been moved or copied. */
  private static List<RepositoryPath> findMarkedPaths(Workspace workspace, WorkspaceStatus status) {
    Repository repository = workspace.getRepository();
    Map<RepositoryPath, LocalChange> candidates = new TreeMap<>();
    List<ChangesetId> originals = List.of(workspace.getState().base().changeset());
    PendingRebase rebase = workspace.findPendingRebase();
    if (rebase != null) {
      originals = List.of(rebase.draft(), rebase.onto());
      PathValues preview = readTree(repository, rebase.preview());
      preview.loadPaths(rebase.conflictPaths());
      for (RepositoryPath path : rebase.conflictPaths()) {
        if (preview.getFile(path) instanceof TreeValue.File file) {
          candidates.put(path, new LocalChange(path, null, file.mode(), file.sizeBytes(), 0));
        }
      }
    }
    status.scan().changes().forEach(change -> candidates.put(change.path(), change));
    List<PathValues> trees = originals.stream().map(id -> readTree(repository, id)).toList();
    List<RepositoryPath> markedPaths = new ArrayList<>();
    try (LocalFiles files = workspace.openLocalFiles()) {
      for (LocalChange file : candidates.values()) {
        if (file.mode() == null
            || file.mode() == FileMode.SYMLINK
            || file.sizeBytes() > ConflictMarkers.MAX_FILE_BYTES) {
          continue;
        }
        long markerCount = ConflictMarkers.countMarkers(files.readContent(file));
        RepositoryPath oldPath = status.renameSources().getOrDefault(file.path(), file).path();
        if (markerCount > 0 && markerCount > countOriginalMarkers(repository, trees, oldPath)) {
          markedPaths.add(file.path());
        }
      }
    }
    return markedPaths;
  }

  /** Markers that a side already had are content, such as a test's data. */
  private static long countOriginalMarkers(
      Repository repository, List<PathValues> trees, RepositoryPath path) {
    return trees.stream()
        .mapToLong(tree ->
            tree.getFile(path) instanceof TreeValue.File file
                    && file.sizeBytes() <= ConflictMarkers.MAX_FILE_BYTES
                ? ConflictMarkers.countMarkers(Blobs.readBytes(repository, file.blob()))
                : 0)
        .max()
        .orElse(0);
  }

  private static PathValues readTree(Repository repository, ChangesetId id) {
    return new PathValues(repository, repository.readChangeset(id).root());
  }
}
