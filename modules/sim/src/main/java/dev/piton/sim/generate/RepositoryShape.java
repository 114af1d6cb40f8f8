package dev.piton.sim.generate;

import dev.piton.model.PitonException;

/**
 * The size of a generated repository.
 *
 * @param smallContents files of about 100 bytes, so that millions of them fit on a small disk
 */
public record RepositoryShape(long seed, int fileCount, int commitCount, boolean smallContents) {
  private static final double MIN_SCALE = 0.005;
  private static final double MAX_SCALE = 100;
  private static final int MAX_COMMIT_COUNT = 1_000_000;

  public RepositoryShape {
    if (commitCount < 1 || commitCount > MAX_COMMIT_COUNT) {
      throw PitonException.invalidRequest(
          "commits=" + commitCount + " is not between 1 and " + MAX_COMMIT_COUNT);
    }
  }

  /** Returns the shape with 30,000 files and 10,000 commits at {@code scale} 1. */
  public static RepositoryShape ofScale(long seed, double scale, boolean smallContents) {
    if (!(scale >= MIN_SCALE && scale <= MAX_SCALE)) {
      throw PitonException.invalidRequest(
          "scale=" + scale + " is not between " + MIN_SCALE + " and " + MAX_SCALE);
    }
    return new RepositoryShape(
        seed, (int) Math.round(30_000 * scale), (int) Math.round(10_000 * scale), smallContents);
  }

  public RepositoryShape withCommitCount(int newCommitCount) {
    return new RepositoryShape(seed, fileCount, newCommitCount, smallContents);
  }
}
