package dev.piton.workspace;

import dev.piton.api.Repository;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.scan.LocalChange;
import dev.piton.workspace.scan.LocalFiles;
import dev.piton.workspace.scan.MissingFiles;
import dev.piton.workspace.scan.MovedMarks;
import dev.piton.workspace.scan.ScanResult;
import dev.piton.workspace.scan.WorkspaceScanner;
import dev.piton.workspace.state.ExposedEntry;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.PathMarks;
import dev.piton.workspace.state.WorkspaceException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps a workspace's {@link PathMarks} and unresolved paths up to date with what the user moves,
 * removes and confirms. Not thread-safe.
 */
public final class WorkspaceMarks {
  private final Workspace workspace;
  private final LockedWorkspace locked;
  private final Supplier<Repository> repository;
  private List<RepositoryPath> newlyExposedPaths = List.of();
  private List<RepositoryPath> newlyIgnoredPaths = List.of();

  WorkspaceMarks(Workspace workspace, LockedWorkspace locked) {
    this.workspace = workspace;
    this.locked = locked;
    this.repository = workspace::getRepository;
  }

  /**
   * Scans everything, and brings the marks up to date with what the user has moved or removed. No
   * mark passes to a path that {@code isCommitted}.
   */
  ScanResult refreshMarks(Predicate<RepositoryPath> isCommitted) {
    ScanResult scan = WorkspaceScanner.scanChanges(locked, workspace.getState(), repository);
    Set<RepositoryPath> unresolvedPaths = new TreeSet<>(workspace.getState().unresolvedPaths());
    List<RepositoryPath> movedPaths =
        MovedMarks.findTargets(locked, workspace.getState(), repository, scan.changes());
    try (LocalFiles files = workspace.openLocalFiles()) {
      if (unresolvedPaths.addAll(movedPaths.stream().filter(isCommitted.negate()).toList())) {
        workspace.applyState(workspace.getState().withUnresolvedPaths(unresolvedPaths));
      }
      PathMarks.UNTRACKED_CONFLICTS.removePaths(locked, path -> !files.hasFile(path));
      PathMarks.FORCED.removePaths(locked, path -> !files.hasFile(path));
      ExposedEntry.writeEntries(locked, scan.exposedEntries());
      Set<RepositoryPath> changedPaths = new HashSet<>();
      scan.changes().forEach(change -> changedPaths.add(change.path()));
      removeReviewMarks(path -> !changedPaths.contains(path));
    } catch (SystemCallException _) {
      // On a read-only or full file system, the next scan derives the same marks again.
    }
    return scan;
  }

  /**
   * A later file at the path of a deleted one was not added. The mark of an unresolved path stays
   * until {@link #refreshMarks} has followed its file.
   */
  void removeStaleForcedMarks() {
    Set<RepositoryPath> unresolvedPaths = Set.copyOf(workspace.getState().unresolvedPaths());
    try (LocalFiles files = workspace.openLocalFiles()) {
      PathMarks.FORCED.removePaths(
          locked, path -> !unresolvedPaths.contains(path) && !files.hasFile(path));
      PathMarks.ADDED.removePaths(locked, path -> !files.hasFile(path));
    } catch (SystemCallException _) {
      // On a read-only or full file system, the next command removes them.
    }
  }

  /** Precedes a command that can remove the evidence that an unresolved file has moved. */
  void followMovedMarks(Predicate<RepositoryPath> isCommitted) {
    try (LocalFiles files = workspace.openLocalFiles()) {
      if (!workspace.getState().unresolvedPaths().stream().allMatch(files::hasFile)) {
        refreshMarks(isCommitted);
      }
    }
    markCopiedConflicts(isCommitted);
  }

  /** Precedes the end of a conflict, after which a commit no longer looks for markers. */
  public void markCopiedConflicts(Predicate<RepositoryPath> isCommitted) {
    if (workspace.getState().unresolvedPaths().isEmpty() && workspace.findPendingRebase() == null) {
      return;
    }
    Set<RepositoryPath> paths = new TreeSet<>(workspace.getState().unresolvedPaths());
    List<LocalChange> changes =
        WorkspaceScanner.scanChanges(locked, workspace.getState(), repository).changes().stream()
            .filter(change -> !paths.contains(change.path()) && !isCommitted.test(change.path()))
            .toList();
    try (LocalFiles files = workspace.openLocalFiles()) {
      if (paths.addAll(MovedMarks.findCopies(files, changes))) {
        workspace.writeState(workspace.getState().withUnresolvedPaths(paths));
      }
    }
  }

