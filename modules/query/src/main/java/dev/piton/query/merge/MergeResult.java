package dev.piton.query.merge;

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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The files of a merge that their side touched or that conflict. Not thread-safe. */
final class MergeResult {
  /**
   * The result at one path of a tracked file.
   *
   * @param hasContent whether the tracked file contributes content there
   * @param isShared whether another file does
   */
  record Output(MergedFile merged, boolean hasContent, boolean isShared) {
    RepositoryPath getPath() {
      return merged.inputs().path();
    }
  }

  private final PathValues ours;
  private final NavigableMap<RepositoryPath, MergedFile> files = new TreeMap<>();
  private final Map<TrackedFile, List<MergedFile>> contributions = new LinkedHashMap<>();
  private final Map<RepositoryPath, TrackedFile> filesByOurPath = new HashMap<>();

  /** {@code ours} may lack some of {@code trackedFiles}, and then has no file at their paths. */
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

  /** Returns the results at the paths at which {@code file} has content or a conflict. */
  List<Output> listOutputs(TrackedFile file) {
    List<Output> outputs = new ArrayList<>(1);
    for (MergedFile own : requireNonNull(contributions.get(file))) {
      FileMerge inputs = own.inputs();
      MergedFile merged = requireNonNull(files.get(inputs.path()));
      if (own.value() != null) {
        outputs.add(
            new Output(
                merged,
                true,
                inputs.base() == null && inputs.ours() != null && inputs.theirs() != null));
      } else if (own.conflict() != null) {
        outputs.add(new Output(merged, false, merged.value() != null));
      }
    }
    return outputs;
  }

  /** Returns the reason of a conflict that {@code file} is part of, or null. */
  @Nullable ConflictReason findConflict(TrackedFile file) {
    return listOutputs(file).stream()
        .flatMap(output -> Stream.ofNullable(output.merged.conflict()))
        .findFirst()
        .orElse(null);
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

  /** Reports {@code file}, which has no conflict, where it is or last was. No value changes. */
  void addConflict(TrackedFile file, ConflictReason reason) {
    List<MergedFile> own = requireNonNull(contributions.get(file));
    if (!own.isEmpty() && own.getLast().value() != null) {
      addLocationConflict(own.getLast().inputs().path(), reason);
      return;
    }
    RepositoryPath path = file.ours != null ? file.ours.path() : file.theirPaths.getLast();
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
      for (Output output : listOutputs(file)) {
        if (output.hasContent && output.getPath().equals(file.pathInMovedDirectory)) {
          addLocationConflict(output.getPath(), ConflictReason.DIRECTORY_RENAME);
        }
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
    return (filesByOurPath.containsKey(path) || ours.getFile(path) != null)
        && (file == null || file.value() != null || file.conflict() != null);
  }
}
