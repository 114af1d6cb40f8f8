package dev.piton.merge;

import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileChange;
import dev.piton.model.FileList;
import dev.piton.model.HeapSizes;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.query.read.DraftStack;
import dev.piton.query.read.FileLists;
import dev.piton.query.read.TreeScanner;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The memory for the paths and trees of one rebase or revert. It starts with the files of the
 * change, and grows with what each merge finds in {@code onto}. Not thread-safe.
 */
final class MergeMemory {
  /** The heap that a merge holds for each file, without its path. */
  private static final long FILE_BYTES = 768;

  private static final int PATH_COPY_COUNT = 4;

  /** A query's slot covers this many paths of the maximum length, so they are not measured. */
  private static final int FREE_PATH_COUNT = 256;

  private static final int PAGE_FILE_COUNT = 10_000;
  private static final long GROWTH_STEP_BYTES = 1 << 20;
  private static final ScopedValue<MergeMemory> CURRENT = ScopedValue.newInstance();

  /** Unwinds a merge whose reservation cannot grow, so that it waits while it holds nothing. */
  private static final class MemoryInUseException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private long reservedBytes;

  /** What earlier merges of the request still hold. */
  private long retainedBytes;

  private long fileBytes;

  /** Exceeds {@link #fileBytes} only if the files have many directories. */
  private long treeBytes;

  private MergeMemory(long reservedBytes) {
    this.reservedBytes = reservedBytes;
  }

  /** Runs the rebase of the stack whose top is {@code draft}. */
  static <T> T runRebase(Repository repository, ChangesetId draft, Supplier<T> rebase) {
    return runMerges(
        DraftStack.readStack(repository, draft).drafts().stream()
            .mapToLong(header -> estimateListBytes(repository, header.changeset().files()))
            .max()
            .orElse(0),
        rebase);
  }

  /** Runs a check of the rebase of {@code draft}, within that rebase's memory if it runs here. */
  static <T> T runCheck(Repository repository, ChangesetId draft, Supplier<T> check) {
    return CURRENT.isBound() ? check.get() : runRevert(repository, draft, check);
  }

  static <T> T runRevert(Repository repository, ChangesetId changeset, Supplier<T> revert) {
    return runMerges(
        estimateListBytes(repository, repository.readChangeset(changeset).files()), revert);
  }

  /** {@code merges} may start again, so it must list no draft before its last merge. */
  private static <T> T runMerges(long initialBytes, Supplier<T> merges) {
    RequestContext context = RequestContext.getCurrent();
    context.checkFitsAlone(initialBytes);
    long sizeBytes = initialBytes;
    while (true) {
      MergeMemory memory = new MergeMemory(sizeBytes);
      try (var _ = context.reserveMergeMemory(sizeBytes)) {
        return ScopedValue.where(CURRENT, memory).call(merges::get);
      } catch (MemoryInUseException _) {
        sizeBytes = Math.max(memory.reservedBytes, 2 * sizeBytes);
      }
    }
  }

  /** In a client, the result has no limit. */
  static MergeMemory getCurrent() {
    return CURRENT.orElse(new MergeMemory(Long.MAX_VALUE));
  }

  /** Replaces the charge of the previous merge. */
  void beginMerge(long sizeBytes) {
    fileBytes = sizeBytes;
    treeBytes = 0;
    growReservation();
  }

  /** Ends the current merge, of which {@code sizeBytes} stay until the request ends. */
  void retainBytes(long sizeBytes) {
    retainedBytes += sizeBytes;
    beginMerge(0);
  }

  /** Charges for the base's tree and ours, of which one has loaded {@code sizeBytes}. */
  void holdTreeBytes(long sizeBytes) {
    treeBytes = Math.max(treeBytes, 2 * sizeBytes);
    growReservation();
  }

  /**
   * As {@link TreeScanner#readDifferences}, and adds the result to the current merge.
   *
   * @param isTracked whether the files are merged or traced, which takes twice the memory
   */
  List<Difference> readDifferences(TreeScanner scanner, int maxCount, boolean isTracked) {
    List<Difference> differences = new ArrayList<>();
    List<Difference> page;
    do {
      page =
          scanner.readDifferences(Math.min(TreeScanner.BATCH_COUNT, maxCount - differences.size()));
      differences.addAll(page);
      fileBytes += estimateMergeBytes(page.stream().map(Difference::path)) / (isTracked ? 1 : 2);
      growReservation();
    } while (page.size() == TreeScanner.BATCH_COUNT);
    return differences;
  }

  private void growReservation() {
    long sizeBytes = retainedBytes + Math.max(fileBytes, treeBytes);
    if (sizeBytes > reservedBytes) {
      reservedBytes = sizeBytes + GROWTH_STEP_BYTES;
      if (!RequestContext.getCurrent().tryGrowMergeMemory(reservedBytes)) {
        throw new MemoryInUseException();
      }
    }
  }

  static long estimateMergeBytes(Stream<RepositoryPath> paths) {
    return paths
        .mapToLong(path -> FILE_BYTES + PATH_COPY_COUNT * HeapSizes.estimatePathBytes(path))
        .sum();
  }

  /** Returns the memory for a merge of {@code files}, and reads one page at a time. */
  static long estimateListBytes(Repository repository, FileList files) {
    if (files.getFileCount() > TreeMerge.MAX_FILE_COUNT) {
      // A merge rejects such a list without reading it.
      return 0;
    }
    if (files.getFileCount() <= FREE_PATH_COUNT) {
      return FILE_BYTES * files.getFileCount();
    }
    long sizeBytes = 0;
    RepositoryPath lastPath = RepositoryPath.ROOT;
    while (!FileLists.endsWith(files, lastPath)) {
      List<FileChange> page = FileLists.readPage(repository, files, lastPath, PAGE_FILE_COUNT);
      sizeBytes += estimateMergeBytes(page.stream().map(FileChange::path));
      for (FileChange file : page) {
        if (file.copySource() != null) {
          sizeBytes += 2 * HeapSizes.estimatePathBytes(file.copySource().path());
        }
      }
      lastPath = page.getLast().path();
    }
    return sizeBytes;
  }
}