  /**
   * Follows a command that may have marked every ignored file, or made a marked directory a tracked
   * one. Its outcome stands in any case.
   */
  void reviewExposedPaths(List<RepositoryPath> earlierPaths) {
    try {
      List<RepositoryPath> markedPaths = PathMarks.EXPOSED.readPaths(locked);
      if (!markedPaths.isEmpty()) {
        ScanResult scan = refreshMarks(_ -> false);
        if (!markedPaths.equals(earlierPaths)) {
          newlyExposedPaths = scan.exposedPaths();
        }
      }
    } catch (PitonException | SystemCallException | WorkspaceException _) {
      // The next full scan narrows the marks.
    }
  }

  /**
   * Returns {@link ScanResult#exposedPaths} if a command of this instance changed the ignore rules.
   */
  public List<RepositoryPath> getNewlyExposedPaths() {
    return newlyExposedPaths;
  }

  /**
   * Follows a new base, before which {@code paths} were new files. Forces the added ones that it
   * ignores. Its outcome stands in any case.
   */
  void reviewNewFiles(List<RepositoryPath> paths) {
    try {
      PathSelection skipped =
          PathSelection.of(
              paths.isEmpty()
                  ? List.of()
                  : WorkspaceScanner.scanChanges(locked, workspace.getState(), repository)
                      .skippedPaths());
      Set<RepositoryPath> addedPaths = Set.copyOf(PathMarks.ADDED.readPaths(locked));
      List<RepositoryPath> ignoredPaths = paths.stream().filter(skipped::contains).toList();
      PathMarks.FORCED.addPaths(
          locked, ignoredPaths.stream().filter(addedPaths::contains).toList());
      newlyIgnoredPaths = ignoredPaths.stream().filter(path -> !addedPaths.contains(path)).toList();
    } catch (PitonException | SystemCallException | WorkspaceException _) {
      newlyIgnoredPaths = List.of();
    }
  }

  /** Returns the new files that the rules of a base which this instance moved to now ignore. */
  public List<RepositoryPath> getNewlyIgnoredPaths() {
    return newlyIgnoredPaths;
  }

  /** Precedes a new base. An update must not fail for what would stop only a commit. */
  void recordPossibleMoves(Supplier<ScanResult> scanner) {
    try {
      MissingFiles.recordMoves(locked, workspace.getState(), repository, scanner.get());
    } catch (PitonException | SystemCallException | WorkspaceException _) {
      // A commit still applies the evidence that remains.
    }
  }

  /** An editor may yet replace a moved file's inode and content. */
  void recordFoundMoves(Map<RepositoryPath, RepositoryPath> moves) {
    try {
      MissingFiles.writeMoves(locked, moves);
    } catch (SystemCallException _) {
      // On a read-only or full file system, a commit applies the evidence that remains.
    }
  }

  /** Records that the user has been shown why {@code paths} stop a commit. */
  public void markReported(Set<RepositoryPath> paths) {
    try {
      if (!areReported(paths)) {
        PathMarks.REPORTED.addPaths(locked, paths);
      }
    } catch (SystemCallException _) {
      // In a read-only workspace, a later command names the paths again.
    }
  }

  public boolean areReported(Set<RepositoryPath> paths) {
    return Set.copyOf(PathMarks.REPORTED.readPaths(locked)).containsAll(paths);
  }

  void removeReviewMarks(Predicate<RepositoryPath> isRemoved) {
    PathMarks.REPORTED.removePaths(locked, isRemoved);
    PathMarks.CONFIRMED.removePaths(locked, isRemoved);
  }

  /**
   * With {@code isForced}, makes the ignored files under {@code paths} local changes. It also
   * confirms the files at exactly those paths, and the reported ones below them.
   */
  public void addPaths(List<RepositoryPath> paths, boolean isForced) {
    if (!PathMarks.EXPOSED.readPaths(locked).isEmpty()) {
      refreshMarks(_ -> false);
    }
    Set<RepositoryPath> reportedPaths = Set.copyOf(PathMarks.REPORTED.readPaths(locked));
    WorkspaceScanner.checkAddable(
        locked,
        workspace.getState(),
        repository,
        paths.stream().filter(path -> !isForced || !reportedPaths.contains(path)).toList(),
        isForced);
    if (isForced) {
      PathMarks.FORCED.addPaths(
          locked, WorkspaceScanner.listNewFiles(locked, workspace.getState(), repository, paths));
      PathSelection selection = PathSelection.of(paths);
      try (LocalFiles files = workspace.openLocalFiles()) {
        PathMarks.CONFIRMED.addPaths(
            locked,
            Stream.concat(
                    paths.stream().filter(files::hasFile),
                    reportedPaths.stream().filter(selection::contains))
                .toList());
        PathMarks.EXPOSED.removePaths(
            locked, path -> selection.contains(path) && !files.hasFile(path));
      }
    } else {
      PathMarks.ADDED.addPaths(
          locked,
          WorkspaceScanner.scanChanges(locked, workspace.getState(), repository, paths, List.of())
              .listNewFiles());
    }
  }
}
