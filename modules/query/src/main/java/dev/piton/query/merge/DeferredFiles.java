package dev.piton.query.merge;

import static java.util.Objects.requireNonNull;

import dev.piton.model.BlobRef;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.query.merge.TrackedFile.Version;
import dev.piton.query.text.TextMerge;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of a stack that have conflicted so far, and those that took the path of one. They are
 * left out of the trees onto which later drafts are merged, and each of those merges plans them
 * again. Not thread-safe.
 */
final class DeferredFiles {
  private final Set<TrackedFile> files = new LinkedHashSet<>();
  private final Map<TrackedFile, ConflictReason> conflicts = new LinkedHashMap<>();
  private final Map<RepositoryPath, TrackedFile> filesByTheirPath = new HashMap<>();
  private final Map<RepositoryPath, TrackedFile> deletedFilesByLastPath = new HashMap<>();
  private final Map<RepositoryPath, TrackedFile> ourAdditions = new HashMap<>();
  private final NavigableSet<RepositoryPath> ourPaths = new TreeSet<>();
  private final Map<FileMerge, MergedFile> mergeCache = new HashMap<>();

  Set<TrackedFile> getFiles() {
    return files;
  }

  /** Returns the previous draft's merges of content, which the next one need not repeat. */
  Map<FileMerge, MergedFile> getMergeCache() {
    return mergeCache;
  }

  List<RepositoryPath> listPaths() {
    return Stream.concat(ourPaths.stream(), filesByTheirPath.keySet().stream()).toList();
  }

  @Nullable TrackedFile findByTheirPath(RepositoryPath path) {
    return filesByTheirPath.get(path);
  }

  /**
   * Returns the deleted file that {@code added} on their side restores, or null. The path alone
   * does not identify a file that our side has moved.
   */
  @Nullable TrackedFile findRestored(Version added) {
    TrackedFile file = deletedFilesByLastPath.get(added.path());
    boolean isRestored =
        file != null
            && (!file.hasNewPathInOurs()
                || FileMerge.isSame(Version.getValue(file.base), added.value()));
    return isRestored ? file : null;
  }

  /**
   * Returns, by our path, the files that no draft has touched. Our side may have moved them there.
   */
  Map<RepositoryPath, TrackedFile> getOurAdditions() {
    return ourAdditions;
  }

  boolean hasOurFile(RepositoryPath path) {
    return ourPaths.contains(path);
  }

  boolean hasOurFileBelow(RepositoryPath directory) {
    RepositoryPath next = ourPaths.higher(directory);
    return next != null && next.isBelow(directory);
  }

  /** Returns those {@code theirPaths} whose file has conflicted, and our conflicting additions. */
  Set<RepositoryPath> selectConflictingPaths(Set<RepositoryPath> theirPaths) {
    Set<RepositoryPath> paths = new HashSet<>(ourAdditions.keySet());
    for (TrackedFile file : conflicts.keySet()) {
      file.theirPaths.stream().filter(theirPaths::contains).forEach(paths::add);
    }
    return paths;
  }

  boolean hasConflicted(TrackedFile file) {
    return conflicts.containsKey(file);
  }

  /** Adds to {@code result} each file that conflicted only in a lower draft. */
  void reportConflicts(MergeResult result) {
    conflicts.forEach((file, reason) -> {
      if (result.findConflict(file) == null) {
        result.addConflict(file, reason);
      }
    });
  }

  /** Takes over the files that conflict in {@code result}, the merge of one draft. */
  void addFiles(MergeResult result) {
    Deque<TrackedFile> queue = new ArrayDeque<>(files);
    Map<RepositoryPath, TrackedFile> candidates = new HashMap<>();
    for (TrackedFile file : result.getTrackedFiles()) {
      ConflictReason reason = result.findConflict(file);
      if (reason != null) {
        conflicts.putIfAbsent(file, reason);
        queue.add(file);
      } else if (file.theirs != null
          && (file.base == null || !file.base.path().equals(file.theirs.path()))) {
        candidates.put(file.theirs.path(), file);
      }
    }
    filesByTheirPath.clear();
    ourAdditions.clear();
    deletedFilesByLastPath.clear();
    while (!queue.isEmpty()) {
      TrackedFile file = queue.removeFirst();
      files.add(file);
      if (file.theirs != null) {
        filesByTheirPath.put(file.theirs.path(), file);
      } else if (!file.theirPaths.isEmpty()) {
        deletedFilesByLastPath.put(file.theirPaths.getLast(), file);
      } else {
        ourAdditions.put(requireNonNull(file.ours).path(), file);
      }
      if (file.ours != null) {
        ourPaths.add(file.ours.path());
        Stream.ofNullable(candidates.remove(file.ours.path())).forEach(queue::add);
      }
    }
  }

  /**
   * Adds what both sides have done alike to the base of each conflicting file at {@code
   * theirPaths}. From the old base, a draft that undoes such an edit, mode or rename would have no
   * effect.
   */
  void applyCommonChanges(MergeContent content, Set<RepositoryPath> theirPaths) {
    for (TrackedFile file : conflicts.keySet()) {
      Version base = file.base;
      Version ours = file.ours;
      Version theirs = file.theirs;
      if (base != null && ours != null && theirs != null && theirPaths.contains(theirs.path())) {
        file.base =
            new Version(
                ours.path().equals(theirs.path()) ? ours.path() : base.path(),
                computeCommonValue(
                    content, base.value(), ours.value(), theirs.value(), file.hasBinaryConflict));
      }
    }
  }

  private static TreeValue computeCommonValue(
      MergeContent content, TreeValue base, TreeValue ours, TreeValue theirs, boolean isBinary) {
    if (FileMerge.isSame(ours, theirs)) {
      return theirs;
    }
    if (!Stream.of(base, ours, theirs).allMatch(FileMerger::isRegular)) {
      return base;
    }
    BlobRef blob =
        isBinary
            ? null
            : FileMerger.mergeTexts(
                content,
                Arrays.asList(base, ours, theirs),
                texts -> TextMerge.applyCommonEdits(texts.get(0), texts.get(1), texts.get(2)));
    return new TreeValue.File(
        ours.mode() == theirs.mode() ? ours.mode() : base.mode(),
        blob != null ? blob : ((TreeValue.File) base).blob());
  }

  /** Moves the base of each file that has not conflicted, so that it merges draft by draft. */
  void advanceBases(MergeResult result) {
    for (TrackedFile file : files) {
      List<MergeResult.Output> outputs = result.listOutputs(file);
      if (!hasConflicted(file)
          && file.base != null
          && file.ours != null
          && file.theirs != null
          && !outputs.getFirst().isShared()) {
        file.base = new Version(file.base.path(), file.theirs.value());
        file.ours =
            new Version(file.ours.path(), requireNonNull(outputs.getFirst().merged().value()));
      }
    }
  }
}
