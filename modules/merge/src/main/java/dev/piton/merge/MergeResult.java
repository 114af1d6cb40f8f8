package dev.piton.merge;

import static java.util.Objects.requireNonNull;

import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The files of a merge that their side touched or that conflict. Not thread-safe. */
final class MergeResult {

  private final PathValues ours;
  private final NavigableMap<RepositoryPath, MergedFile> files = new TreeMap<>();
  private final Map<TrackedFile, List<MergedFile>> contributions = new LinkedHashMap<>();
  private final Map<RepositoryPath, TrackedFile> filesByOurPath = new HashMap<>();

  MergeResult(List<TrackedFile> trackedFiles, PathValues ours) {
    this.ours = ours;
    for (TrackedFile file : trackedFiles) {
      contributions.put(file, new ArrayList<>(1));
      if (file.ours != null) {
        filesByOurPath.put(file.ours.path(), file);
      }
    }
  }

  PathValues getOurs() {
    return ours;
  }

  NavigableMap<RepositoryPath, MergedFile> getFiles() {
    return files;
  }

  Set<TrackedFile> getTrackedFiles() {
    return contributions.keySet();
  }

  @Nullable TrackedFile findByOurPath(RepositoryPath path) {
    return filesByOurPath.get(path);
  }

  List<MergedFile> listConflicts() {
    return files.values().stream().filter(file -> file.conflict() != null).toList();
  }

  /** Returns the paths at which the result has content of {@code file}. */
  List<RepositoryPath> listPaths(TrackedFile file) {
    return requireNonNull(contributions.get(file)).stream()
        .filter(own -> own.value() != null)
        .map(own -> own.inputs().path())
        .toList();
  }

  /** Returns whether {@code file} is part of a conflict. */
  boolean hasConflict(TrackedFile file) {
    return requireNonNull(contributions.get(file)).stream()
        .filter(own -> own.value() != null || own.conflict() != null)
        .anyMatch(own -> requireNonNull(files.get(own.inputs().path())).conflict() != null);
  }

  /** At most one file has content at a path. It takes the conflict of one that left the path. */
  void putFile(TrackedFile file, MergedFile merged) {
    requireNonNull(contributions.get(file)).add(merged);
    files.merge(merged.inputs().path(), merged, MergeResult::combineFiles);
  }

  private static MergedFile combineFiles(MergedFile first, MergedFile second) {
    if (first.value() != null && second.value() != null) {
      throw new IllegalStateException("path=" + first.inputs().path() + " has two merged files");
    }
    MergedFile kept = second.value() != null ? second : first;
    MergedFile other = second.value() != null ? first : second;
    return kept.conflict() != null
        ? kept
        : new MergedFile(kept.inputs(), kept.value(), other.conflict());
  }

  /** Reports {@code file}, which both sides lack, at its path in the base. No value changes. */
  private void addConflict(TrackedFile file, ConflictReason reason) {
    RepositoryPath path = requireNonNull(file.base).path();
    FileMerge inputs =
        FileMerge.of(path, TrackedFile.Version.getValue(file.base), ours.getFile(path), null);
    files.putIfAbsent(path, new MergedFile(inputs, inputs.ours(), null));
    putFile(file, new MergedFile(inputs, null, reason));
  }

  /** Reports a conflict about the location of a file, keeping what has been merged into it. */
  private void addLocationConflict(RepositoryPath path, ConflictReason reason) {
    files.computeIfPresent(path, (_, file) -> new MergedFile(file.inputs(), file.value(), reason));
  }

  /** Adds the conflicts about locations, once every file has been put. */
  void checkLocations() {
    for (TrackedFile file : contributions.keySet()) {
      if (file.isLocationUnknown && file.ours == null && file.theirs == null) {
        addConflict(file, ConflictReason.RENAME_DELETE);
      }
      if (file.pathInMovedDirectory != null
          && listPaths(file).contains(file.pathInMovedDirectory)) {
        addLocationConflict(file.pathInMovedDirectory, ConflictReason.DIRECTORY_RENAME);
      }
    }
    List<RepositoryPath> blockedPaths = new ArrayList<>();
    files.forEach((path, file) -> {
      if (file.value() != null && ours.getFile(path) == null && isBlocked(path)) {
        blockedPaths.add(path);
      }
    });
    blockedPaths.forEach(path -> addLocationConflict(path, ConflictReason.FILE_DIRECTORY));
  }

  /** Returns whether a file of our side remains above or below {@code path}. */
  private boolean isBlocked(RepositoryPath path) {
    for (RepositoryPath parent = path.getParent(); !parent.isRoot(); parent = parent.getParent()) {
      if (keepsOurFile(parent)) {
        return true;
      }
    }
    List<RepositoryPath> children =
        files.tailMap(path, false).keySet().stream()
            .takeWhile(child -> child.isBelow(path))
            .toList();
    TreeValue.Directory directory = ours.getDirectory(path);
    return children.stream().anyMatch(this::keepsOurFile)
        || (directory != null
            && children.stream().filter(child -> ours.getFile(child) != null).count()
                < directory.fileCount());
  }

  private boolean keepsOurFile(RepositoryPath path) {
    MergedFile file = files.get(path);
    return ours.getFile(path) != null
        && (file == null || file.value() != null || file.conflict() != null);
  }
}
