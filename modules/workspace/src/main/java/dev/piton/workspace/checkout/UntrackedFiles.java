package dev.piton.workspace.checkout;

import dev.piton.api.RequestContext;
import dev.piton.model.FileMode;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.scan.IgnoreRules;
import dev.piton.workspace.scan.LocalFiles;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.PathMarks;
import dev.piton.workspace.state.TreeListing;
import dev.piton.workspace.state.WorkspaceState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Divides a workspace's untracked files into those that a checkout removes and those it keeps. */
final class UntrackedFiles {
  /** Enough for a message. */
  static final int MAX_REPORTED_COUNT = 21;

  private final LockedWorkspace workspace;
  private final @Nullable IgnoreRules keptFileRules;

  /** The incoming files at, above or below an untracked one. */
  private final NavigableMap<RepositoryPath, FileMode> incoming = new TreeMap<>();

  private final List<TreeListing.Untracked> removedFiles = new ArrayList<>();
  private final List<TreeListing.Untracked> keptFiles = new ArrayList<>();

  /** The kept files of each nested repository that becomes an ordinary tracked directory. */
  private final List<TreeListing.Untracked> exposedFiles = new ArrayList<>();

  /**
   * With {@code keptFileRules}, nested repositories and the files that it ignores are kept, unless
   * one of {@code incomingFiles} needs the path.
   */
  UntrackedFiles(
      LockedWorkspace workspace,
      TreeListing listing,
      @Nullable IgnoreRules keptFileRules,
      Iterable<IndexEntry> incomingFiles) {
    if (listing.getUntrackedFiles().stream()
        .anyMatch(file -> !file.getPathText().equals(Layout.METADATA))) {
      NavigableSet<RepositoryPath> paths = collectPaths(listing.getUntrackedFiles());
      for (IndexEntry file : incomingFiles) {
        RepositoryPath previous = paths.floor(file.path());
        RepositoryPath next = paths.higher(file.path());
        if ((previous != null && file.path().isWithin(previous))
            || (next != null && next.isBelow(file.path()))) {
          MemoryCharge.addFile(file.path());
          incoming.put(file.path(), file.version().mode());
          if (keptFileRules == null) {
            break; // Only its existence matters.
          }
        }
      }
    }
    this.workspace = workspace;
    this.keptFileRules = keptFileRules;
    try (DirectoryCursor cursor = new DirectoryCursor(workspace.getRoot())) {
      Set<RepositoryPath> submoduleOnlyRoots = new HashSet<>();
      PathSelection repositories = findRepositories(cursor, listing, submoduleOnlyRoots);
      for (TreeListing.Untracked file : listing.getUntrackedFiles()) {
        boolean isReserved =
            file.parent().isRoot() && Layout.isReserved(workspace.getRoot(), file.name());
        if (!isReserved && !divideFiles(cursor, file, repositories.contains(file.parent()))) {
          removedFiles.add(file);
        } else if (submoduleOnlyRoots.contains(file.parent())) {
          exposedFiles.add(file);
        }
      }
    }
  }

  /**
   * Returns the tracked directories and the submodules that are nested repositories. {@code
   * submoduleOnlyRoots} receives those that would be none as an ordinary tracked directory.
   */
  private PathSelection findRepositories(
      DirectoryCursor cursor, TreeListing listing, Set<RepositoryPath> submoduleOnlyRoots) {
    List<RepositoryPath> roots = new ArrayList<>();
    for (TreeListing.Untracked file : listing.getUntrackedFiles()) {
      Directory directory =
          keptFileRules != null
                  && !file.parent().isRoot()
                  && Layout.isRepositoryMetadata(file.name())
              ? cursor.findDirectory(file.parent())
              : null;
      if (directory != null && Layout.isCheckoutRoot(directory, List.of(file.name()))) {
        roots.add(file.parent());
      } else if (directory != null && listing.isSubmodule(file.parent())) {
        roots.add(file.parent());
        submoduleOnlyRoots.add(file.parent());
      }
    }

    return PathSelection.of(roots);
  }

