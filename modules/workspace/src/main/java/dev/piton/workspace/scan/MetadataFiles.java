package dev.piton.workspace.scan;

import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.Errno;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.state.FileVersion;
import dev.piton.workspace.state.WorkspaceException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Searches directories such as {@code .git} for missing files. Their tools write unrelated files of
 * every name and size, so only the inode or equal content counts. Not thread-safe.
 */
final class MetadataFiles {
  private record Location(RepositoryPath repositoryRoot, String name) {}

  private final Directory root;
  private final RecordedInodes inodes;
  private final Map<Long, List<MissingFile>> missingByInode;
  private final Map<Long, List<MissingFile>> missingBySize;
  private final Map<RepositoryPath, RepositoryPath> targets;
  private final List<Location> locations = new ArrayList<>();

  /** {@code targets} receives the repository's root for each missing file that is found. */
  MetadataFiles(
      Directory root,
      RecordedInodes inodes,
      Map<Long, List<MissingFile>> missingByInode,
      Map<Long, List<MissingFile>> missingBySize,
      Map<RepositoryPath, RepositoryPath> targets) {
    this.root = root;
    this.inodes = inodes;
    this.missingByInode = missingByInode;
    this.missingBySize = missingBySize;
    this.targets = targets;
  }

  void addDirectory(RepositoryPath repositoryRoot, String name) {
    locations.add(new Location(repositoryRoot, name));
  }

  void matchMissingFiles() {
    try (DirectoryCursor cursor = new DirectoryCursor(root)) {
      for (Location location : locations) {
        Directory parent = cursor.findDirectory(location.repositoryRoot());
        if (parent != null) {
          visitChild(parent, parent.getStatus(), location.name(), location.repositoryRoot());
        }
      }
    }
  }

  private void visitChild(
      Directory parent, FileStatus parentStatus, String name, RepositoryPath repositoryRoot) {
    try {
      FileStatus status = parent.findStatus(name);
      if (status == null || status.getFileMode() == null) {
        return;
      }
      if (!status.isDirectory()) {
        matchFile(
            parent,
            name,
            new SkippedFile(
                repositoryRoot,
                repositoryRoot,
                SkippedFile.Reason.IGNORED,
                status,
                parentStatus,
                0));
        return;
      }
      WorkspaceException.checkNotInterrupted();
      try (Directory directory = parent.findDirectory(name)) {
        if (directory != null) {
          for (String child : directory.listNames()) {
            visitChild(directory, status, child, repositoryRoot);
          }
        }
      }
    } catch (SystemCallException e) {
      // The directory may be another user's, and its tool may be removing files.
      if (e.getErrno() != Errno.EACCES && e.getErrno() != Errno.ENOENT) {
        throw e;
      }
    }
  }

  private void matchFile(Directory parent, String name, SkippedFile file) {
    FileStatus status = file.status();
    for (MissingFile missing :
        missingByInode.getOrDefault(RecordedInodes.getKey(status.inode()), List.of())) {
      if (!missing.isRenamed() && inodes.isSameInode(file, missing)) {
        targets.putIfAbsent(missing.path(), file.path());
      }
    }
    List<MissingFile> candidates =
        missingBySize.getOrDefault(status.sizeBytes(), List.of()).stream()
            .filter(missing ->
                !targets.containsKey(missing.path())
                    && !inodes.hasCoexisted(file, missing)
                    && !inodes.isCreatedInPlace(file, missing))
            .toList();
    if (status.sizeBytes() > 0 && !candidates.isEmpty()) {
      FileVersion version = FileVersion.compute(parent, name, status);
      candidates.stream()
          .filter(missing -> missing.version().blob().equals(version.blob()))
          .forEach(missing -> targets.put(missing.path(), file.path()));
    }
  }
}
