package dev.piton.sim.check;

import dev.piton.sim.check.FileVersion.Blob;
import dev.piton.sim.history.HistoryRecord.Read;
import dev.piton.sim.history.Outcome;
import dev.piton.sim.trace.Operation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether a read's answer is right at a given sequence. Not thread-safe. */
final class ReadModel {
  private static final int MAX_BLAME_SIZE_BYTES = 16 << 20;

  private final MainModel model;
  private final BlameModel blame;

  ReadModel(MainModel model, BlameModel blame) {
    this.model = model;
    this.blame = blame;
  }

  /** Whether the answer is right at some sequence from {@code min} to {@code max}. */
  boolean isRightBetween(Read read, long min, long max) {
    List<String> paths = PathRules.removeOverlaps(read.paths());
    for (long sequence = min; sequence <= max; ) {
      if (findError(read, sequence) == null) {
        return true;
      }
      long checked = sequence;
      sequence =
          paths.stream().mapToLong(path -> model.findNextTouch(path, checked)).min().orElseThrow();
    }
    return false;
  }

  /** Returns how the answer differs from main at {@code sequence}, or null if it does not. */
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
    if (read.operation() == Operation.CHECKOUT) {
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
    return read.digest() == file.contentHash()
        ? null
        : "the content hash is %016x; expected %016x".formatted(read.digest(), file.contentHash());
  }

  private @Nullable String findCheckoutError(Read read, long sequence) {
    PathTotals expected = PathTotals.EMPTY;
    for (String path : PathRules.removeOverlaps(read.paths())) {
      expected = expected.plus(model.summarize(path, sequence));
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
