package dev.piton.workspace;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Change;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.gitconfig.GitSettings;
import dev.piton.workspace.scan.GitConversions;
import dev.piton.workspace.scan.LocalChange;
import dev.piton.workspace.scan.LocalFiles;
import dev.piton.workspace.scan.ScanResult;
import dev.piton.workspace.scan.StatusBuilder;
import dev.piton.workspace.scan.WorkspaceScanner;
import dev.piton.workspace.scan.WorkspaceStatus;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.CommitAttempts;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.MountedFiles;
import dev.piton.workspace.state.PathMarks;
import dev.piton.workspace.state.PendingRebase;
import dev.piton.workspace.state.RootExchange;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.state.WorkspaceState;
import dev.piton.workspace.update.Discarder;
import dev.piton.workspace.update.LostBase;
import dev.piton.workspace.update.UpdateRequest;
import dev.piton.workspace.update.UpdateResult;
import dev.piton.workspace.update.Updater;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A complete workspace, locked until it is closed. Not thread-safe. */
public final class Workspace implements AutoCloseable {
  private final LockedWorkspace locked;
  private final Supplier<Repository> repository;
  private final WorkspaceMarks marks;
  private final RebootReview rebootReview;
  private WorkspaceState state;
  private @Nullable WorkspaceStatus lastStatus;

  private Workspace(LockedWorkspace locked, Supplier<Repository> repository) {
    this.locked = locked;
    this.repository = repository;
    this.state = recoverState(locked);
    this.marks = new WorkspaceMarks(this, locked);
    this.rebootReview = new RebootReview(this, locked);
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
    return open(directory, repository, calls, Map.of());
  }

