package dev.piton.api;

import static java.util.Objects.requireNonNullElse;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.Limits;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;

/** The ranges of a blame in 8 bytes each, since a file can have millions. Immutable. */
public final class BlameRanges extends AbstractList<Blame.Range> implements RandomAccess {
  private static final int RANGE_BYTES = 2 * Integer.BYTES;
  private static final int ORIGIN_BYTES = 256;

  private final List<Blame.Origin> origins;
  private final int[] lastLines;
  private final int[] originIndexes;
  private final long heapBytes;

  private BlameRanges(List<Blame.Origin> origins, int[] lastLines, int[] originIndexes) {
    this.origins = origins;
    this.lastLines = lastLines;
    this.originIndexes = originIndexes;
    long sizeBytes = (long) RANGE_BYTES * lastLines.length;
    for (Blame.Origin origin : origins) {
      sizeBytes +=
          ORIGIN_BYTES
              + origin.author().length()
              + requireNonNullElse(origin.proposer(), "").length();
    }
    heapBytes = sizeBytes;
  }

  /** Calls {@code ranges} for each index below {@code count}, and charges the current request. */
  public static BlameRanges create(int count, IntFunction<Blame.Range> ranges) {
    RequestContext.getCurrent().holdMemory((long) RANGE_BYTES * count);
    List<Blame.Origin> origins = new ArrayList<>();
    Map<Blame.Origin, Integer> indexes = new HashMap<>();
    int[] lastLines = new int[count];
    int[] originIndexes = new int[count];
    int lastLine = 0;
    for (int index = 0; index < count; index++) {
      Blame.Range range = ranges.apply(index);
      lastLine += range.lineCount();
      lastLines[index] = lastLine;
      originIndexes[index] = indexes.computeIfAbsent(range.origin(), _ -> origins.size());
      if (originIndexes[index] == origins.size()) {
        origins.add(range.origin());
      }
    }
    return new BlameRanges(origins, lastLines, originIndexes);
  }

  @Override
  public int size() {
    return lastLines.length;
  }

  @Override
  public Blame.Range get(int index) {
    return new Blame.Range(
        lastLines[index] - getStartLine(index) + 1, origins.get(originIndexes[index]));
  }

  /** Returns each distinct origin once, in the order of its first range. */
  public List<Blame.Origin> getOrigins() {
    return Collections.unmodifiableList(origins);
  }

  /** Calls {@code mapper} in the order of {@link #getOrigins}. */
  public BlameRanges mapOrigins(UnaryOperator<Blame.Origin> mapper) {
    return new BlameRanges(origins.stream().map(mapper).toList(), lastLines, originIndexes);
  }

  /** Lines are numbered from 1. */
  public int getStartLine(int index) {
    return index == 0 ? 1 : lastLines[index - 1] + 1;
  }

  public long estimateHeapBytes() {
    return heapBytes;
  }

  /** Writes each distinct origin once. */
  void writeTo(Encoder encoder) {
    // Charges these ranges, and the encoder's buffer while it grows and is copied.
    RequestContext.getCurrent().holdMemory(2 * heapBytes);
    encoder.writeList(origins, Blame.Origin::writeTo).writeVarint(size());
    for (int index = 0; index < size(); index++) {
      encoder.writeVarint(get(index).lineCount()).writeVarint(originIndexes[index]);
    }
  }

  static BlameRanges readFrom(Decoder decoder) {
    List<Blame.Origin> origins = decoder.readList(Blame.Origin::readFrom);
    int count = decoder.readInt();
    Decoder.check(count <= Limits.MAX_BLAME_BYTES, "a blame has more ranges than a file has lines");
    return create(
        count,
        _ -> {
          int lineCount = decoder.readInt();
          int index = decoder.readInt();
          Decoder.check(index < origins.size(), "a blame range refers to an unknown origin");
          return new Blame.Range(lineCount, origins.get(index));
        });
  }
}
