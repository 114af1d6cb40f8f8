package dev.piton.workspace.state;

import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FilePipeline;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.MemoryCharge;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What is on disk in the directories that hold a list of tracked files. It takes two passes of a
 * {@link FilePipeline}, so no request waits for another. Not thread-safe.
 */
public final class TreeListing {
  /** A child of a tracked directory that is not tracked, or not as the same kind of file. */
  public record Untracked(RepositoryPath parent, String name, FileStatus status) {
    /** Returns the path as text, since a tree may be unable to hold the name. */
    public String getPathText() {
      return parent.isRoot() ? name : parent + "/" + name;
    }
  }

  /** A tracked file or submodule. */
  public static final class Tracked {
    private final IndexEntry entry;
    private @Nullable FileStatus status;
    private boolean isUnchanged;

    private Tracked(IndexEntry entry) {
      this.entry = entry;
    }

    public IndexEntry getEntry() {
      return entry;
    }

    /** Returns null if the file is absent, or something untracked is in its place. */
    public @Nullable FileStatus getStatus() {
      return status;
    }

    public boolean isUnchanged() {
      return isUnchanged;
    }
  }

  private record Members(RepositoryPath path, List<Tracked> files, List<String> directoryNames) {
    Members(RepositoryPath path) {
      this(path, new ArrayList<>(), new ArrayList<>());
    }
  }

  private final List<Tracked> trackedFiles = new ArrayList<>();
  private final List<Untracked> untrackedFiles = new ArrayList<>();
  private final Map<RepositoryPath, FileStatus> directories = new HashMap<>();

  private TreeListing() {}

  /**
   * Compares the disk below {@code root} with {@code entries}, which are in order. A file is not
   * read if it has its entry's fingerprint, or differs from its status in {@code verifiedStatuses}
   * only as a link or a rename would make it.
   */
  public static TreeListing scanFiles(
      Directory root,
      ExecutableBit executableBit,
      List<IndexEntry> entries,
      Map<RepositoryPath, FileStatus> verifiedStatuses) {
    TreeListing listing = new TreeListing();
    try (FilePipeline pipeline = root.openPipeline()) {
      for (Members members : listing.groupEntries(entries)) {
        pipeline.listDirectory(
            members.path(), children -> listing.matchChildren(members, children));
      }
      pipeline.flush();
      for (Tracked file : listing.trackedFiles) {
        verifyContent(file, verifiedStatuses.get(file.entry.path()), executableBit, pipeline);
      }
      pipeline.flush();
    }
    listing.verifySubstitutes(root);
    WorkspaceException.checkNotInterrupted();
    return listing;
  }

  private void verifySubstitutes(Directory root) {
    try (DirectoryCursor cursor = new DirectoryCursor(root)) {
      for (Tracked file : trackedFiles) {
        FileStatus status = file.status;
        FileVersion version = file.entry.version();
        if (!file.isUnchanged && status != null && version.mayBeSubstitutedBy(status)) {
          RepositoryPath path = file.entry.path();
          Directory parent = cursor.findParent(path);
          file.isUnchanged =
              parent != null && version.isSubstitutedBy(parent, path.getName(), status);
        }
      }
    }
  }

  /** Returns every directory above an entry and every submodule, each before its descendants. */
  private List<Members> groupEntries(List<IndexEntry> entries) {
    List<Members> groups = new ArrayList<>(List.of(new Members(RepositoryPath.ROOT)));
    Deque<Members> ancestors = new ArrayDeque<>(groups);
    for (IndexEntry entry : entries) {
      RepositoryPath path = entry.path();
      while (!path.isBelow(ancestors.getLast().path())) {
        ancestors.removeLast();
      }
      while (!path.isChildOf(ancestors.getLast().path())) {
        Members ancestor = ancestors.getLast();
        String name = path.getComponentBelow(ancestor.path());
        ancestor.directoryNames().add(name);
        ancestors.add(new Members(ancestor.path().resolve(name)));
        MemoryCharge.addFile(ancestors.getLast().path());
        groups.add(ancestors.getLast());
      }
      trackedFiles.add(new Tracked(entry));
      ancestors.getLast().files().add(trackedFiles.getLast());
      if (entry.version().mode() == FileMode.SUBMODULE) {
        groups.add(new Members(path));
      }
    }
    return groups;
  }

  private void matchChildren(Members members, Map<String, FileStatus> children) {
    for (Tracked file : members.files()) {
      String name = file.entry.path().getName();
      FileStatus status = children.get(name);
      boolean isSubmodule = file.entry.version().mode() == FileMode.SUBMODULE;
      if (status != null && status.getFileMode() != null && status.isDirectory() == isSubmodule) {
        file.status = children.remove(name);
      }
    }
    for (String name : members.directoryNames()) {
      FileStatus status = children.get(name);
      if (status != null && status.isDirectory()) {
        directories.put(members.path().resolve(name), children.remove(name));
      }
    }
    children.forEach(
        (name, status) -> untrackedFiles.add(new Untracked(members.path(), name, status)));
  }

  private static void verifyContent(
      Tracked file,
      @Nullable FileStatus verifiedStatus,
      ExecutableBit executableBit,
      FilePipeline pipeline) {
    FileStatus status = file.status;
    IndexEntry entry = file.entry;
    if (status == null) {
      return;
    }
    if (status.isDirectory()
        || IndexEntry.computeFingerprint(status) == entry.fingerprint()
        || status.isSameContent(verifiedStatus)) {
      file.isUnchanged = true;
    } else if (entry.hasModeAndSizeOf(status, executableBit)) {
      pipeline.hashFile(
          entry.path(),
          status,
          digest -> file.isUnchanged = digest.equals(entry.version().blob().digest()));
    }
  }

  /** Returns one element for each entry, in the same order. */
  public List<Tracked> getTrackedFiles() {
    return trackedFiles;
  }

  /** Includes the names that {@link Layout#isReserved} reserves. */
  public List<Untracked> getUntrackedFiles() {
    return untrackedFiles;
  }

  /** Returns the directories below the root that exist and are above an entry. */
  public Map<RepositoryPath, FileStatus> getDirectories() {
    return directories;
  }
}
