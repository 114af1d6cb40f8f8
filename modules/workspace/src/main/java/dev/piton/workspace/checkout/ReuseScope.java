package dev.piton.workspace.checkout;

import dev.piton.api.Repository;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryAccess;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.DirtyDirectories;
import dev.piton.workspace.state.IndexReader;
import dev.piton.workspace.state.IndexSummary;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.WorkspaceState;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The directories that the plan of a large workspace lists file by file: those that differ from the
 * index on disk. Elsewhere it has only the files that the new changeset changes. Not thread-safe.
 */
final class ReuseScope {
  /**
   * About 500 files. Listing fewer costs less than comparing two changesets after the read of main.
   */
  private static final long MIN_INDEX_BYTES = 32 << 10;

  /** The differences are held in memory. With more, most directories would be listed anyway. */
  private static final int MAX_DIFFERENCE_COUNT = 5000;

  private final LockedWorkspace workspace;
  private final WorkspaceState state;
  private final Base base;
  private final DirtyDirectories dirty;
  private final List<TreeDiff.Difference> differences;
  private final List<RepositoryPath> expandedSubtrees = new ArrayList<>();

  private ReuseScope(
      LockedWorkspace workspace,
      WorkspaceState state,
      Base base,
      DirtyDirectories dirty,
      List<TreeDiff.Difference> differences) {
    this.workspace = workspace;
    this.state = state;
    this.base = base;
    this.dirty = dirty;
    this.differences = differences;
  }

  /**
   * Returns null if the plan must list every file. A directory without a given {@code access} is
   * listed too.
   */
  static @Nullable ReuseScope findScope(
      Repository repository,
      Download download,
      LockedWorkspace workspace,
      WorkspaceState state,
      @Nullable DirectoryAccess access) {
    if (!state.paths().equals(download.getPaths())
        || workspace.getMetadata().getChildStatus(Layout.INDEX).sizeBytes() < MIN_INDEX_BYTES) {
      return null;
    }
    // This overlaps the read of main.
    DirtyDirectories dirty = workspace.findDirtyDirectories(state, access);
    Base base = download.checkPathsExist();
    List<TreeDiff.Difference> differences;
    try {
      differences =
          Differences.listDifferences(
              repository,
              state.base().changeset(),
              base.changeset(),
              state.paths(),
              MAX_DIFFERENCE_COUNT);
    } catch (PitonException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return null; // A restore has lost the base.
    }
    if (differences.size() >= MAX_DIFFERENCE_COUNT) {
      return null;
    }
    for (TreeDiff.Difference difference : differences) {
      MemoryCharge.addFile(difference.path());
      dirty.addTree(difference.path().getParent());
    }
    return new ReuseScope(workspace, state, base, dirty, differences);
  }

  Base getBase() {
    return base;
  }

  void expandSubtree(RepositoryPath path) {
    expandedSubtrees.add(path);
  }

  /** Also lists the directories in which {@code copy} of the workspace differs from the index. */
  void expandDifferences(Directory copy, DirectoryAccess access) {
    try (IndexReader index = openIndex()) {
      dirty.compareTree(copy, index, access);
    }
  }

  private boolean isExpanded(RepositoryPath directory) {
    return expandedSubtrees.stream()
        .anyMatch(subtree -> directory.isWithin(subtree) || subtree.isBelow(directory));
  }

  /** Returns whether {@link #listFiles} has an entry for each child of {@code directory}. */
  boolean isListed(RepositoryPath directory) {
    return dirty.mayHaveChangedChild(directory) || isExpanded(directory);
  }

  IndexReader openIndex() {
    return workspace.reopenIndex(state);
  }

  /** Gives {@code target} the index's entries, and then the differences as a correction. */
  void listFiles(Repository repository, ListingSink target) {
    try (IndexReader index = openIndex()) {
      new IndexSummary(
              path -> dirty.mayDifferWithin(path) || isExpanded(path),
              this::isListed,
              new TreeSet<>(FileSink.collectPaths(differences)))
          .visitEntries(index, target::addEntry);
    }
    target.applyDifferences(differences);
    ContentFetcher.fetchNewSides(repository, differences, target);
  }
}
