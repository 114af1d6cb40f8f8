package dev.piton.workspace;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.model.ErrorCode;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.scan.LocalChange;
import dev.piton.workspace.scan.LocalFiles;
import dev.piton.workspace.scan.LocalRenames;
import dev.piton.workspace.scan.ScanResult;
import dev.piton.workspace.scan.WorkspaceScanner;
import dev.piton.workspace.scan.WorkspaceStatus;
import dev.piton.workspace.state.BootId;
import dev.piton.workspace.state.ForcedPaths;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.PendingRebase;
import dev.piton.workspace.state.RootExchange;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.state.WorkspaceState;
import dev.piton.workspace.update.Discarder;
import dev.piton.workspace.update.UpdateRequest;
import dev.piton.workspace.update.UpdateResult;
import dev.piton.workspace.update.Updater;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A complete workspace, locked until it is closed. Not thread-safe. */
public final class Workspace implements AutoCloseable {
  private final LockedWorkspace locked;
  private final Supplier<Repository> repository;
  private WorkspaceState state;
  private @Nullable WorkspaceStatus lastStatus;

  private Workspace(LockedWorkspace locked, Supplier<Repository> repository) {
    this.locked = locked;
    this.repository = repository;
    this.state = recoverState(locked);
  }

  /** Returns the innermost workspace root at or above the absolute {@code directory}, or null. */
  public static @Nullable Path findRoot(Path directory) {
    for (Path path = directory; path.getParent() != null; path = path.getParent()) {
      if (Files.isDirectory(path.resolve(Layout.METADATA))) {
        return path;
      }
    }
    return null;
  }

  /**
   * Opens the workspace around {@code directory}, finishing an interrupted update first. {@code
   * repository} is called only when an operation needs the server.
   */
  public static Workspace open(Path directory, Supplier<Repository> repository, SystemCalls calls) {
    Path root = findRoot(directory);
    try (Directory parent =
        root == null ? null : Directory.findPath(calls, requireNonNull(root.getParent()))) {
      LockedWorkspace locked =
          root == null || parent == null
              ? null
              : LockedWorkspace.lockChild(parent, String.valueOf(root.getFileName()));
      if (locked == null) {
        throw new WorkspaceException(
            directory + " is not in a workspace; piton checkout creates one");
      }
      try {
        locked.setWorkingDirectory(requireNonNull(root), directory);
        RootExchange.finishInterrupted(locked, requireNonNull(parent));
        Workspace workspace = new Workspace(locked, repository);
        workspace.verifyAfterReboot();
        return workspace;
      } catch (RuntimeException | Error e) {
        locked.close();
        throw e;
      }
    }
  }

  private static WorkspaceState recoverState(LockedWorkspace locked) {
    WorkspaceState state = locked.recoverState();
    if (state == null) {
      throw new WorkspaceException(
          locked.getRoot().describeChild("") + " has no complete checkout; run piton checkout");
    }
    return state;
  }

  /**
   * Checked-out files are not synced, so a power failure can truncate them. A file that differs and
   * was not touched since the state was written must not be landed as if it were an edit.
   */
  private void verifyAfterReboot() {
    if (state.bootId().equals(BootId.getCurrent())) {
      return;
    }
    long writtenNanos =
        requireNonNull(locked.getMetadata().findStatus(Layout.STATE)).changedNanos();
    Set<RepositoryPath> unresolvedPaths = new TreeSet<>(state.unresolvedPaths());
    for (LocalChange change : WorkspaceScanner.scanChanges(locked, state, repository).changes()) {
      if (change.base() != null && change.mode() != null && change.changedNanos() <= writtenNanos) {
        unresolvedPaths.add(change.path());
      }
    }
    writeState(state.withUnresolvedPaths(unresolvedPaths));
  }

  public WorkspaceState getState() {
    return state;
  }

  public Repository getRepository() {
    return repository.get();
  }

  public LocalFiles openLocalFiles() {
    return new LocalFiles(locked.getRoot());
  }

  /** Returns whether {@code .piton/saved} holds local files that an update moved away. */
  public boolean hasSavedFiles() {
    return locked.hasSavedFiles();
  }

  public WorkspaceStatus getStatus() {
    return getStatusOf(List.of(RepositoryPath.ROOT));
  }

