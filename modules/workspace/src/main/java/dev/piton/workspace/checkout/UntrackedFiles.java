package dev.piton.workspace.checkout;

import dev.piton.api.RequestContext;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.scan.IgnoreRules;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.TreeListing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Divides a workspace's untracked files into those that a checkout removes and those it keeps. */
final class UntrackedFiles {
  /** Enough for a message. */
  private static final int MAX_REPORTED_COUNT = 21;

  private final LockedWorkspace workspace;
  private final @Nullable IgnoreRules keptFileRules;
  private final List<TreeListing.Untracked> removedFiles = new ArrayList<>();
  private final List<TreeListing.Untracked> keptFiles = new ArrayList<>();

  /** Files that {@code keptFileRules} ignores are kept. */
  UntrackedFiles(
      LockedWorkspace workspace, TreeListing listing, @Nullable IgnoreRules keptFileRules) {
    this.workspace = workspace;
    this.keptFileRules = keptFileRules;
    try (DirectoryCursor cursor = new DirectoryCursor(workspace.getRoot())) {
      for (TreeListing.Untracked file : listing.getUntrackedFiles()) {
        boolean isReserved =
            file.parent().isRoot() && Layout.isReserved(workspace.getRoot(), file.name());
        if (!isReserved && !divideFiles(cursor, file)) {
          removedFiles.add(file);
        }
      }
    }
  }

  /** Returns false if all of {@code file} is removed, and otherwise records each of its parts. */
  private boolean divideFiles(DirectoryCursor cursor, TreeListing.Untracked file) {
    if (keptFileRules == null) {
      return false;
    }
    RequestContext.getCurrent().checkDeadline();
    if (keptFileRules.isIgnored(file.parent(), file.name(), file.status().isDirectory())) {
      return keptFiles.add(file);
    }
    List<TreeListing.Untracked> children = listChildren(cursor, file);
    List<TreeListing.Untracked> removedChildren =
        children.stream().filter(child -> !divideFiles(cursor, child)).toList();
    if (removedChildren.size() == children.size()) {
      return false;
    }
    removedFiles.addAll(removedChildren);
    return true;
  }

  private static List<TreeListing.Untracked> listChildren(
      DirectoryCursor cursor, TreeListing.Untracked file) {
    RepositoryPath path = Layout.resolveIfLegal(file.parent(), file.name());
    Directory directory =
        path != null && file.status().isDirectory() ? cursor.findDirectory(path) : null;
    List<TreeListing.Untracked> children = new ArrayList<>();
    if (path != null && directory != null) {
      for (String name : directory.listNames()) {
        FileStatus status = directory.findStatus(name);
        if (status != null) {
          children.add(new TreeListing.Untracked(path, name, status));
        }
      }
    }
    return children;
  }

  /** Returns the first few paths whose removal loses data. An empty directory has none. */
  List<String> findData() {
    List<String> paths = new ArrayList<>();
    Deque<TreeListing.Untracked> remaining = new ArrayDeque<>(removedFiles);
    try (DirectoryCursor cursor = new DirectoryCursor(workspace.getRoot())) {
      while (!remaining.isEmpty() && paths.size() < MAX_REPORTED_COUNT) {
        TreeListing.Untracked file = remaining.removeFirst();
        if (file.status().isDirectory()
            && Layout.resolveIfLegal(file.parent(), file.name()) != null) {
          listChildren(cursor, file).reversed().forEach(remaining::addFirst);
        } else {
          paths.add(file.getPathText());
        }
      }
    }
    return paths;
  }

  boolean hasKeptFileWithin(RepositoryPath path) {
    return keptFiles.stream()
        .anyMatch(
            file -> file.parent().isWithin(path) || file.getPathText().equals(path.toString()));
  }

  /** Without {@code discardsData}, removes only directories that are still empty. */
  void removeFiles(boolean discardsData) {
    try (DirectoryCursor cursor = new DirectoryCursor(workspace.getRoot())) {
      for (TreeListing.Untracked file : removedFiles) {
        Directory parent = cursor.findDirectory(file.parent());
        if (parent != null && discardsData) {
          workspace.removeTree(parent, file.name(), file.getPathText());
        } else if (parent != null && !workspace.holdsWorkingDirectory(file.getPathText())) {
          parent.removeEmptyTree(file.name());
        }
      }
    }
  }
}
