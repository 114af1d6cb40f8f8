package dev.piton.workspace.checkout;

import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.state.FileVersion;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.TreeListing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tracked files that a checkout keeps, removes and adds. Every list is in path order. */
final class ReusePlan {
  /** The files that keep their inode. */
  final List<IndexEntry> kept = new ArrayList<>();

  /** The files to remove, each with a fingerprint of how the scan found it. */
  final List<IndexEntry> outgoing = new ArrayList<>();

  final List<TreeDiff.Difference> incoming = new ArrayList<>();

  private final TreeListing listing;
  private final Set<RepositoryPath> newDirectories = new HashSet<>();

  /** {@code clockNanos} is the file system's time before the scan. */
  ReusePlan(TreeListing listing, List<ListingSink.File> newFiles, long clockNanos) {
    this.listing = listing;
    for (ListingSink.File file : newFiles) {
      RepositoryPath parent = file.path().getParent();
      while (!parent.isRoot() && newDirectories.add(parent)) {
        parent = parent.getParent();
      }
    }
    int newIndex = 0;
    for (TreeListing.Tracked file : listing.getTrackedFiles()) {
      IndexEntry entry = file.getEntry();
      ListingSink.File replacement = null;
      while (replacement == null && newIndex < newFiles.size()) {
        ListingSink.File next = newFiles.get(newIndex);
        if (next.path().equals(entry.path())) {
          replacement = next;
        } else if (next.path().compareTo(entry.path()) < 0) {
          addIncoming(next);
        } else {
          break;
        }
        newIndex++;
      }
      planFile(file, replacement, clockNanos);
    }
    newFiles.subList(newIndex, newFiles.size()).forEach(this::addIncoming);
  }

  private void planFile(
      TreeListing.Tracked file, ListingSink.@Nullable File replacement, long clockNanos) {
    IndexEntry entry = file.getEntry();
    FileStatus status = file.getStatus();
    if (status != null) {
      if (replacement != null
          && file.isUnchanged()
          && entry.version().equals(FileVersion.of(replacement.value()))) {
        kept.add(entry.withStatus(status, clockNanos));
        return;
      }
      // An edit that is to be discarded has no known content, so only its status identifies it.
      outgoing.add(entry.withStatus(status, file.isUnchanged() ? clockNanos : Long.MAX_VALUE));
    } else if (isInObsoleteDirectory(entry.path())) {
      // A directory is removed as the parent of an outgoing file.
      outgoing.add(entry);
    }
    if (replacement != null) {
      addIncoming(replacement);
    }
  }

  private void addIncoming(ListingSink.File file) {
    incoming.add(new TreeDiff.Difference(file.path(), null, file.value()));
  }

  /**
   * Returns the deepest path whose replacement makes every change, and whose parent is a directory
   * before and after. Returns null if nothing changes.
   */
  @Nullable RepositoryPath findChangedSubtree() {
    List<RepositoryPath> paths =
        Stream.concat(
                outgoing.stream().map(IndexEntry::path),
                incoming.stream().map(TreeDiff.Difference::path))
            .toList();
    if (paths.isEmpty()) {
      return null;
    }
    RepositoryPath subtree = paths.getFirst();
    for (RepositoryPath path : paths) {
      while (!path.isWithin(subtree)) {
        subtree = subtree.getParent();
      }
    }
    while (!subtree.getParent().isRoot() && !isLastingDirectory(subtree.getParent())) {
      subtree = subtree.getParent();
    }
    return subtree;
  }

  private boolean isLastingDirectory(RepositoryPath path) {
    return listing.getDirectories().containsKey(path) && newDirectories.contains(path);
  }

  /** Returns whether the deepest existing directory above {@code path} gets no file. */
  private boolean isInObsoleteDirectory(RepositoryPath path) {
    RepositoryPath parent = path.getParent();
    while (!parent.isRoot() && !listing.getDirectories().containsKey(parent)) {
      parent = parent.getParent();
    }
    return !parent.isRoot() && !newDirectories.contains(parent);
  }

  /** Returns how the scan found each kept or outgoing file at or below {@code subtree}. */
  Map<RepositoryPath, FileStatus> collectStatuses(RepositoryPath subtree) {
    Map<RepositoryPath, FileStatus> statuses = new HashMap<>();
    for (TreeListing.Tracked file : listing.getTrackedFiles()) {
      FileStatus status = file.getStatus();
      if (status != null && file.getEntry().path().isWithin(subtree)) {
        statuses.put(file.getEntry().path(), status);
      }
    }
    return statuses;
  }

  /**
   * Returns the tracked directories and submodules at or below {@code subtree}, but not the root.
   */
  NavigableMap<RepositoryPath, FileStatus> collectDirectories(RepositoryPath subtree) {
    NavigableMap<RepositoryPath, FileStatus> directories = new TreeMap<>(listing.getDirectories());
    for (TreeListing.Tracked file : listing.getTrackedFiles()) {
      FileStatus status = file.getStatus();
      if (status != null && status.isDirectory()) {
        directories.put(file.getEntry().path(), status);
      }
    }
    directories.keySet().removeIf(path -> !path.isWithin(subtree));
    return directories;
  }

  List<IndexEntry> listKeptWithin(RepositoryPath subtree) {
    return kept.stream().filter(entry -> entry.path().isWithin(subtree)).toList();
  }
}
