package dev.piton.search;

import dev.piton.api.Deadline;
import dev.piton.model.BlobRef;
import dev.piton.model.StoredObject;
import dev.piton.query.grep.LinePattern;
import dev.piton.query.narrow.SearchAccelerator;
import dev.piton.search.index.ContentReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tests the blobs of one batch for a pattern on a pool's threads, a slice at a time. */
final class ParallelScreening implements SearchAccelerator.Screening {
  private static final Logger LOGGER = LoggerFactory.getLogger(ParallelScreening.class);
  private static final int MAX_PATTERN_COUNT = 4;

  /** A longer line is left to the search itself, which can stop inside it. */
  private static final int MAX_CARRIED_BYTES = 1 << 20;

  /** Each thread keeps the automata of its last searches, most recent last. */
  private static final ThreadLocal<SequencedMap<String, LinePattern>> PATTERNS =
      ThreadLocal.withInitial(LinkedHashMap::new);

  private final ContentReader reader;
  private final Supplier<Runnable> threadPacer;
  private final String pattern;
  private final List<BlobRef> blobs;

  /** By blob: completes once its element of {@link #isRuledOut} is final. */
  private final List<CompletableFuture<?>> slices = new ArrayList<>();

  private final boolean[] isRuledOut;
  private volatile boolean isCancelled;

  /** {@code threadPacer} returns the pacer of the calling thread. */
  ParallelScreening(
      Executor pool,
      ContentReader reader,
      Supplier<Runnable> threadPacer,
      String pattern,
      List<BlobRef> blobs) {
    this.reader = reader;
    this.threadPacer = threadPacer;
    this.pattern = pattern;
    this.blobs = blobs;
    isRuledOut = new boolean[blobs.size()];
    long sizeBytes = 0;
    for (int end = 1; end <= blobs.size(); end++) {
      sizeBytes += blobs.get(end - 1).sizeBytes();
      int count = end - slices.size();
      if (end == blobs.size()
          || sizeBytes >= ContentReader.BATCH_BYTES
          || count == ContentReader.BATCH_COUNT) {
        slices.addAll(Collections.nCopies(count, startSlice(pool, slices.size(), end)));
        sizeBytes = 0;
      }
    }
  }

  private CompletableFuture<?> startSlice(Executor pool, int start, int end) {
    try {
      return CompletableFuture.runAsync(() -> screenSlice(start, end), pool);
    } catch (RejectedExecutionException _) {
      return CompletableFuture.completedFuture(true);
    }
  }

  private void screenSlice(int start, int end) {
    if (isCancelled) {
      return;
    }
    try {
      SequencedMap<String, LinePattern> patterns = PATTERNS.get();
      LinePattern linePattern = patterns.computeIfAbsent(pattern, LinePattern::new);
      patterns.putLast(pattern, linePattern);
      if (patterns.size() > MAX_PATTERN_COUNT) {
        patterns.pollFirstEntry();
      }

      Runnable pacer = threadPacer.get();
      List<@Nullable StoredObject> objects =
          reader.readObjects(
              blobs.subList(start, end).stream().map(BlobRef::getFirstObject).toList());
      for (int index = start; index < end && !isCancelled; index++) {
        BlobRef blob = blobs.get(index);
        isRuledOut[index] =
            reader.visitText(
                blob,
                objects.get(index - start),
                new LineJoiner(linePattern, blob.sizeBytes(), pacer));
      }
    } catch (RuntimeException e) {
      LOGGER.warn("cannot screen blobs, which the search then reads itself", e);
    }
  }

  /** Passes whole lines to the pattern, and stops at the first that may match. */
  private final class LineJoiner implements ContentReader.TextVisitor {
    private final LinePattern linePattern;
    private final Runnable pacer;
    private long remainingBytes;
    private byte[] carried = {};

    LineJoiner(LinePattern linePattern, long sizeBytes, Runnable pacer) {
      this.linePattern = linePattern;
      this.remainingBytes = sizeBytes;
      this.pacer = pacer;
    }

    @Override
    public boolean visitPart(byte[] part) {
      pacer.run();
      remainingBytes -= part.length;
      byte[] text =
          carried.length == 0
              ? part
              : ByteBuffer.allocate(carried.length + part.length).put(carried).put(part).array();
      if (remainingBytes > 0) {
        int end = text.length;
        while (end > 0 && text[end - 1] != '\n') {
          end--;
        }
        carried = Arrays.copyOfRange(text, end, text.length);
        text = Arrays.copyOf(text, end);
      }
      return !isCancelled
          && carried.length <= MAX_CARRIED_BYTES
          && !linePattern.mayMatchLines(text);
    }
  }

  @Override
  public SearchAccelerator.Verdict awaitVerdict(int blobIndex, Deadline deadline) {
    CompletableFuture<?> slice = slices.get(blobIndex);
    if (!slice.isDone() && (deadline.isExpired() || !deadline.awaitCompletion(slice))) {
      return SearchAccelerator.Verdict.PENDING;
    }
    return isRuledOut[blobIndex]
        ? SearchAccelerator.Verdict.NO_MATCH
        : SearchAccelerator.Verdict.MAY_MATCH;
  }

  @Override
  public void close() {
    isCancelled = true;
  }
}
