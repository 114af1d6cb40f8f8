package dev.piton.sim.check;

import dev.piton.sim.history.ContentDigest;
import org.jspecify.annotations.Nullable;

/**
 * The totals of everything at or under a path, or a difference between two such totals.
 *
 * @param entryCount files and submodules; a path exists if this is positive
 */
record PathTotals(long digest, long fileCount, long entryCount) {
  static final PathTotals EMPTY = new PathTotals(0, 0, 0);

  PathTotals plus(PathTotals other) {
    return new PathTotals(
        digest + other.digest, fileCount + other.fileCount, entryCount + other.entryCount);
  }

  /** Returns how a checkout differs from these totals, or null if it does not. */
  @Nullable String describeDifference(long actualDigest, long actualFileCount) {
    return ContentDigest.matchesDigest(actualDigest, digest) && fileCount == actualFileCount
        ? null
        : "got file_count=%d digest=%016x; expected file_count=%d digest=%016x"
            .formatted(actualFileCount, actualDigest, fileCount, digest);
  }

  PathTotals minus(PathTotals other) {
    return new PathTotals(
        digest - other.digest, fileCount - other.fileCount, entryCount - other.entryCount);
  }
}
