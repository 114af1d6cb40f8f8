package dev.piton.query.blame;

import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.query.text.Lines;
import dev.piton.query.text.TextDiff;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/**
 * The lines of a file as runs. A run either has an origin, which is a non-negative number, or is
 * inherited from consecutive lines of an earlier version. With inherited runs this is a delta, and
 * without it is a complete blame. Immutable.
 */
final class Attribution {
  static final Attribution EMPTY = new Builder().build();
  private static final int TAIL_BLOCK_BYTES = 1024;

  /** The index after each run's last line. */
  private final int[] ends;

  /** Each run's origin, or the complement of its first line's index in the earlier version. */
  private final long[] sources;

  private Attribution(int[] ends, long[] sources) {
    this.ends = ends;
    this.sources = sources;
  }

  /** Returns the complete attribution of a file that has no earlier version. */
  static Attribution ofNewFile(byte[] content, long origin) {
    return new Builder().addRun(Lines.countLines(content), origin).build();
  }

  /** Returns the delta that gives {@code origin} to the lines that {@code newContent} adds. */
  static Attribution ofChange(byte[] oldContent, byte[] newContent, long origin) {
    int tailBytes = measureCommonTail(oldContent, newContent);
    Builder builder = new Builder();
    AtomicInteger oldIndex = new AtomicInteger();
    TextDiff.visitEdits(
        splitWithoutTail(oldContent, tailBytes),
        splitWithoutTail(newContent, tailBytes),
        edit ->
            builder
                .addRun(
                    edit.newStart() - builder.totalLineCount, ~oldIndex.getAndSet(edit.oldEnd()))
                .addRun(edit.newEnd() - edit.newStart(), origin));
    return builder
        .addRun(Lines.countLines(newContent) - builder.totalLineCount, ~oldIndex.get())
        .build();
  }

  private static Lines splitWithoutTail(byte[] content, int tailBytes) {
    return new Lines(tailBytes == 0 ? content : Arrays.copyOf(content, content.length - tailBytes));
  }

  /**
   * Returns the size of the whole lines within the equal blocks at the end. Git's blame leaves
   * exactly these out of its diff, which affects the line frequencies that the diff sees.
   */
  private static int measureCommonTail(byte[] oldContent, byte[] newContent) {
    int oldEnd = oldContent.length;
    int newEnd = newContent.length;
    while (Math.min(oldEnd, newEnd) >= TAIL_BLOCK_BYTES
        && Arrays.equals(
            oldContent,
            oldEnd - TAIL_BLOCK_BYTES,
            oldEnd,
            newContent,
            newEnd - TAIL_BLOCK_BYTES,
            newEnd)) {
      oldEnd -= TAIL_BLOCK_BYTES;
      newEnd -= TAIL_BLOCK_BYTES;
    }
    while (newEnd < newContent.length && newContent[newEnd] != '\n') {
      newEnd++;
    }
    return Math.max(0, newContent.length - newEnd - 1);
  }

  int getRunCount() {
    return ends.length;
  }

  int getLineCount(int runIndex) {
    return ends[runIndex] - getStart(runIndex);
  }

  long getOrigin(int runIndex) {
    return sources[runIndex];
  }

  /** Replaces each inherited run by the runs of {@code earlier}. The operation is associative. */
  Attribution inheritFrom(Attribution earlier) {
    Builder builder = new Builder();
    for (int index = 0; index < ends.length; index++) {
      if (sources[index] >= 0) {
        builder.addRun(getLineCount(index), sources[index]);
      } else {
        earlier.copyLines((int) ~sources[index], getLineCount(index), builder);
      }
    }
    return builder.build();
  }

  /** Combines a chain, newest first, by halves, so that a long chain is not quadratic. */
  static Attribution combineChain(List<Attribution> chain) {
    int middle = chain.size() / 2;
    return middle == 0
        ? chain.getFirst()
        : combineChain(chain.subList(0, middle))
            .inheritFrom(combineChain(chain.subList(middle, chain.size())));
  }

  private void copyLines(int firstLine, int lineCount, Builder builder) {
    int end = firstLine + lineCount;
    Decoder.check(end <= getStart(ends.length), "a blame has fewer lines than its file");
    int searchResult = Arrays.binarySearch(ends, firstLine);
    int runIndex = searchResult >= 0 ? searchResult + 1 : ~searchResult;
    for (int line = firstLine; line < end; line = ends[runIndex++]) {
      long source = sources[runIndex];
      builder.addRun(
          Math.min(end, ends[runIndex]) - line,
          source >= 0 ? source : source - (line - getStart(runIndex)));
    }
  }

  private int getStart(int runIndex) {
    return runIndex == 0 ? 0 : ends[runIndex - 1];
  }

  void writeTo(Encoder encoder) {
    encoder.writeVarint(ends.length);
    for (int index = 0; index < ends.length; index++) {
      encoder.writeVarint(getLineCount(index)).writeSignedVarint(sources[index]);
    }
  }

  /** Calls {@code runCountCheck} before it allocates the runs. */
  static Attribution readFrom(Decoder decoder, IntConsumer runCountCheck) {
    int runCount = decoder.readInt();
    runCountCheck.accept(runCount);
    Builder builder = new Builder(runCount);
    for (int remaining = runCount; remaining > 0; remaining--) {
      builder.addRun(decoder.readInt(), decoder.readSignedVarint());
    }
    return builder.build();
  }

  /** Drops empty runs and joins those that continue each other. */
  static final class Builder {
    private int[] ends;
    private long[] sources;
    private int runCount;
    private int totalLineCount;
    private long continuingSource;

    Builder() {
      this(16);
    }

    private Builder(int capacity) {
      BlameMemory.checkRunCount(capacity);
      ends = new int[capacity];
      sources = new long[capacity];
    }

    Builder addRun(int lineCount, long source) {
      if (lineCount == 0) {
        return this;
      }
      if (runCount == 0 || source != continuingSource) {
        if (runCount == ends.length) {
          BlameMemory.checkRunCount(runCount + 1L);
          int capacity = (int) Math.min(2L * runCount + 1, BlameMemory.MAX_RUN_COUNT);
          ends = Arrays.copyOf(ends, capacity);
          sources = Arrays.copyOf(sources, capacity);
        }
        sources[runCount++] = source;
      }
      totalLineCount += lineCount;
      ends[runCount - 1] = totalLineCount;
      continuingSource = source >= 0 ? source : source - lineCount;
      return this;
    }

    /** Ends the use of this builder. */
    Attribution build() {
      return runCount == ends.length
          ? new Attribution(ends, sources)
          : new Attribution(Arrays.copyOf(ends, runCount), Arrays.copyOf(sources, runCount));
    }
  }
}
