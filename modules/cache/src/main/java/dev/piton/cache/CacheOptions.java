package dev.piton.cache;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The size of a cache.
 *
 * @param memoryBytes the heap for objects; blames and history use up to half as much again
 * @param diskDirectory null for a cache in memory only
 */
public record CacheOptions(long memoryBytes, @Nullable Path diskDirectory, long diskBytes) {
  public static CacheOptions ofMemory(long memoryBytes) {
    return new CacheOptions(memoryBytes, null, 0);
  }
}
