package dev.piton.git;

import dev.piton.git.CommitConverter.Conversion;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.eclipse.jgit.lib.ObjectId;

/** Converts commits on several threads, ahead of one consumer that takes them in order. */
final class ConversionQueue implements AutoCloseable {
  private static final int MAX_PENDING_COUNT = 2048;

  private final CommitConverter converter;
  private final Iterator<ObjectId> remainingCommits;
  private final Deque<Future<Conversion>> conversions = new ArrayDeque<>();
  private final ExecutorService executor = Executors.newFixedThreadPool(GitImporter.THREAD_COUNT);

  ConversionQueue(CommitConverter converter, List<ObjectId> commits) {
    this.converter = converter;
    this.remainingCommits = commits.iterator();
  }

  boolean hasNext() {
    return remainingCommits.hasNext() || !conversions.isEmpty();
  }

  /** Returns the next conversion, which may still run. */
  Future<Conversion> getNext() {
    while (remainingCommits.hasNext() && conversions.size() < MAX_PENDING_COUNT) {
      ObjectId id = remainingCommits.next();
      conversions.add(executor.submit(() -> converter.convertCommit(id, Set.of())));
    }
    return conversions.getFirst();
  }

  void removeNext() {
    conversions.removeFirst();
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
