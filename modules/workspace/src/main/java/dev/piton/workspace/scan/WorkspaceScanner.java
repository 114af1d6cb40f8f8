package dev.piton.workspace.scan;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.model.FileMode;
import dev.piton.model.Limits;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Utf8;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.Errno;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.state.DirtyDirectories;
import dev.piton.workspace.state.ExecutableBit;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.MountedFiles;
import dev.piton.workspace.state.PathMarks;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.state.WorkspaceState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Compares the disk with the index in one ordered pass over both. */
public final class WorkspaceScanner {
  private static final int MAX_RESULT_COUNT = Limits.MAX_CHANGE_FILE_COUNT + 1;

  /**
   * A directory that the scan has entered.
   *
   * @param selection the checked-out paths at or below it
   * @param scanned the paths to scan at or below it
   * @param forced the forced paths at or below it
   * @param nestedRoot the root of the nested repository that it is within
   */
  private record Scope(
      Directory directory,
      RepositoryPath path,
      @Nullable PathSelection selection,
      PathSelection scanned,
      @Nullable PathSelection forced,
      @Nullable RepositoryPath nestedRoot) {
    Scope enterChild(Directory child, RepositoryPath childPath, boolean isRoot) {
      String name = childPath.getName();
      return new Scope(
          child,
          childPath,
          selection == null ? null : selection.getRecursiveChild(name),
          requireNonNull(scanned.getRecursiveChild(name)),
          // Forcing a directory does not reach into the repositories beneath it.
          forced == null ? null : isRoot ? forced.getChild(name) : forced.getRecursiveChild(name),
          isRoot ? childPath : nestedRoot);
    }
  }

  private final IndexReader index;
  private final ExecutableBit executableBit;
  private final ContentVerifier verifier;
  private final IgnoreRules ignoreRules;
  private final PathSelection scanned;
  private final ExposedEntries exposed;
  private final boolean forcesDirectories;
  private final ScanResult result;
  private final Set<RepositoryPath> nestedRoots = new TreeSet<>();
  private DirtyDirectories dirty = DirtyDirectories.createAll();
  private int position;

