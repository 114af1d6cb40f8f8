package dev.piton.sim.generate;

import dev.piton.sim.InvalidInputException;
import dev.piton.sim.OptionRanges;

/**
 * The size of a generated repository.
 *
 * @param smallContents files of about 100 bytes, so that millions of them fit on a small disk
 * @param smallAssets binary files as small as source files, which leaves a quarter of the tip
 * @param maxChangeFileCount the most files that a commit after the initial ones changes
 */
public record RepositoryShape(
    long seed,
    int fileCount,
    int commitCount,
    boolean smallContents,
    boolean smallAssets,
    int maxChangeFileCount) {
  public static final int MAX_CHANGE_FILE_COUNT = 1800;

  private static final double MIN_SCALE = 0.005;
  private static final double MAX_SCALE = 100;
  private static final int MAX_COMMIT_COUNT = 1_000_000;

  public RepositoryShape {
    OptionRanges.checkRange("commits", commitCount, 1, MAX_COMMIT_COUNT);
    OptionRanges.checkRange("max-change-files", maxChangeFileCount, 1, MAX_CHANGE_FILE_COUNT);
  }

  /** Returns the shape with 30,000 files and 10,000 commits at {@code scale} 1. */
  public static RepositoryShape ofScale(long seed, double scale, boolean smallContents) {
    if (!(scale >= MIN_SCALE && scale <= MAX_SCALE)) {
      throw new InvalidInputException(
          "scale=" + scale + " is not between " + MIN_SCALE + " and " + MAX_SCALE);
    }
    return new RepositoryShape(
        seed,
        (int) Math.round(30_000 * scale),
        (int) Math.round(10_000 * scale),
        smallContents,
        false,
        MAX_CHANGE_FILE_COUNT);
  }

  public RepositoryShape withCommitCount(int newCommitCount) {
    return new RepositoryShape(
        seed, fileCount, newCommitCount, smallContents, smallAssets, maxChangeFileCount);
  }

  public RepositoryShape withMaxChangeFileCount(int newMaxChangeFileCount) {
    return new RepositoryShape(
        seed, fileCount, commitCount, smallContents, smallAssets, newMaxChangeFileCount);
  }

  public RepositoryShape withSmallAssets(boolean newSmallAssets) {
    return new RepositoryShape(
        seed, fileCount, commitCount, smallContents, newSmallAssets, maxChangeFileCount);
  }
}
