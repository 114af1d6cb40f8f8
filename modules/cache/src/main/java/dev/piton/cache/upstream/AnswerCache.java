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
 * Immutable answers, bounded by weight. Concurrent misses for one key share one load. Thread-safe.
 */
public final class AnswerCache<K, V> {
  private final Cache<K, V> answers;
  private final Map<K, CompletableFuture<@Nullable V>> loads = new ConcurrentHashMap<>();

  public AnswerCache(long maxBytes, ToIntBiFunction<K, V> sizeEstimator) {
    answers =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .<K, V>weigher(sizeEstimator::applyAsInt)
            .executor(Runnable::run)
            .build();
  }

  public V getAnswer(K key, Supplier<V> loader) {
    V answer = answers.getIfPresent(key);
    if (answer != null) {
      return answer;
    }
    CompletableFuture<@Nullable V> load = new CompletableFuture<>();
    Deadline deadline = SharedLoads.beginLoad();
    CompletableFuture<@Nullable V> running;
    do {
      running = loads.putIfAbsent(key, load);
      answer =
          running != null
              ? SharedLoads.joinLoad(running, deadline, "an upstream answer")
              : answers.getIfPresent(key);
    } while (running != null && running.isCancelled());
    try {
      if (answer == null) {
        answer = loader.get();
        answers.put(key, answer);
      }
      return answer;
    } catch (RuntimeException e) {
      SharedLoads.shareFailure(load, e);
      throw e;
    } finally {
      loads.remove(key, load);
      load.complete(answer);
    }
  }
}