  static NavigableSet<RepositoryPath> collectPaths(List<TreeListing.Untracked> files) {
    return files.stream()
        .map(file -> Layout.resolveIfLegal(file.parent(), file.name()))
        .filter(Objects::nonNull)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns false if all of {@code file} is removed, and otherwise records each of its parts. */
  private boolean divideFiles(
      DirectoryCursor cursor, TreeListing.Untracked file, boolean isInRepository) {
    if (keptFileRules == null) {
      return false;
    }
    RequestContext.getCurrent().checkDeadline();
    boolean isDirectory = file.status().isDirectory();
    RepositoryPath path = Layout.resolveIfLegal(file.parent(), file.name());
    boolean isKept =
        isInRepository
            || Layout.isRepositoryMetadata(file.name())
            || (!isReplacedByFile(file.parent())
                && keptFileRules.isIgnored(file.parent(), file.name(), isDirectory));
    if (isKept && !hasIncomingWithin(path)) {
      if (!isInRepository && Layout.isRepositoryMetadata(file.name())) {
        exposedFiles.add(file);
      }
      return keptFiles.add(file);
    }
    List<TreeListing.Untracked> children = listChildren(cursor, file);
    boolean isRepository =
        isInRepository
            || children.stream().anyMatch(child -> Layout.isRepositoryMetadata(child.name()));
    if (isRepository
        && !isInRepository
        && path != null
        && hasIncomingWithin(path)
        && !isCheckoutRoot(cursor, path, children)) {
      exposedFiles.addAll(children);
    }
    List<TreeListing.Untracked> removedChildren =
        children.stream().filter(child -> !divideFiles(cursor, child, isRepository)).toList();
    if (removedChildren.size() == children.size()) {
      return false;
    }
    removedFiles.addAll(removedChildren);
    return true;
  }

  private static boolean isCheckoutRoot(
      DirectoryCursor cursor, RepositoryPath path, List<TreeListing.Untracked> children) {
    Directory directory = cursor.findDirectory(path);
    return directory != null
        && Layout.isCheckoutRoot(
            directory, children.stream().map(TreeListing.Untracked::name).toList());
  }

  private boolean hasIncomingWithin(@Nullable RepositoryPath path) {
    RepositoryPath next = path == null ? null : incoming.ceilingKey(path);
    return path != null && next != null && next.isWithin(path);
  }

  /** Returns whether a file replaces {@code directory} or one above it. */
  private boolean isReplacedByFile(RepositoryPath directory) {
    Map.Entry<RepositoryPath, FileMode> previous = incoming.floorEntry(directory);
    return previous != null
        && directory.isWithin(previous.getKey())
        && previous.getValue() != FileMode.SUBMODULE;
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

  /** Returns the kept files that are local changes in {@code state}, although they are ignored. */
  List<String> findIncludedFiles(WorkspaceState state) {
    if (keptFiles.isEmpty()) {
      return List.of();
    }
    PathSelection kept = PathSelection.of(collectPaths(keptFiles));
    try (LocalFiles files = new LocalFiles(workspace.getRoot())) {
      return PathMarks.readIncludedPaths(workspace, state).stream()
          .filter(path -> kept.contains(path) && files.hasFile(path))
          .limit(MAX_REPORTED_COUNT)
          .map(RepositoryPath::toString)
          .toList();
    }
  }

  boolean hasKeptFileWithin(RepositoryPath path) {
    return keptFiles.stream()
        .anyMatch(
            file -> file.parent().isWithin(path) || file.getPathText().equals(path.toString()));
  }

  /** Returns whether an incoming file is at, above or below an untracked one. */
  boolean overlapsIncoming() {
    return !incoming.isEmpty();
  }

  List<RepositoryPath> getExposedPaths() {
    return List.copyOf(collectPaths(exposedFiles));
  }

  List<TreeListing.Untracked> getRemovedFiles() {
    return removedFiles;
  }

  /** Removes those of {@link #getRemovedFiles} that still hold only directories. */
  void removeEmptyDirectories() {
    try (DirectoryCursor cursor = new DirectoryCursor(workspace.getRoot())) {
      for (TreeListing.Untracked file : removedFiles) {
        Directory parent = cursor.findDirectory(file.parent());
        if (parent != null) {
          workspace.removeEmptyTree(parent, file.parent(), file.name());
        }
      }
    }
  }
}
