package dev.piton.query.merge;

import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The files of a merge that their side touched or that conflict. Not thread-safe. */
final class MergeResult {
  private final PathValues ours;
  private final NavigableMap<RepositoryPath, MergedFile> files = new TreeMap<>();

  MergeResult(PathValues ours) {
    this.ours = ours;
  }

  NavigableMap<RepositoryPath, MergedFile> getFiles() {
    return files;
  }

  void putFile(MergedFile file) {
    files.put(file.inputs().path(), file);
  }

  /** Reports a conflict about the location of a file, keeping what has been merged into it. */
  void addLocationConflict(RepositoryPath path, ConflictReason reason) {
    TreeValue ourValue = ours.getFile(path);
    MergedFile file =
        files.getOrDefault(
            path, new MergedFile(FileMerge.of(path, null, ourValue, null), ourValue, null));
    putFile(new MergedFile(file.inputs(), file.value(), reason));
  }

  /** Finds the new files that would leave a file and a directory at one path. */
  void checkDirectories() {
    List<RepositoryPath> blockedPaths = new ArrayList<>();
    files.forEach((path, file) -> {
      if (file.value() != null && ours.getFile(path) == null && isBlocked(path)) {
        blockedPaths.add(path);
      }
    });
    blockedPaths.forEach(path -> addLocationConflict(path, ConflictReason.FILE_DIRECTORY));
  }

  private boolean isBlocked(RepositoryPath path) {
    for (RepositoryPath parent = path.getParent(); !parent.isRoot(); parent = parent.getParent()) {
      if (ours.getFile(parent) != null && !isDeleted(parent)) {
        return true;
      }
    }
    TreeValue.Directory directory = ours.getDirectory(path);
    return directory != null
        && files.tailMap(path, false).keySet().stream()
                .takeWhile(child -> child.isBelow(path))
                .filter(child -> ours.getFile(child) != null && isDeleted(child))
                .count()
            < directory.fileCount();
  }

  private boolean isDeleted(RepositoryPath path) {
    MergedFile file = files.get(path);
    return file != null && file.value() == null && file.conflict() == null;
  }
}
