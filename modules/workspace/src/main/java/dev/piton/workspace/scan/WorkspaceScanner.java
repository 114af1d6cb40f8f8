package dev.piton.workspace.scan;

import dev.piton.api.Repository;
import dev.piton.model.FileMode;
import dev.piton.model.Limits;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Utf8;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.state.WorkspaceState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Compares the disk with the index in one ordered pass over both. */
public final class WorkspaceScanner {
  /** Enough for a message. */
  private static final int MAX_REPORTED_FILE_COUNT = 21;

  private final IndexReader index;
  private final ContentVerifier verifier;
  private final @Nullable IgnoreRules ignoreRules;
  private final int maxResultCount;
  private final ScanResult result =
      new ScanResult(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  private int position;

  private WorkspaceScanner(
      LockedWorkspace workspace,
      IndexReader index,
      @Nullable IgnoreRules ignoreRules,
      int maxResultCount) {
    this.index = index;
    this.verifier = new ContentVerifier(workspace);
    this.ignoreRules = ignoreRules;
    this.maxResultCount = maxResultCount;
  }

  /** Returns what a commit would record. Throws TOO_LARGE past the limit of one change. */
  public static ScanResult scanChanges(
      LockedWorkspace workspace, WorkspaceState state, Supplier<Repository> repository) {
    try (IndexReader index = workspace.openIndex(state, repository);
        IgnoreRules ignoreRules = new IgnoreRules(workspace.getRoot(), state, repository)) {
      WorkspaceScanner scanner =
          new WorkspaceScanner(workspace, index, ignoreRules, Limits.MAX_CHANGE_FILE_COUNT + 1);
      ScanResult result = scanner.scanRoot(workspace, state);
      Limits.checkLimit(
          "changed files count", scanner.getResultCount(), Limits.MAX_CHANGE_FILE_COUNT);
      return result;
    }
  }

  /** Returns the first few paths at which a checkout would lose data, ignored files included. */
  public static List<String> findLocalData(
      LockedWorkspace workspace, WorkspaceState state, Repository repository) {
    try (IndexReader index = workspace.openIndex(state, () -> repository)) {
      return new WorkspaceScanner(workspace, index, null, MAX_REPORTED_FILE_COUNT)
          .scanRoot(workspace, state)
          .listPaths();
    }
  }

  private ScanResult scanRoot(LockedWorkspace workspace, WorkspaceState state) {
    try (verifier) {
      scanDirectory(workspace.getRoot(), RepositoryPath.ROOT, PathSelection.of(state.paths()));
      verifier.finishVerification(state, result.changes());
    }
    result.changes().sort(Comparator.comparing(LocalChange::path));
    return result;
  }

  private int getResultCount() {
    return result.changes().size()
        + verifier.getChangeCount()
        + result.outsidePaths().size()
        + result.unsupportedPaths().size();
  }

  private void scanDirectory(
      Directory directory, RepositoryPath path, @Nullable PathSelection selection) {
    WorkspaceException.checkNotInterrupted();
    for (String name : directory.listNames()) {
      IndexEntry entry = peekEntryBelow(path);
      int order = 1;
      while (entry != null
          && (order = Utf8.compare(entry.path().getComponentBelow(path), name)) < 0) {
        reportDeletion(entry);
        entry = peekEntryBelow(path);
      }
      if (getResultCount() >= maxResultCount) {
        return;
      }
      PathSelection childSelection = selection == null ? null : selection.getRecursiveChild(name);
      if (entry != null && order == 0) {
        scanTracked(directory, path, name, entry, childSelection);
      } else if (!path.isRoot() || !Layout.isReserved(directory, name)) {
        scanUntracked(directory, path, name, childSelection);
      }
    }
    reportDeletionsBelow(path);
  }

  /** {@code entry} is at or below the child {@code name}. */
  private void scanTracked(
      Directory directory,
      RepositoryPath parent,
      String name,
      IndexEntry entry,
      @Nullable PathSelection selection) {
    RepositoryPath path = parent.resolve(name);
    if (!entry.path().equals(path)) {
      try (Directory child = directory.findDirectory(name)) {
        if (child != null) {
          scanDirectory(child, path, selection);
        } else {
          scanUntracked(directory, parent, name, selection);
          reportDeletionsBelow(path);
        }
      }
      return;
    }
    FileStatus status = directory.findStatus(name);
    FileMode mode = status == null ? null : status.getFileMode();
    if (mode == FileMode.DIRECTORY && entry.version().mode() == FileMode.SUBMODULE) {
      skipEntry();
      // The content of a submodule is never committed, but a checkout would discard it.
      if (ignoreRules == null) {
        scanUntracked(directory, parent, name, selection);
      }
    } else if (status == null || mode == null || mode == FileMode.DIRECTORY) {
      reportDeletion(entry);
      scanUntracked(directory, parent, name, selection);
    } else {
      verifier.verifyFile(position, entry, directory, status);
      skipEntry();
    }
  }

  private void scanUntracked(
      Directory directory, RepositoryPath parent, String name, @Nullable PathSelection selection) {
    FileStatus status = directory.findStatus(name);
    if (status == null
        || (ignoreRules != null && ignoreRules.isIgnored(parent, name, status.isDirectory()))) {
      return;
    }
    RepositoryPath path = Layout.resolveIfLegal(parent, name);
    FileMode mode = status.getFileMode();
    if (path == null || mode == null) {
      // As in Git, sockets and pipes are invisible to a commit.
      if (mode != null || ignoreRules == null) {
        result.unsupportedPaths().add(parent.isRoot() ? name : parent + "/" + name);
      }
    } else if (mode == FileMode.DIRECTORY) {
      try (Directory child = directory.openDirectory(name)) {
        scanDirectory(child, path, selection);
      }
    } else if (selection != null && selection.isSelected()) {
      result
          .changes()
          .add(new LocalChange(path, null, mode, status.sizeBytes(), status.changedNanos()));
    } else {
      result.outsidePaths().add(path);
    }
  }

  private @Nullable IndexEntry peekEntryBelow(RepositoryPath path) {
    IndexEntry entry = getResultCount() < maxResultCount ? index.peekEntry() : null;
    return entry != null && entry.path().isBelow(path) ? entry : null;
  }

  private void reportDeletionsBelow(RepositoryPath path) {
    for (IndexEntry entry; (entry = peekEntryBelow(path)) != null; ) {
      reportDeletion(entry);
    }
  }

  private void reportDeletion(IndexEntry entry) {
    result.changes().add(new LocalChange(entry.path(), entry.version(), null, 0, 0));
    skipEntry();
  }

  private void skipEntry() {
    index.readEntry();
    position++;
  }
}