  private WorkspaceScanner(
      LockedWorkspace workspace,
      IndexReader index,
      IgnoreRules ignoreRules,
      PathSelection scanned,
      boolean forcesDirectories) {
    this.exposed = new ExposedEntries(workspace);
    this.result =
        new ScanResult(
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            exposed.getEntries(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>());
    this.forcesDirectories = forcesDirectories;
    this.scanned = scanned;
    this.index = index;
    this.verifier = new ContentVerifier(workspace);
    this.executableBit = workspace.getExecutableBit();
    this.ignoreRules = ignoreRules;
  }

  /** Returns what a commit would record. Throws TOO_LARGE past the limit of one change. */
  public static ScanResult scanChanges(
      LockedWorkspace workspace, WorkspaceState state, Supplier<Repository> repository) {
    return scanChanges(
        workspace,
        state,
        repository,
        List.of(RepositoryPath.ROOT),
        PathMarks.readIncludedPaths(workspace, state));
  }

  /**
   * As above, but looks only at {@code paths}. The ignored files at exactly {@code forcedPaths}
   * count as new files.
   */
  public static ScanResult scanChanges(
      LockedWorkspace workspace,
      WorkspaceState state,
      Supplier<Repository> repository,
      List<RepositoryPath> paths,
      List<RepositoryPath> forcedPaths) {
    return runScan(workspace, state, repository, paths, forcedPaths, false);
  }

  /** Returns the new files at or below {@code paths}, whether or not they are ignored. */
  public static List<RepositoryPath> listNewFiles(
      LockedWorkspace workspace,
      WorkspaceState state,
      Supplier<Repository> repository,
      List<RepositoryPath> paths) {
    return runScan(workspace, state, repository, paths, paths, true).listNewFiles();
  }

  /**
   * Precedes a change of the ignore rules, so that it turns no ignored file into a local change.
   * Returns the new files.
   */
  public static List<RepositoryPath> markIgnoredFiles(
      LockedWorkspace workspace, WorkspaceState state, Supplier<Repository> repository) {
    ScanResult scan =
        runScan(workspace, state, repository, List.of(RepositoryPath.ROOT), List.of(), false);
    PathMarks.EXPOSED.addPaths(workspace, scan.skippedPaths());
    PathMarks.EXPOSED.addPaths(workspace, scan.exposedPaths());
    return scan.listNewFiles();
  }

  private static ScanResult runScan(
      LockedWorkspace workspace,
      WorkspaceState state,
      Supplier<Repository> repository,
      List<RepositoryPath> paths,
      List<RepositoryPath> forcedPaths,
      boolean forcesDirectories) {
    try (IndexReader index = workspace.openIndex(state, repository);
        IgnoreRules ignoreRules = new IgnoreRules(workspace, state, repository)) {
      WorkspaceScanner scanner =
          new WorkspaceScanner(
              workspace, index, ignoreRules, PathSelection.of(paths), forcesDirectories);
      ScanResult result = scanner.scanRoot(workspace, state, PathSelection.of(forcedPaths));
      Limits.checkLimit(
          "changed files count", scanner.getResultCount(), Limits.MAX_CHANGE_FILE_COUNT);
      return result.selectPaths(paths);
    }
  }

  /**
   * Throws unless each of {@code paths} is on disk and checked out, and, without {@code isForced},
   * is not ignored.
   */
  public static void checkAddable(
      LockedWorkspace workspace,
      WorkspaceState state,
      Supplier<Repository> repository,
      List<RepositoryPath> paths,
      boolean isForced) {
    PathSelection selection = PathSelection.of(state.paths());
    PathSelection exposed = PathSelection.of(PathMarks.EXPOSED.readPaths(workspace));
    try (DirectoryCursor cursor = new DirectoryCursor(workspace.getRoot());
        IgnoreRules rules = new IgnoreRules(workspace, state, repository)) {
      for (RepositoryPath path : paths.stream().filter(path -> !path.isRoot()).toList()) {
        Directory parent = cursor.findParent(path);
        FileStatus status = parent == null ? null : parent.findStatus(path.getName());
        String field = "path=" + PitonException.quoteValue(path.toString());
        if (status == null) {
          throw new WorkspaceException(
              field + " does not exist; a path starts at the repository root");
        } else if (!status.isDirectory() && !selection.contains(path)) {
          throw new WorkspaceException(
              field + " is outside the checked-out paths; piton update --add PATH includes it");
        } else if (!isForced
            && rules.isIgnored(path.getParent(), path.getName(), status.isDirectory())) {
          throw new WorkspaceException(field + " is ignored; --force adds it");
        } else if (!isForced && exposed.contains(path)) {
          throw new WorkspaceException(field + " was ignored by earlier rules; --force adds it");
        }
      }
    }
  }

  private ScanResult scanRoot(
      LockedWorkspace workspace, WorkspaceState state, @Nullable PathSelection forced) {
    Directory root = workspace.getRoot();
    PathSelection selection = PathSelection.of(state.paths());
    // A mount's index has only its changed directories already.
    if (scanned.isSelected() && !workspace.isMount()) {
      dirty = workspace.findDirtyDirectories(state, null);
    }
    try (verifier) {
      scanDirectory(
          new Scope(root, RepositoryPath.ROOT, selection, scanned, forced, null), root.listNames());
      verifier.finishVerification(state, result.changes());
    }
    result.changes().sort(Comparator.comparing(LocalChange::path));
    result.nestedPaths().addAll(nestedRoots);
    return result;
  }

  private int getResultCount() {
    return result.changes().size()
        + verifier.getChangeCount()
        + result.outsidePaths().size()
        + result.unsupportedPaths().size();
  }

  private void scanDirectory(Scope scope, List<String> names) {
    WorkspaceException.checkNotInterrupted();
    RepositoryPath path = scope.path;
    for (String name : names) {
      if (scope.scanned.getRecursiveChild(name) == null) {
        continue;
      }
      IndexEntry entry = peekEntryBelow(path);
      int order = 1;
      while (entry != null
          && (order = Utf8.compare(entry.path().getComponentBelow(path), name)) < 0) {
        reportDeletion(entry);
        entry = peekEntryBelow(path);
      }
      if (getResultCount() >= MAX_RESULT_COUNT) {
        return;
      }
      if (entry != null && order == 0) {
        scanTracked(scope, name, entry);
      } else if (!path.isRoot() || !Layout.isReserved(scope.directory, name)) {
        scanUntracked(scope, name);
      }
    }
    reportDeletionsBelow(path);
  }

  /** {@code entry} is at or below the child {@code name}. */
  private void scanTracked(Scope scope, String name, IndexEntry entry) {
    Directory directory = scope.directory;
    RepositoryPath path = scope.path.resolve(name);
    if (!entry.path().equals(path)) {
      if (!dirty.mayDifferWithin(path)) {
        position += index.skipSubtree(path);
        return;
      }
      try (Directory child = directory.findDirectory(name)) {
        if (child != null) {
          scanChild(scope, child, path, false);
        } else {
          scanUntracked(scope, name);
          reportDeletionsBelow(path);
        }
      }
      return;
    }
    if (!dirty.mayHaveChangedFile(scope.path)) {
      skipEntry();
      return;
    }
    FileStatus status = directory.findStatus(name);
    FileMode mode = status == null ? null : status.getFileMode();
    if (mode == FileMode.DIRECTORY && entry.version().mode() == FileMode.SUBMODULE) {
      skipEntry();
      scanSubmodule(scope, entry);
    } else if (status == null || mode == null || mode == FileMode.DIRECTORY) {
      reportDeletion(entry);
      scanUntracked(scope, name);
    } else {
      verifier.verifyFile(position, entry, directory, status);
      skipEntry();
    }
  }

  private void scanUntracked(Scope scope, String name) {
    FileStatus status = scope.directory.findStatus(name);
    if (status == null || isMetadata(name)) {
      if (name.equals(".git")) {
        result.gitParents().add(scope.path);
      }
      return;
    }
    RepositoryPath path = Layout.resolveIfLegal(scope.path, name);
    FileMode mode = status.getFileMode();
    if (!isForced(scope, name, status)) {
      if (tryExclude(scope, name, path, status)) {
        return;
      }
    } else if (path != null) {
      // A forced file keeps its mark, for a discard to leave it out again.
      exposed.tryAddEntry(path, status);
    }
    if (path == null || mode == null) {
      // As in Git, sockets and pipes are invisible to a commit.
      if (mode != null) {
        result.unsupportedPaths().add(scope.path.isRoot() ? name : scope.path + "/" + name);
      }
    } else if (mode == FileMode.DIRECTORY) {
      try (Directory child = scope.directory.openDirectory(name)) {
        scanChild(scope, child, path, true);
      }
    } else {
      PathSelection selection =
          scope.selection == null ? null : scope.selection.getRecursiveChild(name);
      reportAddition(path, status, selection != null && selection.isSelected());
    }
  }

  private static boolean isMetadata(String name) {
    return name.equals(".git") || name.equals(Layout.METADATA) || Layout.isStagingName(name);
  }

  /** A stored mark names one file, and says nothing of a directory that has taken its path. */
  private boolean isForced(Scope scope, String name, FileStatus status) {
    if (scope.forced == null) {
      return false;
    }
    if (forcesDirectories) {
      return scope.forced.getRecursiveChild(name) != null;
    }
    PathSelection child = scope.forced.getChild(name);
    return child != null && (status.isDirectory() ? child.hasChildren() : child.isSelected());
  }

  /** Records an untracked entry that is no local change. Returns false for any other. */
  private boolean tryExclude(
      Scope scope, String name, @Nullable RepositoryPath path, FileStatus status) {
    boolean isIgnored = ignoreRules.isIgnored(scope.path, name, status.isDirectory());
    if (scope.nestedRoot != null) {
      if (!isIgnored) {
        nestedRoots.add(scope.nestedRoot);
      }
      if (path != null) {
        result.skippedPaths().add(path);
      }
      return true;
    }
    if (path == null) {
      return isIgnored;
    }
    if (!isIgnored) {
      if (status.getFileMode() == null
          || !exposed.tryAddEntry(path, status)
          || status.isDirectory()) {
        return false;
      }
    }
    (isIgnored ? result.skippedPaths() : result.exposedPaths()).add(path);
    return true;
  }

  private void scanChild(Scope parent, Directory child, RepositoryPath path, boolean isNew) {
    List<String> names = child.listNames();
    boolean isRoot =
        isNew
            ? names.stream().anyMatch(Layout::isRepositoryMetadata)
            : Layout.isCheckoutRoot(child, names);
    if (isNew && names.isEmpty()) {
      result.emptyDirectories().add(path);
    }
    scanDirectory(parent.enterChild(child, path, isRoot), names);
  }

  /**
   * A submodule's directory is a nested repository, which is not reported while it holds a clone. A
   * file that is forced or conflicts there replaces the submodule.
   */
  private void scanSubmodule(Scope parent, IndexEntry entry) {
    RepositoryPath path = entry.path();
    int earlierCount = result.changes().size();
    try (Directory child =
        MountedFiles.isWholeDirectory(entry)
            ? null
            : parent.directory.findDirectory(path.getName())) {
      List<String> names = child == null ? List.of() : child.listNames();
      if (child != null) {
        scanDirectory(parent.enterChild(child, path, true), names);
      }
      if (names.stream().anyMatch(Layout::isRepositoryMetadata)) {
        nestedRoots.remove(path);
        result.gitParents().remove(path);
      }
    } catch (SystemCallException e) {
      if (e.getErrno() != Errno.EACCES) {
        throw e;
      }
    }
    if (result.changes().size() > earlierCount) {
      result.changes().add(new LocalChange(path, entry.version(), null, 0, 0));
    }
  }

  private void reportAddition(RepositoryPath path, FileStatus status, boolean isCheckedOut) {
    if (isCheckedOut) {
      FileMode mode = executableBit.resolveMode(requireNonNull(status.getFileMode()), null);
      result
          .changes()
          .add(new LocalChange(path, null, mode, status.sizeBytes(), status.changedNanos()));
    } else {
      result.outsidePaths().add(path);
    }
  }

  private @Nullable IndexEntry peekEntryBelow(RepositoryPath path) {
    IndexEntry entry = getResultCount() < MAX_RESULT_COUNT ? index.peekEntry() : null;
    return entry != null && entry.path().isBelow(path) ? entry : null;
  }

  private void reportDeletionsBelow(RepositoryPath path) {
    for (IndexEntry entry; (entry = peekEntryBelow(path)) != null; ) {
      reportDeletion(entry);
    }
  }

  private void reportDeletion(IndexEntry entry) {
    if (scanned.contains(entry.path())) {
      MountedFiles.checkIsFile(entry);
      result.changes().add(new LocalChange(entry.path(), entry.version(), null, 0, 0));
    }
    skipEntry();
  }

  private void skipEntry() {
    index.readEntry();
    position++;
  }
}
