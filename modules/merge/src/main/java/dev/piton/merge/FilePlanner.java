package dev.piton.merge;

import static java.util.Objects.requireNonNull;

import dev.piton.merge.TrackedFile.Version;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides the paths of a merge's files, and merges each there. Not thread-safe. */
final class FilePlanner {
  /** A merge of content. {@code conflict} applies whatever its outcome. */
  private record Task(TrackedFile file, FileMerge inputs, @Nullable ConflictReason conflict) {}

  private final PathValues ourTree;
  private final MergeResult result;
  private final List<Task> tasks = new ArrayList<>();

  /** Our other file, for each file whose path on their side holds one. */
  private final Map<TrackedFile, TreeValue> occupants = new HashMap<>();

  /** The files that our side put at a path at which their side put another. */
  private final Set<TrackedFile> displacedFiles = new HashSet<>();

  FilePlanner(List<TrackedFile> files, PathValues ourTree) {
    this.ourTree = ourTree;
    result = new MergeResult(files, ourTree);
    findCollisions(files);
    files.forEach(this::planFile);
  }

  List<FileMerge> listMerges() {
    return tasks.stream().map(Task::inputs).toList();
  }

  MergeResult mergeFiles(FileMerger merger) {
    for (Task task : tasks) {
      FileMerge inputs = task.inputs;
      MergedFile merged = merger.mergeFile(inputs);
      boolean isBinaryConflict =
          merged.conflict() != null
              && inputs.base() != null
              && Objects.equals(
                  FileMerge.formatId(merged.value()), FileMerge.formatId(inputs.theirs()));

      boolean keepsOurs =
          isBinaryConflict
              && task.conflict == ConflictReason.RENAME_RENAME
              && !inputs.path().equals(inputs.theirPath());
      result.putFile(
          task.file,
          new MergedFile(
              inputs,
              keepsOurs ? inputs.ours() : merged.value(),
              task.conflict != null ? task.conflict : merged.conflict()));
    }
    result.checkLocations();
    return result;
  }

  /**
   * A rename onto another file of the other side is a deletion and an addition. Each path then
   * holds one merge, and an edit of the source is reported at the source.
   */
  private void findCollisions(List<TrackedFile> files) {
    Map<RepositoryPath, TrackedFile> filesByTheirPath = new HashMap<>();
    for (TrackedFile file : files) {
      if (file.theirs != null) {
        filesByTheirPath.put(file.theirs.path(), file);
      }
    }
    Deque<TrackedFile> queue = new ArrayDeque<>(files);
    while (!queue.isEmpty()) {
      TrackedFile file = queue.removeFirst();
      if (file.theirs == null) {
        continue;
      }
      RepositoryPath path = file.theirs.path();
      if (file.ours != null
          && !displacedFiles.contains(file)
          && (path.equals(file.ours.path()) || path.equals(requireNonNull(file.base).path()))) {
        continue;
      }
      TrackedFile other = result.findByOurPath(path);
      TreeValue occupant = other == null ? ourTree.getFile(path) : Version.getValue(other.ours);
      // Their side has moved or deleted a tracked file that is still at its path of the base. That
      // frees the path, unless the deletion conflicts.
      if (occupant != null
          && (other == null || other.hasNewPathInOurs() || isModifiedAndDeleted(other))) {
        if (occupants.put(file, occupant) == null && file.ours != null) {
          // The rename has become a deletion, which may conflict at the path that it left.
          Stream.ofNullable(filesByTheirPath.get(file.ours.path())).forEach(queue::add);
        }
        // Deleting the other file remains a conflict, unless both sides wrote the same value.
        if (other != null
            && ((other.theirs != null && other.hasNewPathInOurs())
                || other.base == null
                || FileMerge.isSame(occupant, file.theirs.value()))
            && displacedFiles.add(other)) {
          queue.add(other);
        }
      }
    }
  }

  private boolean isModifiedAndDeleted(TrackedFile file) {
    return (file.theirs == null || occupants.containsKey(file))
        && !FileMerge.isSame(Version.getValue(file.base), Version.getValue(file.ours));
  }

  private void planFile(TrackedFile file) {
    Version base = file.base;
    Version ours = displacedFiles.contains(file) ? null : file.ours;
    Version theirs = file.theirs;
    TreeValue occupant = occupants.get(file);
    if (theirs != null && (base == null || occupant != null)) {
      // A union must not join a file of the base with an unrelated one.
      boolean isConflict = base != null && !FileMerge.isSame(occupant, theirs.value());
      tasks.add(
          new Task(
              file,
              new FileMerge(
                  theirs.path(), null, occupant, theirs.value(), theirs.path(), file.copyFrom),
              isConflict ? ConflictReason.ADD_ADD : null));
      theirs = null;
    }
    if (base == null) {
      if (ours != null) {
        result.putFile(
            file,
            new MergedFile(
                FileMerge.of(ours.path(), null, ours.value(), null), ours.value(), null));
      }
    } else if (ours != null) {
      planOurFile(file, base, ours, theirs);
    } else if (theirs != null) {
      result.putFile(
          file,
          new MergedFile(
              FileMerge.of(theirs.path(), base.value(), null, theirs.value()),
              theirs.value(),
              theirs.path().equals(base.path())
                  ? ConflictReason.MODIFY_DELETE
                  : ConflictReason.RENAME_DELETE));
    }
  }

  private void planOurFile(TrackedFile file, Version base, Version ours, @Nullable Version theirs) {
    FileMerge deletion =
        new FileMerge(ours.path(), base.value(), ours.value(), null, base.path(), null);
    if (theirs == null) {
      ConflictReason editConflict =
          FileMerge.isSame(ours.value(), base.value()) ? null : ConflictReason.MODIFY_DELETE;
      result.putFile(
          file,
          new MergedFile(
              deletion,
              null,
              file.hasNewPathInOurs() ? ConflictReason.RENAME_DELETE : editConflict));
      return;
    }
    FileMerge atOurPath =
        new FileMerge(
            ours.path(), base.value(), ours.value(), theirs.value(), theirs.path(), file.copyFrom);
    FileMerge atTheirPath =
        new FileMerge(
            theirs.path(), base.value(), ours.value(), theirs.value(), theirs.path(), ours.path());
    if (theirs.path().equals(base.path()) || theirs.path().equals(ours.path())) {
      tasks.add(new Task(file, atOurPath, null));
    } else if (ours.path().equals(base.path())) {
      result.putFile(file, new MergedFile(deletion, null, null));
      tasks.add(new Task(file, atTheirPath, null));
    } else {
      tasks.add(new Task(file, atOurPath, ConflictReason.RENAME_RENAME));
      tasks.add(new Task(file, atTheirPath, ConflictReason.RENAME_RENAME));
    }
  }
}
