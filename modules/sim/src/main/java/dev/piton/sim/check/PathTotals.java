package dev.piton.sim.check;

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

  PathTotals minus(PathTotals other) {
    return new PathTotals(
        digest - other.digest, fileCount - other.fileCount, entryCount - other.entryCount);
  }
}
