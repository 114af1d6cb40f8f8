package dev.piton.query.narrow;

import dev.piton.api.Deadline;
import dev.piton.model.BlobRef;
import dev.piton.model.ObjectId;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Rules out files and trees that cannot match. It supplies no part of a result: a search reads each
 * remaining path and line from its repository. The defaults rule out nothing. Thread-safe.
 */
public interface SearchAccelerator {
  SearchAccelerator NONE = new SearchAccelerator() {};

  /** A scan of blobs on other threads. Used by the thread that started it. */
  interface Screening extends AutoCloseable {
    Screening NONE = (_, _) -> Verdict.MAY_MATCH;

    Verdict awaitVerdict(int blobIndex, Deadline deadline);

    /** Cancels the rest. */
    @Override
    default void close() {}
  }

  enum Verdict {
    NO_MATCH,
    MAY_MATCH,
    PENDING
  }

  /**
   * Returns a test that is false only for a blob that is binary or fails {@code condition}, and for
   * a tree with only such blobs beneath it. Returns null without an index.
   */
  default @Nullable Predicate<ObjectId> findContentCandidates(TextCondition condition) {
    return null;
  }

  /**
   * Returns a test that is false only for a tree in which, at any depth, no name between two
   * slashes meets {@code condition}. Returns null without an index.
   */
  default @Nullable Predicate<ObjectId> findNameCandidates(TextCondition condition) {
    return null;
  }

  /** Starts to test {@code blobs} for a line that matches the valid {@code pattern}. */
  default Screening startScreening(String pattern, List<BlobRef> blobs) {
    return Screening.NONE;
  }

  /** Returns what one thread calls between its steps. It pauses while more urgent work waits. */
  default Runnable createPacer() {
    return () -> {};
  }
}
