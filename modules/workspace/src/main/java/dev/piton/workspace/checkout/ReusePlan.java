package dev.piton.workspace.checkout;

import dev.piton.api.Repository;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.FilePipeline;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.state.EntryCursor;
import dev.piton.workspace.state.EntrySpool;
import dev.piton.workspace.state.FileVersion;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.TreeListing;
import dev.piton.workspace.state.WorkspaceException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * The tracked files that a checkout keeps, removes and adds. Every list is in path order. A kept
 * directory may be one {@link FileVersion#ofSubtree}.
 */
final class ReusePlan implements AutoCloseable {
  /** The files of the new changeset, which precede {@link #compareFiles}. */
  final ListingSink target;

  /** The files that keep their inode. */
  final EntrySpool kept;

  /**
   * The files to remove. Only one whose edits may be discarded has a fingerprint, since a write
   * through a memory mapping can leave the status as it is. Any other is verified by its content.
   */
  final EntrySpool outgoing;

  final EntrySpool incoming;

  /** The kept files, as {@link IndexEntry#withContentStatus} identifies them. */
  final EntrySpool linked;

  /** The kept and the outgoing files, likewise. */
  final EntrySpool present;

  /** The paths of the tracked directories and submodules that exist. */
  final EntrySpool directories;

  /** The first few tracked files that were edited or deleted. */
  final List<String> editedPaths = new ArrayList<>();

  private final LockedWorkspace workspace;
  private final boolean discardsLocalData;
  private final List<RepositoryPath> mountPoints = new ArrayList<>();
  private Predicate<RepositoryPath> listedDirectories = _ -> true;
  private boolean hasForeignDirectory;

  /** The deepest path at or above every change. */
  private @Nullable RepositoryPath changedPath;

  ReusePlan(LockedWorkspace workspace, Repository repository, boolean discardsLocalData) {
    this.discardsLocalData = discardsLocalData;
    this.workspace = workspace;
    target = new ListingSink(workspace, repository);
    kept = new EntrySpool(workspace, "kept");
    outgoing = new EntrySpool(workspace, "outgoing");
    incoming = new EntrySpool(workspace, "incoming");
    linked = new EntrySpool(workspace, "linked");
    present = new EntrySpool(workspace, "present");
    directories = new EntrySpool(workspace, "directories");
  }

  /** Fills the lists. {@code clockNanos} is the file system's time before this scan. */
  TreeListing compareFiles(
      Iterator<IndexEntry> oldEntries, Predicate<RepositoryPath> isListed, long clockNanos) {
    listedDirectories = isListed;
    int userId = workspace.getRoot().getEffectiveUserId();
    EntryCursor newEntries = new EntryCursor(target.getEntries());
    TreeListing listing =
        TreeListing.scanFiles(
            workspace.getRoot(),
            workspace.getExecutableBit(),
            oldEntries,
            isListed,
            file -> planFile(file, newEntries, clockNanos),
            (path, status) -> {
              directories.appendEntry(new IndexEntry(path, FileVersion.SUBMODULE));
              recordMountPoint(path, status);
              hasForeignDirectory |= status.ownerId() != userId;
            });
    hasForeignDirectory |= workspace.getRoot().getStatus().ownerId() != userId;
    newEntries.forEachRemaining(entry -> addChange(incoming, entry));
    return listing;
  }

  static void recordEdit(TreeListing.Tracked file, List<String> paths) {
    if (!file.isUnchanged() && paths.size() < UntrackedFiles.MAX_REPORTED_COUNT) {
      paths.add(file.getEntry().path().toString());
    }
  }

  private void planFile(TreeListing.Tracked file, EntryCursor newEntries, long clockNanos) {
    IndexEntry entry = file.getEntry();
    IndexEntry replacement =
        newEntries.advanceTo(entry.path(), added -> addChange(incoming, added));
    FileStatus status = file.getStatus();
    if (status == null && entry.version().isSubtree()) {
      throw new WorkspaceException(
          "directory=" + entry.path() + " was removed during the checkout");
    }
    recordEdit(file, editedPaths);
    if (status != null) {
      recordMountPoint(entry.path(), status);
      IndexEntry identified = entry.withContentStatus(status);
      if (replacement != null
          && file.isUnchanged()
          && entry.version().equals(replacement.version())) {
        kept.appendEntry(entry.withStatus(status, clockNanos));
        linked.appendEntry(identified);
        present.appendEntry(identified);
        return;
      }
      IndexEntry removed =
          discardsLocalData ? identified : new IndexEntry(entry.path(), entry.version());
      present.appendEntry(removed);
      addChange(outgoing, removed);

    } else if (!file.getExistingParent().isRoot()
        && !newEntries.hasEntryBelow(file.getExistingParent())) {
      // A directory is removed as the parent of an outgoing file.
      addChange(outgoing, entry);
    }
    if (replacement != null) {
      addChange(incoming, replacement);
    }
  }

  private void recordMountPoint(RepositoryPath path, FileStatus status) {
    if (status.isMountRoot()) {
      MemoryCharge.addFile(path);
      mountPoints.add(path);
    }
  }

  private void addChange(EntrySpool list, IndexEntry entry) {
    list.appendEntry(entry);
    changedPath = changedPath == null ? entry.path() : findCommonPath(changedPath, entry.path());
  }

  private static RepositoryPath findCommonPath(RepositoryPath first, RepositoryPath second) {
    RepositoryPath path = first;
    while (!second.isWithin(path)) {
      path = path.getParent();
    }
    return path;
  }

  /**
   * Returns the deepest path whose replacement makes every change, and whose parent is a directory
   * before and after. Returns null if nothing changes.
   */
  @Nullable RepositoryPath findChangedSubtree() {
    RepositoryPath path = changedPath;
    if (path == null || path.getParent().isRoot()) {
      return path;
    }
    RepositoryPath parent = RepositoryPath.ROOT;
    for (IndexEntry directory : directories) {
      if (path.isBelow(directory.path())) {
        parent = directory.path();
      }
    }
    EntryCursor newEntries = new EntryCursor(target.getEntries());
    newEntries.advanceTo(path, _ -> {});
    while (!parent.isRoot() && !newEntries.hasEntryBelow(parent)) {
      parent = parent.getParent();
    }
    return parent.resolve(path.getComponentBelow(parent));
  }

  long countKeptFiles(RepositoryPath subtree) {
    long count = 0;
    for (IndexEntry entry : selectWithin(kept, subtree)) {
      count += entry.version().isSubtree() ? entry.version().sizeBytes() : 1;
    }
    return count;
  }

  boolean listsEveryFileWithin(RepositoryPath subtree) {
    return StreamSupport.stream(selectWithin(kept, subtree).spliterator(), false)
        .noneMatch(entry -> entry.version().isSubtree());
  }

  /**
   * Returns whether the user owns every directory of the plan, and none of its paths is a mount
   * point.
   */
  boolean isWritable() {
    if (hasForeignDirectory || !mountPoints.isEmpty()) {
      return false;
    }
    // Before Linux 5.8 a status shows no mount, but a read-only one rejects this removal.
    try (FilePipeline pipeline = workspace.getRoot().openPipeline()) {
      String absentName = Layout.createTemporaryName();
      directories.forEach(entry -> pipeline.removeFile(entry.path().resolve(absentName)));
      pipeline.flush();
      return true;
    } catch (SystemCallException | PitonException _) {
      return false;
    }
  }

  /** Returns whether the lists have an entry for each child of {@code directory}. */
  boolean isListed(RepositoryPath directory) {
    return listedDirectories.test(directory);
  }

  boolean discardsLocalData() {
    return discardsLocalData;
  }

  List<RepositoryPath> getMountPoints() {
    return mountPoints;
  }

  boolean hasMountPointWithin(RepositoryPath subtree) {
    return mountPoints.stream().anyMatch(path -> path.isWithin(subtree));
  }

  static Iterable<IndexEntry> selectWithin(EntrySpool entries, RepositoryPath subtree) {
    return () ->
        StreamSupport.stream(entries.spliterator(), false)
            .filter(entry -> entry.path().isWithin(subtree))
            .iterator();
  }

  /** Empties the plan, which can then be filled again. */
  @Override
  public void close() {
    editedPaths.clear();
    mountPoints.clear();
    hasForeignDirectory = false;
    changedPath = null;
    target.close();
    Stream.of(kept, outgoing, incoming, linked, present, directories).forEach(EntrySpool::close);
  }
}
