package dev.piton.cache.upstream;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.Deadline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * As {@link ResultCache}, for keys that are loaded in batches. Concurrent batches share the load of
 * each key that they have in common. Thread-safe.
 */
final class BatchResultCache<K, V> {
  private final Cache<K, V> results;
  private final Predicate<V> isImmutable;
  private final Map<K, CompletableFuture<Map<K, V>>> loads = new ConcurrentHashMap<>();

  /** A result that fails {@code isImmutable} goes only to the request that loaded it. */
  BatchResultCache(long maxBytes, ToIntFunction<V> sizeEstimator, Predicate<V> isImmutable) {
    this.isImmutable = isImmutable;
    results =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .<K, V>weigher((_, value) -> sizeEstimator.applyAsInt(value))
            .executor(Runnable::run)
            .build();
  }

  @Nullable V peekResult(K key) {
    return results.getIfPresent(key);
  }

  void addResult(K key, V value) {
    if (isImmutable.test(value)) {
      results.put(key, value);
    }
  }

  void clear() {
    results.invalidateAll();
  }

  /**
   * Returns the results of a prefix of {@code keys}; of all, if {@code loader} returns all.
   *
   * @param loader returns the results of a prefix of its keys, at least one
   */
  @SuppressWarnings("UndefinedEquals") // Loads are compared by identity.
  List<V> getResults(List<K> keys, Function<List<K>, List<V>> loader) {
    Map<K, V> found = new HashMap<>(results.getAllPresent(keys));
    if (!found.keySet().containsAll(keys)) {
      Deadline deadline = SharedLoads.beginLoad();
      Set<CompletableFuture<Map<K, V>>> joinedLoads = new LinkedHashSet<>();
      List<K> joinedKeys = new ArrayList<>();
      loadUnclaimedKeys(keys, loader, found, joinedLoads, joinedKeys);
      for (CompletableFuture<Map<K, V>> load : joinedLoads) {
        Map<K, V> joined = SharedLoads.joinLoad(load, deadline, "an upstream result");
        if (joined != null) {
          found.putAll(joined);
        }
      }
      joinedKeys.removeIf(found::containsKey);
      found.putAll(loadKeys(joinedKeys, loader));
    }
    return keys.stream().takeWhile(found::containsKey).map(found::get).toList();
  }

  @SuppressWarnings("UndefinedEquals")
  private void loadUnclaimedKeys(
      List<K> keys,
      Function<List<K>, List<V>> loader,
      Map<K, V> found,
      Set<CompletableFuture<Map<K, V>>> joinedLoads,
      List<K> joinedKeys) {
    CompletableFuture<Map<K, V>> load = new CompletableFuture<>();
    List<K> claimedKeys = new ArrayList<>();
    for (K key : keys) {
      CompletableFuture<Map<K, V>> running =
          found.containsKey(key) ? load : loads.putIfAbsent(key, load);
      if (running == null) {
        claimedKeys.add(key);
      } else if (!running.equals(load)) {
        joinedLoads.add(running);
        joinedKeys.add(key);
      }
    }
    Map<K, V> loaded = new HashMap<>();
    try {
      // Another load may have ended since the first lookup.
      loaded.putAll(results.getAllPresent(claimedKeys));
      loaded.putAll(
          loadKeys(claimedKeys.stream().filter(key -> !loaded.containsKey(key)).toList(), loader));
      found.putAll(loaded);
      loaded.values().removeIf(isImmutable.negate());
    } catch (RuntimeException e) {
      SharedLoads.shareFailure(load, e);
      throw e;
    } finally {
      claimedKeys.forEach(key -> loads.remove(key, load));
      load.complete(loaded);
    }
  }

  private Map<K, V> loadKeys(List<K> keys, Function<List<K>, List<V>> loader) {
    Map<K, V> loaded = new HashMap<>();
    List<V> values = keys.isEmpty() ? List.of() : loader.apply(keys);
    for (int index = 0; index < values.size(); index++) {
      loaded.put(keys.get(index), values.get(index));
      addResult(keys.get(index), values.get(index));
    }
    return loaded;
  }
}
