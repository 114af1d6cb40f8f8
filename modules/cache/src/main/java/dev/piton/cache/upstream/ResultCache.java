package dev.piton.cache.upstream;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.Deadline;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.ToIntBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Immutable results, bounded by weight. Concurrent misses for one key share one load. Thread-safe.
 */
public final class ResultCache<K, V> {
  private final Cache<K, V> results;
  private final Map<K, CompletableFuture<@Nullable V>> loads = new ConcurrentHashMap<>();

  public ResultCache(long maxBytes, ToIntBiFunction<K, V> sizeEstimator) {
    results =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .<K, V>weigher(sizeEstimator::applyAsInt)
            .executor(Runnable::run)
            .build();
  }

  public V getResult(K key, Supplier<V> loader) {
    V result = results.getIfPresent(key);
    if (result != null) {
      return result;
    }
    CompletableFuture<@Nullable V> load = new CompletableFuture<>();
    Deadline deadline = SharedLoads.beginLoad();
    CompletableFuture<@Nullable V> running;
    do {
      running = loads.putIfAbsent(key, load);
      result =
          running != null
              ? SharedLoads.joinLoad(running, deadline, "an upstream result")
              : results.getIfPresent(key);
    } while (running != null && running.isCancelled());
    try {
      if (result == null) {
        result = loader.get();
        results.put(key, result);
      }
      return result;
    } catch (RuntimeException e) {
      SharedLoads.shareFailure(load, e);
      throw e;
    } finally {
      loads.remove(key, load);
      load.complete(result);
    }
  }
}
