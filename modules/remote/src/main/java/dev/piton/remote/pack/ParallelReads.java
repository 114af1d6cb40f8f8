package dev.piton.remote.pack;

import dev.piton.api.RequestContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Spreads the reads of a large fetch over several threads. One read passes through each tier in
 * turn, and so uses a fraction of a core on each. The caller charges their memory.
 */
final class ParallelReads {
  /** Half of the cores remain for small requests. */
  static final int TASK_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

  private static final int MIN_SLICE_SIZE = 32;

  private ParallelReads() {}

  /** Returns the results of {@code reader} for consecutive slices of {@code keys}, joined. */
  static <K, V> List<V> readSlices(List<K> keys, Function<List<K>, List<V>> reader) {
    int sliceCount = Math.clamp(keys.size() / MIN_SLICE_SIZE, 1, TASK_COUNT);
    List<Future<List<V>>> tasks = new ArrayList<>();
    for (int index = 1; index < sliceCount; index++) {
      List<K> slice =
          keys.subList(keys.size() * index / sliceCount, keys.size() * (index + 1) / sliceCount);
      tasks.add(startTask(() -> reader.apply(slice)));
    }
    List<V> results = new ArrayList<>(reader.apply(keys.subList(0, keys.size() / sliceCount)));
    tasks.forEach(task -> results.addAll(awaitTask(task)));
    return results;
  }

  static <T> Future<T> startTask(Supplier<T> read) {
    return CompletableFuture.supplyAsync(read, Thread::startVirtualThread);
  }

  static <T> T awaitTask(Future<T> task) {
    RequestContext context = RequestContext.getCurrent();
    context.restartDeadline();
    return context.getDeadline().awaitResult(task, "the objects of a pack");
  }
}
