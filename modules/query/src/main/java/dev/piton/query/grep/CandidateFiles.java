package dev.piton.query.grep;

import dev.piton.api.Deadline;
import dev.piton.api.Repository;
import dev.piton.model.BlobRef;
import dev.piton.model.FileMode;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.query.glob.FileMatcher;
import dev.piton.query.narrow.SearchAccelerator;
import dev.piton.query.narrow.TextCondition;
import dev.piton.query.read.BlobPrefetcher;
import dev.piton.query.read.TreeScanner;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the selected files in path order, and tells which may match. From the second batch
 * on, the accelerator screens one batch ahead. Not thread-safe.
 */
final class CandidateFiles implements AutoCloseable {
  /** {@code blobIndexes} maps a file to its index in the screening, or to {@link #RULED_OUT}. */
  private record Batch(
      List<Difference> files, int[] blobIndexes, SearchAccelerator.Screening screening) {}

  private static final int RULED_OUT = -1;

  /**
   * If the index can only tell binary files, asking it about a smaller one costs more than it
   * saves.
   */
  private static final int MIN_BINARY_LOOKUP_BYTES = 4096;

  private final Repository repository;
  private final FileMatcher matcher;
  private final String pattern;
  private final TreeScanner scanner;
  private final Predicate<ObjectId> candidates;
  private final boolean isNarrowed;
  private final Deque<Batch> batches = new ArrayDeque<>();
  private SearchAccelerator accelerator;

  private int index = -1;
  private @Nullable BlobPrefetcher blobs;
  private int prefetchEndIndex;

  CandidateFiles(
      Repository repository,
      SearchAccelerator accelerator,
      TreeId root,
      FileMatcher matcher,
      LinePattern pattern,
      GrepScan.Position start) {
    this.repository = repository;
    this.accelerator = accelerator;
    this.matcher = matcher;
    this.pattern = pattern.getSource();

    TextCondition condition =
        accelerator.equals(SearchAccelerator.NONE)
            ? TextCondition.ALWAYS
            : pattern.deriveCondition();
    Predicate<ObjectId> indexed = accelerator.findContentCandidates(condition);
    BiPredicate<RepositoryPath, TreeId> byName = matcher.createTreeFilter(accelerator);
    candidates = indexed == null ? _ -> true : indexed;
    isNarrowed = indexed != null && !condition.equals(TextCondition.ALWAYS);
    TreeScanner.TreeFilter filter =
        new TreeScanner.TreeFilter(
            (directory, tree) ->
                candidates.test(tree) && (byName == null || byName.test(directory, tree)),
            byName != null || isNarrowed);
    scanner =
        TreeScanner.listFilesExcept(
            repository,
            root,
            matcher.getScannedPaths(),
            matcher.getExcludedPaths(),
            filter,
            start.after());
    if (start.isInside()) {
      if (!(repository.findValue(root, start.after()) instanceof TreeValue.File file
          && matcher.matchesFile(start.after()))) {
        throw PitonException.invalidRequest("cursor does not belong to a search of these paths");
      }
      batches.add(
          new Batch(
              List.of(new Difference(start.after(), null, file)),
              new int[] {0},
              SearchAccelerator.Screening.NONE));
    }
  }

  /** Returns null at the end. */
  @Nullable Difference readNextFile() {
    index++;
    if (batches.isEmpty()) {
      readBatch();
    } else if (index == batches.getFirst().files.size()) {
      batches.removeFirst().screening.close();
      index = 0;
      prefetchEndIndex = 0;
      if (batches.isEmpty()) {
        readBatch();
      }
      if (!accelerator.equals(SearchAccelerator.NONE)) {
        readBatch();
      }
    }
    return batches.isEmpty() ? null : batches.getFirst().files.get(index);
  }

  private void readBatch() {
    List<Difference> files = scanner.readDifferences(TreeScanner.BATCH_COUNT);
    int[] blobIndexes = new int[files.size()];
    List<BlobRef> screened = new ArrayList<>();
    for (int fileIndex = 0; fileIndex < files.size(); fileIndex++) {
      Difference file = files.get(fileIndex);
      blobIndexes[fileIndex] = RULED_OUT;
      if (file.newValue() instanceof TreeValue.File value
          && value.mode() != FileMode.SYMLINK
          && ((!isNarrowed && value.sizeBytes() < MIN_BINARY_LOOKUP_BYTES)
              || candidates.test(value.blob().id()))
          && matcher.matchesScannedFile(file.path())) {
        blobIndexes[fileIndex] = screened.size();
        screened.add(value.blob());
      }
    }
    if (!files.isEmpty()) {
      batches.add(new Batch(files, blobIndexes, accelerator.startScreening(pattern, screened)));
    }
  }

  /** Returns the verdict on the current file. */
  SearchAccelerator.Verdict awaitVerdict(Deadline deadline) {
    return awaitVerdict(index, deadline);
  }

  private SearchAccelerator.Verdict awaitVerdict(int fileIndex, Deadline deadline) {
    Batch batch = batches.getFirst();
    int blobIndex = batch.blobIndexes[fileIndex];
    if (blobIndex == RULED_OUT) {
      return SearchAccelerator.Verdict.NO_MATCH;
    }
    return accelerator.equals(SearchAccelerator.NONE)
        ? SearchAccelerator.Verdict.MAY_MATCH
        : batch.screening.awaitVerdict(blobIndex, deadline);
  }

  /** From now on, every file that the index allows may match. */
  void stopScreening() {
    accelerator = SearchAccelerator.NONE;
    close();
  }

  /** Returns the reader of the current file, which loads the following candidates with it. */
  BlobPrefetcher getPrefetcher() {
    if (blobs == null || index >= prefetchEndIndex) {
      List<Difference> files = batches.getFirst().files;
      List<@Nullable TreeValue> values = new ArrayList<>();
      Deadline now = Deadline.after(Duration.ZERO);
      for (prefetchEndIndex = index; prefetchEndIndex < files.size(); prefetchEndIndex++) {
        SearchAccelerator.Verdict verdict = awaitVerdict(prefetchEndIndex, now);
        if (verdict == SearchAccelerator.Verdict.PENDING) {
          break;
        } else if (verdict == SearchAccelerator.Verdict.MAY_MATCH) {
          values.add(files.get(prefetchEndIndex).newValue());
        }
      }
      blobs = new BlobPrefetcher(repository, values.stream());
    }
    return blobs;
  }

  @Override
  public void close() {
    batches.forEach(batch -> batch.screening.close());
  }
}
