package dev.piton.git;

import static java.util.Objects.requireNonNull;

import dev.piton.git.CommitConverter.Conversion;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.eclipse.jgit.lib.ObjectId;

/** Converts commits on several threads, ahead of one consumer that takes them in order. */
final class ConversionQueue implements AutoCloseable {
  private static final int MAX_PENDING_COUNT = 2048;

  /** A store can seal content only once its commit has landed. */
  private static final long MAX_PENDING_BYTES = 64L << 20;

  private final CommitConverter converter;
  private final Iterator<ObjectId> remainingCommits;
  private final Deque<Future<Conversion>> conversions = new ArrayDeque<>();
  private final ExecutorService executor = Executors.newFixedThreadPool(GitImporter.THREAD_COUNT);

  /** For each pending conversion that has ended, the content that had been copied by then. */
  private final Map<Long, Long> copiedBytesByIndex = new HashMap<>();

  // Guarded by this, like copiedBytesByIndex.
  private long takenCount;
  private long takenBytes;

  ConversionQueue(CommitConverter converter, List<ObjectId> commits) {
    this.converter = converter;
    this.remainingCommits = commits.iterator();
    this.takenBytes = converter.blobs().getContentBytes();
  }

  boolean hasNext() {
    return remainingCommits.hasNext() || !conversions.isEmpty();
  }

  /** Returns the next conversion, which may still run. */
  synchronized Future<Conversion> getNext() {
    while (remainingCommits.hasNext() && conversions.size() < MAX_PENDING_COUNT) {
      ObjectId id = remainingCommits.next();
      long index = takenCount + conversions.size();
      conversions.add(executor.submit(() -> convertCommit(id, index)));
    }
    return conversions.getFirst();
  }

  /** Tasks start in order, so the one that the consumer needs has a thread. */
  private Conversion convertCommit(ObjectId id, long index)
      throws IOException, InterruptedException {
    synchronized (this) {
      while (index > takenCount
          && converter.blobs().getContentBytes() - takenBytes > MAX_PENDING_BYTES) {
        wait();
      }
    }
    Conversion conversion = converter.convertCommit(id, Set.of());
    synchronized (this) {
      copiedBytesByIndex.put(index, converter.blobs().getContentBytes());
    }
    return conversion;
  }

  /** The next conversion must have succeeded. */
  synchronized void removeNext() {
    conversions.removeFirst();
    takenBytes = Math.max(takenBytes, requireNonNull(copiedBytesByIndex.remove(takenCount++)));
    notifyAll();
  }

  /** Also stops the converter's file executor. */
  @Override
  public void close() {
    executor.shutdownNow();
    // A commit thread may be waiting for a queued task.
    converter.fileExecutor().shutdownNow().forEach(task -> ((Future<?>) task).cancel(false));
    executor.close();
  }
}
