package dev.piton.sim.generate;

import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The distributions that repositories and traces share, fitted to Hadoop and Flink. */
final class Distributions {
  /** The files of one change come from this many neighbors, which is about one module. */
  private static final int NEIGHBOR_COUNT = 512;

  /** With this exponent the top 1% of ranks take 15% of the draws: 0.15^2.43 = 0.01. */
  private static final double HOT_FILE_EXPONENT = 2.43;

  private static final long LARGE_PRIME = 2_147_483_647L;

  private Distributions() {}

  static int drawLogNormal(RandomGenerator random, double median, double sigma, int min, int max) {
    return Math.clamp(Math.round(median * Math.exp(sigma * random.nextGaussian())), min, max);
  }

  /** Draws a rank below {@code count}, with a probability close to proportional to 1/(rank+1). */
  static int drawZipf(RandomGenerator random, int count) {
    // The integral of 1/x from r + 0.58 to r + 1.58 is close to 1/(r + 1), also at r = 0.
    double offset = 0.58;
    double rank = offset * Math.pow((count + offset) / offset, random.nextDouble()) - offset;
    return Math.min(count - 1, (int) rank);
  }

  /** Maps ranks one to one onto indexes below {@code count}, so that hot items are not adjacent. */
  static int scatterRank(int rank, int count) {
    return (int) ((rank + 1) * LARGE_PRIME % count);
  }

  static int drawEditSize(RandomGenerator random) {
    return drawLogNormal(random, 250, 1, 20, 8000);
  }

  /**
   * Draws the distinct file indexes of one change: median 3, p99 100, at most {@code
   * maxChangeSize}.
   */
  static int[] drawChangedFiles(RandomGenerator random, int fileCount, int maxChangeSize) {
    int changeSize = drawLogNormal(random, 3, 1.5, 1, Math.clamp(fileCount / 10, 1, maxChangeSize));
    int width = Math.min(fileCount, Math.max(NEIGHBOR_COUNT, 2 * changeSize));
    int groupCount = Math.ceilDiv(fileCount, width);
    int group = scatterRank((int) (groupCount * Math.pow(random.nextDouble(), 1.3)), groupCount);
    int first = Math.min(group * width, fileCount - width);
    return IntStream.generate(
            () -> (int) (width * Math.pow(random.nextDouble(), HOT_FILE_EXPONENT)))
        .map(rank -> first + scatterRank(rank, width))
        .distinct()
        .limit(changeSize)
        .toArray();
  }
}
