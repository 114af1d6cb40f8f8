package dev.piton.workspace.state;

import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.FilePipeline;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.MemoryCharge;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The untracked files that a checkout keeps, and so links into a substitute. Both roots record
 * their inodes, and whichever is displaced drops those links instead of saving them. Not
 * thread-safe.
 */
public final class KeptFiles implements AutoCloseable {
  static final String FILE_NAME = "kept-links";

  private static final long GENERATION = 1;

  /** No file on disk has this version, so a {@link TreeListing} reads none. */
  private static final FileVersion UNKNOWN_VERSION =
      FileVersion.ofContent(FileMode.SYMLINK, new byte[0]);

  private final LockedWorkspace workspace;
  private final EntrySpool files;
  private final EntrySpool directories;
  private final NavigableMap<RepositoryPath, FileStatus> pendingEntries = new TreeMap<>();

  public KeptFiles(LockedWorkspace workspace) {
    this.workspace = workspace;
    files = new EntrySpool(workspace, "kept-files");
    directories = new EntrySpool(workspace, "kept-directories");
  }

  /**
   * Lists everything at or below {@code roots}. Returns false at a mount point, a special file or a
   * name that no tree can hold.
   */
  public boolean tryAddTrees(List<TreeListing.Untracked> roots) {
    if (!roots.stream().allMatch(root -> tryEnqueue(root.parent(), root.name(), root.status()))) {
      return false;
    }
    RepositoryPath previous = RepositoryPath.ROOT;
    for (Map.Entry<RepositoryPath, FileStatus> entry;
        (entry = pendingEntries.pollFirstEntry()) != null; ) {
      RepositoryPath path = entry.getKey();
      MemoryCharge.addBytes(-MemoryCharge.estimateFileBytes(path));
      for (RepositoryPath parent = path.getParent();
          !previous.isWithin(parent);
          parent = parent.getParent()) {
        directories.appendEntry(new IndexEntry(parent, FileVersion.SUBMODULE));
      }
      previous = path;
      if (!entry.getValue().isDirectory()) {
        files.appendEntry(new IndexEntry(path, UNKNOWN_VERSION, encodeInode(entry.getValue())));
      } else if (!tryAddDirectory(path)) {
        return false;
      }
    }
    return true;
  }

  private boolean tryAddDirectory(RepositoryPath path) {
    WorkspaceException.checkNotInterrupted();
    Map<String, FileStatus> children = new HashMap<>();
    try (var _ = MemoryCharge.openScope();
        FilePipeline pipeline = workspace.getRoot().openPipeline()) {
      pipeline.listDirectory(path, children::putAll);
      pipeline.flush();
    }
    IndexEntry entry = new IndexEntry(path, FileVersion.SUBMODULE);
    directories.appendEntry(entry);
    if (children.isEmpty()) {
      files.appendEntry(entry);
    }
    return children.entrySet().stream()
        .allMatch(child -> tryEnqueue(path, child.getKey(), child.getValue()));
  }

  private boolean tryEnqueue(RepositoryPath parent, String name, FileStatus status) {
    RepositoryPath path = Layout.resolveIfLegal(parent, name);
    if (path == null || status.isMountRoot() || status.getFileMode() == null) {
      return false;
    }
    MemoryCharge.addFile(path);
    pendingEntries.put(path, status);
    return true;
  }

  private static long encodeInode(FileStatus status) {
    return status.inode() & Long.MAX_VALUE;
  }

  /** Returns the files, and each empty directory as a submodule, in path order. */
  public Iterable<IndexEntry> getFiles() {
    return files;
  }

  /** Returns the directories at or above {@link #getFiles}, in no order. */
  public Iterable<IndexEntry> getDirectories() {
    return directories;
  }

  public void recordLinks(Directory substituteMetadata) {
    for (Directory metadata : List.of(substituteMetadata, workspace.getMetadata())) {
      metadata.removeFile(FILE_NAME);
      try (IndexWriter writer = new IndexWriter(metadata, FILE_NAME, GENERATION)) {
        files.forEach(writer::appendEntry);
        writer.finishIndex();
      }
    }
  }

  /** Removes the recorded links from {@code formerRoot}, which holds {@code metadata}. */
  static void removeLinks(Directory formerRoot, ExecutableBit executableBit, Directory metadata) {
    if (metadata.findStatus(FILE_NAME) == null) {
      return;
    }
    try (IndexReader entries = new IndexReader(metadata, FILE_NAME, GENERATION);
        FilePipeline pipeline = formerRoot.openPipeline()) {
      TreeListing.visitFiles(
          formerRoot,
          executableBit,
          entries.iterateEntries(),
          file -> {
            FileStatus status = file.getStatus();
            if (status != null && encodeInode(status) == file.getEntry().fingerprint()) {
              pipeline.removeFile(file.getEntry().path());
            }
          });
      pipeline.flush();
    }
  }

  @Override
  public void close() {
    files.close();
    directories.close();
  }
}