  /** Returns the status at or below {@code paths}. A rename needs both of its paths there. */
  public WorkspaceStatus getStatusOf(List<RepositoryPath> paths) {
    ScanResult scan = WorkspaceScanner.scanChanges(locked, state, repository).selectPaths(paths);
    Set<RepositoryPath> recordedPaths = Set.copyOf(state.unresolvedPaths());
    Set<RepositoryPath> unresolvedPaths = new TreeSet<>();
    scan.changes().stream()
        .map(LocalChange::path)
        .filter(recordedPaths::contains)
        .forEach(unresolvedPaths::add);
    PendingRebase rebase = findPendingRebase();
    if (rebase != null) {
      unresolvedPaths.addAll(rebase.conflictPaths());
    }
    try (LocalFiles files = openLocalFiles()) {
      lastStatus =
          new WorkspaceStatus(
                  scan,
                  LocalRenames.detectRenames(scan.changes(), files, repository),
                  List.copyOf(unresolvedPaths))
              .inheritModes(locked.getExecutableBit());
      return lastStatus;
    }
  }

  /** Returns the last result of {@link #getStatus}. */
  public @Nullable WorkspaceStatus findLastStatus() {
    return lastStatus;
  }

  /** With {@code isForced}, makes the ignored files under {@code paths} local changes. */
  public void addPaths(List<RepositoryPath> paths, boolean isForced) {
    WorkspaceScanner.checkAddable(locked, state, repository, paths, isForced);
    if (isForced) {
      ForcedPaths.addPaths(
          locked,
          WorkspaceScanner.scanChanges(locked, state, repository, paths, paths).changes().stream()
              .filter(change -> change.base() == null)
              .map(LocalChange::path)
              .toList());
    }
  }

  /** Throws for a path that is neither on disk nor has a change in {@code scan}. */
  public void checkPathsExist(List<RepositoryPath> paths, ScanResult scan) {
    NavigableSet<RepositoryPath> changedPaths = new TreeSet<>();
    scan.changes().forEach(change -> changedPaths.add(change.path()));
    try (LocalFiles files = openLocalFiles()) {
      for (RepositoryPath path : paths) {
        RepositoryPath next = changedPaths.ceiling(path);
        if ((next == null || !next.isWithin(path)) && !files.hasPath(path)) {
          throw new WorkspaceException(
              "path="
                  + PitonException.quoteValue(path.toString())
                  + " does not exist in the workspace; a path starts at the repository root and is not a pattern");
        }
      }
    }
  }

  /**
   * Discards and returns the local changes at or below {@code paths}. An ignored file that was
   * added by force stays on disk, and is ignored again.
   */
  public ScanResult discardChanges(List<RepositoryPath> paths, boolean isDryRun) {
    checkNoPendingLand();
    PathSelection selection = PathSelection.of(paths);
    List<RepositoryPath> forcedPaths =
        ForcedPaths.readPaths(locked).stream().filter(path -> !selection.contains(path)).toList();
    ScanResult scan = WorkspaceScanner.scanChanges(locked, state, repository, paths, forcedPaths);
    checkPathsExist(paths, scan);
    if (isDryRun) {
      return scan;
    }
    if (!scan.changes().isEmpty()) {
      Discarder.discardChanges(locked, state, repository, selection, scan.changes());
      state = recoverState(locked);
    }
    ForcedPaths.removePaths(locked, selection::contains);
    return scan;
  }

  /** Moves to another base; see {@link Updater}. */
  public UpdateResult update(UpdateRequest request) {
    checkNoPendingLand();
    return moveBase(request, UnaryOperator.identity());
  }

  /** As {@link #update}, for a commit or a land, which also clears the pending land. */
  public UpdateResult moveBase(UpdateRequest request, UnaryOperator<WorkspaceState> finishState) {
    UpdateResult result =
        Updater.updateWorkspace(locked, state, getRepository(), request, finishState);
    state = recoverState(locked);
    ForcedPaths.removePaths(locked, request.isCommitted());
    return result;
  }

  public void writeState(WorkspaceState newState) {
    locked.writeState(newState);
    state = newState;
  }

  public void checkNoPendingLand() {
    if (state.pendingLand() != null) {
      throw new WorkspaceException("an earlier land is not settled; run piton land again");
    }
  }

  public @Nullable PendingRebase findPendingRebase() {
    return PendingRebase.findRebase(locked, state.base());
  }

  /** Null removes the record. */
  public void writePendingRebase(@Nullable PendingRebase rebase) {
    PendingRebase.writeRebase(locked, rebase);
  }

  public void checkNoPendingRebase() {
    PendingRebase rebase = findPendingRebase();
    if (rebase != null) {
      throw new PitonException(
          ErrorCode.CONFLICT,
          "a rebase has conflicts at "
              + WorkspaceException.describePaths(rebase.conflictPaths())
              + "; resolve them and run piton commit --resolved, or return to the draft with"
              + " piton update --rev "
              + rebase.draft());
    }
  }

  @Override
  public void close() {
    locked.close();
  }
}
