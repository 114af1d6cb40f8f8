package dev.piton.cache;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The size of a cache.
 *
 * @param memoryBytes the heap for objects; blames, history and transfers use up to two thirds as
 *     much again
 * @param diskDirectory null for a cache in memory only
 */
public record CacheOptions(
    Tier tier, long memoryBytes, @Nullable Path diskDirectory, long diskBytes) {
  public static CacheOptions ofMemory(Tier tier, long memoryBytes) {
    return new CacheOptions(tier, memoryBytes, null, 0);
  }

  boolean hasDisk() {
    return diskDirectory != null && diskBytes > 0;
  }
}