  /** As above. {@code environment} is the caller's, and locates the user's Git configuration. */
  public static Workspace open(
      Path directory,
      Supplier<Repository> repository,
      SystemCalls calls,
      Map<String, String> environment) {
    Path root = findRoot(directory);
    if (root != null && Layout.isDisplacedRoot(root)) {
      throw new WorkspaceException(
          "a checkout moved this directory; change to the workspace by its path again");
    }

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
        locked.setGitSettings(new GitSettings(root, environment));
        RootExchange.finishInterrupted(locked, requireNonNull(parent));
        Workspace workspace = new Workspace(locked, repository);
        workspace.rebootReview.verifyAfterReboot();
        workspace.marks.removeStaleForcedMarks();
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

  public WorkspaceState getState() {
    return state;
  }

  public WorkspaceMarks getMarks() {
    return marks;
  }

  public RebootReview getRebootReview() {
    return rebootReview;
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
    ScanResult wholeScan = marks.refreshMarks(_ -> false);
    lastStatus =
        StatusBuilder.buildStatus(
            locked, state, repository, wholeScan, paths, this::listUnresolvedPaths);
    if (paths.contains(RepositoryPath.ROOT)) {
      marks.recordFoundMoves(lastStatus.uncertainMoves());
    } else {
      marks.recordPossibleMoves(() -> wholeScan);
    }
    return lastStatus;
  }

  private List<RepositoryPath> listUnresolvedPaths(
      ScanResult scan, Set<RepositoryPath> movedPaths) {
    Set<RepositoryPath> recordedPaths = Set.copyOf(state.unresolvedPaths());
    Set<RepositoryPath> unresolvedPaths = new TreeSet<>(movedPaths);
    Stream.concat(scan.changes().stream().map(LocalChange::path), state.operation().streamPaths())
        .filter(recordedPaths::contains)
        .forEach(unresolvedPaths::add);
    PendingRebase rebase = findPendingRebase();
    if (rebase != null) {
      unresolvedPaths.addAll(rebase.conflictPaths());
      unresolvedPaths.addAll(rebase.displacedPaths());
    }
    return List.copyOf(unresolvedPaths);
  }

  /**
   * Returns the setting by which Git would convert each of {@code changes} that is not confirmed.
   */
  public Map<RepositoryPath, String> findConversions(
      WorkspaceStatus status, List<LocalChange> changes) {
    try (GitConversions finder = new GitConversions(locked, state, repository)) {
      Map<RepositoryPath, String> conversions = finder.findConversions(status, changes);
      PathMarks.CONFIRMED.readPaths(locked).forEach(conversions::remove);
      return conversions;
    }
  }

  private ScanResult scanAllChanges() {
    return WorkspaceScanner.scanChanges(locked, state, repository);
  }

  /** Returns the last result of {@link #getStatus}. */
  public @Nullable WorkspaceStatus findLastStatus() {
    return lastStatus;
  }

  /** Returns those of {@code paths} at or below which the base has a checked-out file. */
  public Set<RepositoryPath> selectTrackedPaths(Collection<RepositoryPath> paths) {
    Set<RepositoryPath> trackedPaths = new HashSet<>();
    try (IndexReader index = locked.openIndex(state, repository);
        LocalFiles files = openLocalFiles()) {
      IndexEntry entry = index.readEntry();
      for (RepositoryPath path : new TreeSet<>(paths)) {
        while (entry != null && entry.path().compareTo(path) < 0 && !path.isBelow(entry.path())) {
          entry = index.readEntry();
        }
        // An unchanged directory of a mount is one entry, and has exactly the base's files.
        if (entry != null
            && (entry.path().isWithin(path)
                || (path.isBelow(entry.path())
                    && MountedFiles.isWholeDirectory(entry)
                    && files.hasPath(path)))) {
          trackedPaths.add(path);
        }
      }
    }
    return trackedPaths;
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
    marks.followMovedMarks(_ -> false);
    List<RepositoryPath> forcedPaths =
        PathMarks.readIncludedPaths(locked, state).stream()
            .filter(path -> !selection.contains(path))
            .toList();
    ScanResult scan = WorkspaceScanner.scanChanges(locked, state, repository, paths, forcedPaths);
    checkPathsExist(paths, scan);
    scan =
        scan.withChanges(Discarder.excludeIgnoredFiles(locked, state, repository, scan.changes()));
    if (isDryRun) {
      return scan;
    }
    List<RepositoryPath> exposedPaths = PathMarks.EXPOSED.readPaths(locked);
    if (!scan.changes().isEmpty()) {
      if (!selection.isSelected()) {
        marks.recordPossibleMoves(this::scanAllChanges);
      }
      Discarder.discardChanges(locked, state, repository, selection, scan.changes());
      state = recoverState(locked);
    }
    PathMarks.FORCED.removePaths(locked, selection::contains);
    PathMarks.ADDED.removePaths(locked, selection::contains);
    marks.removeReviewMarks(selection::contains);
    if (state.unresolvedPaths().stream().anyMatch(selection::contains)) {
      writeState(state.withoutUnresolvedPaths(selection::contains));
    }
    marks.reviewExposedPaths(exposedPaths);
    return scan;
  }

  /** Moves to another base; see {@link Updater}. */
  public UpdateResult update(UpdateRequest request) {
    checkNoPendingLand();
    if (!request.isDryRun()) {
      marks.recordPossibleMoves(this::scanAllChanges);
    }
    return moveBase(request, UnaryOperator.identity());
  }

  /**
   * As {@link #update}, from a base that the server has lost. The files that cannot be replaced
   * stay as they are, and are the conflicts.
   */
  public UpdateResult updateFromLostBase(Revision revision, boolean keepsConflicts) {
    checkNoPendingLand();
    if (locked.isMount()) {
      throw new WorkspaceException(
          LostBase.describeLoss(state.base().changeset())
              + ", and a mount has no copy of it; mount another directory, and copy the edited files there");
    }
    ChangesetId target = revision.resolveId(getRepository());
    LostBase files = LostBase.compareFiles(locked, state, getRepository(), target);
    if (!files.keptPaths().isEmpty() && !keepsConflicts) {
      throw new PitonException(
          ErrorCode.CONFLICT,
          "%s, so %s cannot be merged; nothing was changed, and --merge keeps those files for review"
              .formatted(
                  LostBase.describeLoss(state.base().changeset()),
                  WorkspaceException.describePaths(files.keptPaths())));
    }
    // Every difference is a local change from here on, so a crash must leave it unresolved.
    Set<RepositoryPath> unresolvedPaths = new TreeSet<>(state.unresolvedPaths());
    unresolvedPaths.addAll(files.keptPaths());
    unresolvedPaths.addAll(files.replaceablePaths());
    Base base = state.base().moveTo(target, getRepository().readChangeset(target), revision);
    PathMarks.UNTRACKED_CONFLICTS.addPaths(locked, files.untrackedPaths());
    // No index has the new generation, so the scan lists the target's.
    writeState(
        WorkspaceState.of(base, state.paths(), WorkspaceState.createGeneration())
            .withUnresolvedPaths(unresolvedPaths));
    if (!files.replaceablePaths().isEmpty()) {
      discardChanges(files.replaceablePaths(), false);
    }
    // The lost ignore rules may have hidden a new file.
    Set<RepositoryPath> reviewedPaths = new TreeSet<>(getStatus().listNewFiles());
    reviewedPaths.addAll(state.unresolvedPaths());
    writeState(state.withUnresolvedPaths(reviewedPaths));
    return new UpdateResult(base, files.replaceablePaths().size(), List.of(), files.keptPaths());
  }

  /** As {@link #update}, for a commit or a land, which also clears the pending land. */
  public UpdateResult moveBase(UpdateRequest request, UnaryOperator<WorkspaceState> finishState) {
    marks.followMovedMarks(request.isCommitted());
    List<RepositoryPath> exposedPaths = PathMarks.EXPOSED.readPaths(locked);
    List<RepositoryPath> newFiles = new ArrayList<>();
    UpdateResult result =
        Updater.updateWorkspace(
            locked, state, getRepository(), request, finishState, newFiles::addAll);
    state = recoverState(locked);
    try (LocalFiles files = openLocalFiles()) {
      Predicate<RepositoryPath> isNoNewFile =
          request.isCommitted().or(path -> !files.hasFile(path));
      PathMarks.FORCED.removePaths(locked, isNoNewFile);
      PathMarks.ADDED.removePaths(locked, isNoNewFile);
      newFiles.removeIf(isNoNewFile);
    }
    marks.reviewNewFiles(newFiles);
    marks.removeReviewMarks(request.isCommitted());
    marks.reviewExposedPaths(exposedPaths);
    return result;
  }

  /** Follows a failed update, which may have recorded its intent. Finishes it, or throws. */
  public void reloadState() {
    state = recoverState(locked);
  }

  public void writeState(WorkspaceState newState) {
    locked.writeState(newState);
    state = newState;
  }

  /** As {@link #writeState}, but this command uses {@code newState} even if the write fails. */
  void applyState(WorkspaceState newState) {
    state = newState;
    locked.writeState(newState);
  }

  /** See {@link CommitAttempts#recordAttempt}. */
  public CommitAttempts recordCommitAttempt(String command, Change change) {
    return CommitAttempts.recordAttempt(locked, state.generation(), command, change);
  }

  public List<String> listCommitKeys(String command) {
    return CommitAttempts.readAttempts(locked, command).listKeys();
  }

  public void deleteCommitAttempts(String command) {
    CommitAttempts.deleteAttempts(locked, command);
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
    PendingRebase.writeRebase(locked, state.base(), rebase);
  }

  public void checkNoPendingRebase() {
    PendingRebase rebase = findPendingRebase();
    if (rebase != null && rebase.isCherryPick()) {
      throw new PitonException(
          ErrorCode.CONFLICT,
          "a cherry-pick is in progress; resolve any conflicts and run piton commit --resolved, or leave it with piton update --merge --rev "
              + getState().base().getTip().pinTo(rebase.onto()));
    }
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
