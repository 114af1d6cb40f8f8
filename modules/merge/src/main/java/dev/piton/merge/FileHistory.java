package dev.piton.merge;

import dev.piton.api.Repository;
import dev.piton.merge.Ancestry.Step;
import dev.piton.model.Changeset;
import dev.piton.model.FileChange;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeValue;
import dev.piton.query.read.Interruptions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads what the changesets of an ancestry did to some paths. It reads only those that touched
 * them, in pages, so its cost does not depend on how far main has moved.
 */
final class FileHistory {
  private static final int MIN_PAGE_CHANGESET_COUNT = 32;
  private static final int MAX_PAGE_CHANGESET_COUNT = 1024;

  /** One changeset, and its changes at the selected paths. */
  record Entry(Step step, List<Difference> changes, RecordedRenames records) {}

  private FileHistory() {}

  /**
   * Visits the changesets above the position {@code after} that touched {@code paths}.
   *
   * @param visitor returns the paths to select from then on, which are added to {@code paths}
   */
  static void visitEntries(
      Ancestry ancestry,
      long after,
      boolean isNewestFirst,
      Set<RepositoryPath> paths,
      Function<Entry, Collection<RepositoryPath>> visitor) {
    long low = after;
    long high = ancestry.getTop().position();
    int limit = MIN_PAGE_CHANGESET_COUNT;
    List<Step> steps;
    do {
      Interruptions.yieldOrCancel("a trace of renames");
      steps = ancestry.readSteps(paths, low, high, isNewestFirst, limit);
      limit = Math.min(2 * limit, MAX_PAGE_CHANGESET_COUNT);
      for (Entry entry : readPage(ancestry.repository(), steps, isNewestFirst, paths)) {
        if (isNewestFirst) {
          high = entry.step.position() - 1;
        } else {
          low = entry.step.position();
        }
        if (paths.addAll(visitor.apply(entry))) {
          // The page was selected by the earlier paths.
          limit = MIN_PAGE_CHANGESET_COUNT;
          break;
        }
      }
    } while (!steps.isEmpty());
  }

  /**
   * Returns the entries of a prefix of {@code steps}. No other changeset between them touched
   * {@code paths}, so one tree and their own files give every old value.
   */
  private static Iterable<Entry> readPage(
      Repository repository, List<Step> steps, boolean isNewestFirst, Set<RepositoryPath> paths) {
    List<List<FileChange>> fileLists = new ArrayList<>();
    Set<RepositoryPath> touchedPaths = new HashSet<>();
    for (long fileCount = 0;
        fileLists.size() < steps.size() && fileCount <= TreeMerge.MAX_FILE_COUNT;
        fileCount += fileLists.getLast().size()) {
      fileLists.add(
          RecordedRenames.findFiles(repository, steps.get(fileLists.size()).changeset(), paths));
      fileLists.getLast().forEach(file -> touchedPaths.add(file.path()));
    }
    int count = fileLists.size();
    Map<RepositoryPath, @Nullable TreeValue> values = new HashMap<>();
    if (!touchedPaths.isEmpty()) {
      Changeset oldest = steps.get(isNewestFirst ? count - 1 : 0).changeset();
      PathValues tree = new PathValues(repository, Delta.readParentRoot(repository, oldest));
      tree.loadPaths(touchedPaths);
      touchedPaths.forEach(path -> values.put(path, tree.getFile(path)));
    }
    List<List<Difference>> changes = new ArrayList<>();
    for (List<FileChange> files : isNewestFirst ? fileLists.reversed() : fileLists) {
      changes.add(
          files.stream()
              .map(file ->
                  new Difference(file.path(), values.put(file.path(), file.value()), file.value()))
              .toList());
    }
    return () ->
        IntStream.range(0, count)
            .mapToObj(index ->
                new Entry(
                    steps.get(index),
                    changes.get(isNewestFirst ? count - 1 - index : index),
                    RecordedRenames.readRecords(
                        repository, steps.get(index).changeset(), fileLists.get(index))))
            .iterator();
  }
}
