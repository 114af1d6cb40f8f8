package dev.piton.query.merge;

import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileChange;
import dev.piton.model.FileList;
import dev.piton.model.HeapSizes;
import dev.piton.model.RepositoryPath;
import dev.piton.query.read.DraftStack;
import dev.piton.query.read.FileLists;
import java.util.List;
import java.util.LongSummaryStatistics;

/** Reserves the memory for the paths and trees of a rebase or a revert, before it merges. */
public final class MergeMemory {
  /** The heap that a merge holds for each file, without its path. */
  private static final long FILE_BYTES = 768;

  private static final int PATH_COPY_COUNT = 4;

  /** Drafts merge one at a time, and each retains about this fraction of its merge's memory. */
  private static final int RETAINED_DIVISOR = 6;

  /** A query's slot covers this many paths of the maximum length, so they are not measured. */
  private static final int FREE_PATH_COUNT = 256;

  private static final int PAGE_FILE_COUNT = 10_000;

  private MergeMemory() {}

  /** Reserves for the stack whose top is {@code draft}. */
  public static RequestContext.Reservation reserveForRebase(
      Repository repository, ChangesetId draft) {
    return reserveForFiles(
        repository,
        DraftStack.readStack(repository, draft).drafts().stream()
            .map(header -> header.changeset().files())
            .toList());
  }

  public static RequestContext.Reservation reserveForRevert(
      Repository repository, ChangesetId changeset) {
    return reserveForFiles(repository, List.of(repository.readChangeset(changeset).files()));
  }

  private static RequestContext.Reservation reserveForFiles(
      Repository repository, List<FileList> fileLists) {
    // A merge rejects a list above MAX_FILE_COUNT without reading it.
    LongSummaryStatistics sizes =
        fileLists.stream()
            .filter(files -> files.getFileCount() <= TreeMerge.MAX_FILE_COUNT)
            .mapToLong(files -> estimateMergeBytes(repository, files))
            .summaryStatistics();
    long largestBytes = Math.max(0, sizes.getMax());
    RequestContext context = RequestContext.getCurrent();
    context.checkFitsAlone(largestBytes);
    return context.reserveMergeMemory(
        largestBytes + (sizes.getSum() - largestBytes) / RETAINED_DIVISOR);
  }

  private static long estimateMergeBytes(Repository repository, FileList files) {
    long sizeBytes = FILE_BYTES * files.getFileCount();
    if (files.getFileCount() <= FREE_PATH_COUNT) {
      return sizeBytes;
    }
    RepositoryPath lastPath = RepositoryPath.ROOT;
    while (!FileLists.endsWith(files, lastPath)) {
      List<FileChange> page = FileLists.readPage(repository, files, lastPath, PAGE_FILE_COUNT);
      for (FileChange file : page) {
        sizeBytes += PATH_COPY_COUNT * HeapSizes.estimatePathBytes(file.path());
      }
      lastPath = page.getLast().path();
    }
    return sizeBytes;
  }
}
