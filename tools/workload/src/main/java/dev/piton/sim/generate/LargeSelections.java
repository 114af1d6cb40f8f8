package dev.piton.sim.generate;

import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Draws the directories of large jobs: 70% have 3,000 to 10,000 files, 25% up to 30,000 and 5% up
 * to 100,000, or all that a smaller repository has. Modules have a power-law popularity, whose
 * exponent is fitted to the repository so that two jobs share 40% of the smaller one. Immutable.
 */
final class LargeSelections {
  private static final int[] FILE_COUNT_BOUNDS = {3000, 10_000, 30_000, 100_000};
  private static final double SHARED_FRACTION = 0.4;
  private static final double MAX_EXPONENT = 4;
  private static final int FIT_STEP_COUNT = 10;
  private static final int FIT_PAIR_COUNT = 1000;

  /** By descending popularity. */
  private final List<String> modules;

  private final int[] fileCounts;
  private final double exponent;

  LargeSelections(PathCatalog catalog, long seed) {
    List<String> sorted = catalog.listModules(FILE_COUNT_BOUNDS[0]);
    modules =
        IntStream.range(0, sorted.size())
            .mapToObj(rank -> sorted.get(Distributions.scatterRank(rank, sorted.size())))
            .toList();
    fileCounts = modules.stream().mapToInt(catalog::getFileCount).toArray();
    double low = 0;
    double high = MAX_EXPONENT;
    for (int step = 0; step < FIT_STEP_COUNT; step++) {
      double middle = (low + high) / 2;
      if (measureSharing(middle, new SplittableRandom(seed)) < SHARED_FRACTION) {
        low = middle;
      } else {
        high = middle;
      }
    }
    exponent = (low + high) / 2;
  }

  List<String> drawPaths(RandomGenerator random) {
    return drawPaths(random, drawFileCount(random));
  }

  /** Returns disjoint directories with about {@code fileCount} files. */
  List<String> drawPaths(RandomGenerator random, int fileCount) {
    return drawRanks(random, fileCount, exponent).stream().mapToObj(modules::get).sorted().toList();
  }

  private double measureSharing(double candidateExponent, RandomGenerator random) {
    double sum = 0;
    for (int pair = 0; pair < FIT_PAIR_COUNT; pair++) {
      BitSet first = drawRanks(random, drawFileCount(random), candidateExponent);
      BitSet second = drawRanks(random, drawFileCount(random), candidateExponent);
      int smallerCount = Math.min(countFiles(first), countFiles(second));
      first.and(second);
      sum += (double) countFiles(first) / smallerCount;
    }
    return sum / FIT_PAIR_COUNT;
  }

  private int countFiles(BitSet ranks) {
    return ranks.stream().map(rank -> fileCounts[rank]).sum();
  }

  private static int drawFileCount(RandomGenerator random) {
    int percentile = random.nextInt(100);
    int index = percentile < 70 ? 0 : percentile < 95 ? 1 : 2;
    double ratio = (double) FILE_COUNT_BOUNDS[index + 1] / FILE_COUNT_BOUNDS[index];
    return (int) (FILE_COUNT_BOUNDS[index] * Math.pow(ratio, random.nextDouble()));
  }

  private BitSet drawRanks(RandomGenerator random, int targetFileCount, double rankExponent) {
    BitSet ranks = new BitSet();
    int fileCount = 0;
    for (int drawCount = 0; drawCount < modules.size(); drawCount++) {
      int rank = ranks.nextClearBit(drawRank(random, rankExponent));
      rank = rank < modules.size() ? rank : ranks.nextClearBit(0);
      int sum = fileCount + fileCounts[rank];
      // A module is added if that brings the job closer to its target.
      if (fileCount >= FILE_COUNT_BOUNDS[0]
          && (fileCount + sum > 2 * targetFileCount
              || sum > FILE_COUNT_BOUNDS[FILE_COUNT_BOUNDS.length - 1])) {
        break;
      }
      ranks.set(rank);
      fileCount = sum;
    }
    return ranks;
  }

  /** Inverts the distribution whose density is {@code x^-rankExponent} from 1 to the count. */
  private int drawRank(RandomGenerator random, double rankExponent) {
    // The formula is undefined at an exponent of exactly 1.
    double power = rankExponent == 1 ? 1e-6 : 1 - rankExponent;
    double end = Math.pow(modules.size() + 1, power);
    double position = Math.pow(1 + random.nextDouble() * (end - 1), 1 / power);
    return Math.clamp((long) position - 1, 0, modules.size() - 1);
  }
}
