package dev.piton.sim.local;

import dev.piton.config.NodeConfig;
import dev.piton.config.NodeConfig.Capacity;
import dev.piton.config.Role;
import dev.piton.model.PitonException;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sizes of a simulation's caches. Null keeps a default.
 *
 * @param hostBytes memory and disk together; by default a packed host has a tenth of the compressed
 *     tip, as far as the heap allows
 * @param regionMemoryBytes with {@link #RUNTIME_BYTES}, the limit of a region cache's control group
 */
public record CacheLimits(
    @Nullable Long hostBytes, @Nullable Long regionMemoryBytes, @Nullable Long regionDiskBytes) {
  public static final CacheLimits DEFAULT = new CacheLimits(null, null, null);

  static final long RUNTIME_BYTES = 1L << 30;

  /** The default for the heap of a local host. */
  private static final long MAX_HOST_MEMORY_BYTES = 64L << 20;

  public CacheLimits {
    if (Stream.of(hostBytes, regionMemoryBytes, regionDiskBytes)
        .filter(Objects::nonNull)
        .anyMatch(bytes -> bytes <= 0)) {
      throw PitonException.invalidRequest(
          "host_cache_bytes=%s, region_memory_bytes=%s and region_disk_bytes=%s must be positive"
              .formatted(hostBytes, regionMemoryBytes, regionDiskBytes));
    }
  }

  NodeConfig applyTo(NodeConfig config) {
    if (config.role() == Role.REGION) {
      return config.withCapacity(new Capacity(null, regionDiskBytes, null));
    }
    if (config.role() != Role.HOST || hostBytes == null) {
      return config;
    }
    long memoryBytes = Math.min(MAX_HOST_MEMORY_BYTES, hostBytes / 4);
    return config.withCapacity(new Capacity(memoryBytes, hostBytes - memoryBytes, null));
  }
}
