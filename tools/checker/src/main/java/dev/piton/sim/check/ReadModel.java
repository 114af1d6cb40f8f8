package dev.piton.sim.check;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.sim.check.ModelFile.Blob;
import dev.piton.sim.history.ContentDigest;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.history.Outcome;
import dev.piton.sim.order.SequenceRange;
import dev.piton.sim.trace.Operation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether a read's result is correct at a given sequence. Not thread-safe. */
final class ReadModel {
  private static final int MAX_BLAME_SIZE_BYTES = 16 << 20;
  private static final int MAX_CACHED_RESULT_COUNT = 200_000;

  private record CatResult(List<String> paths, Outcome outcome, long digest) {}

  /** Without a bound on the clocks, a window may cover hundreds of versions of a popular file. */
  private final Cache<CatResult, List<SequenceRange>> rangesByResult =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_CACHED_RESULT_COUNT).build();

  private final MainModel model;
  private final BlameModel blame;
  private final SampleModel samples;

  ReadModel(MainModel model, BlameModel blame, SampleModel samples) {
    this.samples = samples;
    this.model = model;
    this.blame = blame;
  }

  /** Whether the result is correct at some sequence from {@code min} to {@code max}. */
  boolean isCorrectBetween(Read read, long min, long max) {
    return !findCorrectRanges(read, min, max).isEmpty();
  }

  /**
   * Returns the ascending ranges in which the result is correct, as far as they overlap {@code min}
   * to {@code max}. {@code min} is not below the imported count.
   */
  List<SequenceRange> findCorrectRanges(Read read, long min, long max) {
    if (read.operation() != Operation.CAT) {
      return computeCorrectRanges(read, min, max);
    }
    return rangesByResult
        .get(
            new CatResult(read.paths(), read.call().outcome(), read.digest()),
            _ -> computeCorrectRanges(read, model.getImportedCount(), Long.MAX_VALUE))
        .stream()
        .filter(range -> Math.max(range.first(), min) <= Math.min(range.end() - 1, max))
        .toList();
  }

  private List<SequenceRange> computeCorrectRanges(Read read, long min, long max) {
    List<String> paths = PathRules.removeOverlaps(read.paths());
    List<SequenceRange> ranges = new ArrayList<>();
    for (long next = min; next <= max && next != SequenceRange.NO_END; ) {
      long sequence = next;
      next =
          paths.stream().mapToLong(path -> model.findNextTouch(path, sequence)).min().orElseThrow();
      if (findError(read, sequence) == null) {
        boolean isAdjacent = !ranges.isEmpty() && ranges.getLast().end() == sequence;
        ranges.add(new SequenceRange(isAdjacent ? ranges.removeLast().first() : sequence, next));
      }
    }
    return ranges;
  }

  /** Returns how the result differs from main at {@code sequence}, or null if it does not. */
  @Nullable String findError(Read read, long sequence) {
    Outcome outcome = read.call().outcome();
    boolean mayBeInvalid = outcome == Outcome.INVALID || outcome == Outcome.REJECTED;
    List<String> paths = read.paths().stream().filter(path -> !path.isEmpty()).toList();
    if (mayBeInvalid && !paths.stream().allMatch(PathRules::isValid)) {
      return null;
    }
    for (String path : paths) {
      if (model.summarize(path, sequence).entryCount() == 0) {
        return outcome == Outcome.NOT_FOUND || outcome == Outcome.REJECTED
            ? null
            : "path=" + path + " is absent";
      }
    }
    if (read.operation().selectsPaths()) {
      return outcome == Outcome.OK ? findCheckoutError(read, sequence) : describeRejection(read);
    }
    String path = read.paths().getFirst();
    if (!(model.findFile(path, sequence) instanceof Blob file)) {
      return outcome == Outcome.OK ? "path=" + path + " is not a file" : null;
    }
    if (outcome != Outcome.OK) {
      boolean justified = read.operation() == Operation.BLAME && mayBeInvalid && !isBlameable(file);
      return justified ? null : describeRejection(read);
    }
    if (read.operation() == Operation.BLAME) {
      long[] ranges = read.blameRanges();
      return blame.findError(path, file, sequence, ranges == null ? new long[0] : ranges);
    }
    return ContentDigest.matchesDigest(read.digest(), file.contentHash())
        ? null
        : "the content hash is %016x; expected %016x".formatted(read.digest(), file.contentHash());
  }

  private @Nullable String findCheckoutError(Read read, long sequence) {
    Integer sample = read.large() == null ? null : read.large().plan().findSample();
    PathTotals expected = PathTotals.EMPTY;
    for (String path : PathRules.removeOverlaps(read.paths())) {
      expected =
          expected.plus(
              sample == null
                  ? model.summarize(path, sequence)
                  : samples.summarize(path, sample, sequence));
    }
    return expected.describeDifference(read.digest(), read.fileCount());
  }

  private boolean isBlameable(Blob file) {
    byte[] content = model.readContent(file);
    for (byte value : content) {
      if (value == 0) {
        return false;
      }
    }
    return content.length <= MAX_BLAME_SIZE_BYTES;
  }

  private static String describeRejection(Read read) {
    return "a valid read was rejected with outcome=%s: %s"
        .formatted(read.call().outcome().getWireName(), read.call().error());
  }
}
