package dev.piton.cache;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The size and the region of a cache.
 *
 * @param memoryBytes the heap for objects; blames, history and transfers use up to four fifths as
 *     much again
 * @param diskDirectory null for a cache in memory only
 */
public record CacheOptions(
    long memoryBytes, @Nullable Path diskDirectory, long diskBytes, int region) {
  public static CacheOptions ofMemory(long memoryBytes) {
    return new CacheOptions(memoryBytes, null, 0, 0);
  }

  public CacheOptions withRegion(int newRegion) {
    return new CacheOptions(memoryBytes, diskDirectory, diskBytes, newRegion);
  }

  long getCapacityBytes() {
    return Math.max(memoryBytes, diskDirectory == null ? 0 : diskBytes);
  }
}
