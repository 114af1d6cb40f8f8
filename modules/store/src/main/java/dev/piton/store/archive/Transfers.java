package dev.piton.store.archive;

import dev.piton.io.BlockingCalls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Overlaps requests to a bucket, each of which takes tens of milliseconds. */
public final class Transfers {
  /** One request. */
  @FunctionalInterface
  public interface Transfer<T, R> {
    R runTransfer(T item) throws IOException;
  }

  private Transfers() {}

  /**
   * Streams the results in order, and holds at most {@code concurrency} of them. A failure is
   * thrown at its position, an {@link IOException} as an {@link UncheckedIOException}.
   */
  public static <T, R> Stream<R> streamResults(
      List<T> items, int concurrency, Transfer<T, R> transfer) {
    Iterator<T> remainingItems = items.iterator();
    Deque<CompletableFuture<R>> started = new ArrayDeque<>();
    return items.stream()
        .map(_ -> {
          while (started.size() < concurrency && remainingItems.hasNext()) {
            T item = remainingItems.next();
            // Hashing a file would keep a virtual thread's carrier from requests.
            started.add(BlockingCalls.startCall(() -> transfer.runTransfer(item)));
          }
          CompletableFuture<R> next = started.removeFirst();
          try {
            return BlockingCalls.<R, IOException>awaitResult(next);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          } finally {
            if (next.isCompletedExceptionally()) { // The caller may now delete their files.
              CompletableFuture.allOf(started.toArray(CompletableFuture<?>[]::new))
                  .exceptionally(_ -> null)
                  .join();
            }
          }
        });
  }
}
