package dev.piton.cluster;

import static java.util.Objects.requireNonNullElse;

import dev.piton.config.Role;
import org.jspecify.annotations.Nullable;

/**
 * The node counts and heap sizes of a local cluster.
 *
 * @param storeRegionCount the regions over which the stores and central caches are spread; null for
 *     region 0 alone
 */
public record ClusterShape(
    int storeCount,
    int centralCount,
    int regionCount,
    int cachesPerRegion,
    int hostsPerRegion,
    long hostHeapBytes,
    long serverHeapBytes,
    @Nullable Integer storeRegionCount,
    @Nullable Integer leaderRegion) {
  public static final long DEFAULT_HOST_HEAP_BYTES = 256L << 20;
  public static final long DEFAULT_SERVER_HEAP_BYTES = 1L << 30;
  public static final ClusterShape DEFAULT = of(3, 1, 2, 1, 2);

  static final long MIN_HEAP_BYTES = 64L << 20;
  private static final int MAX_NODE_COUNT = 256;

  public ClusterShape {
    checkRange("stores", storeCount, 1, Topology.MAX_STORE_COUNT);
    checkRange("regions", regionCount, 0, MAX_NODE_COUNT);
    checkRange("centrals", centralCount, regionCount > 0 ? 1 : 0, MAX_NODE_COUNT);
    checkRange("region-caches", cachesPerRegion, 1, MAX_NODE_COUNT);
    checkRange("hosts", hostsPerRegion, 0, MAX_NODE_COUNT);
    int nodeCount = storeCount + centralCount + regionCount * (cachesPerRegion + hostsPerRegion);
    checkRange("nodeCount", nodeCount, 1, MAX_NODE_COUNT);
    checkRange("host-heap", hostHeapBytes, MIN_HEAP_BYTES, 1L << 40);
    checkRange("heap", serverHeapBytes, MIN_HEAP_BYTES, 1L << 40);
    int spreadCount = requireNonNullElse(storeRegionCount, 1);
    checkRange("store-regions", spreadCount, 1, storeCount);
    checkRange("leader-region", requireNonNullElse(leaderRegion, 0), 0, spreadCount - 1);
    storeRegionCount = spreadCount == 1 ? null : storeRegionCount;
  }

  /** Creates a shape whose stores are in one region. */
  public ClusterShape(
      int storeCount,
      int centralCount,
      int regionCount,
      int cachesPerRegion,
      int hostsPerRegion,
      long hostHeapBytes,
      long serverHeapBytes) {
    this(
        storeCount,
        centralCount,
        regionCount,
        cachesPerRegion,
        hostsPerRegion,
        hostHeapBytes,
        serverHeapBytes,
        null,
        null);
  }

  public ClusterShape withStoreRegions(@Nullable Integer count, @Nullable Integer newLeaderRegion) {
    return new ClusterShape(
        storeCount,
        centralCount,
        regionCount,
        cachesPerRegion,
        hostsPerRegion,
        hostHeapBytes,
        serverHeapBytes,
        count,
        newLeaderRegion);
  }

  /** Returns a shape with the default heap sizes. */
  public static ClusterShape of(
      int storeCount, int centralCount, int regionCount, int cachesPerRegion, int hostsPerRegion) {
    return new ClusterShape(
        storeCount,
        centralCount,
        regionCount,
        cachesPerRegion,
        hostsPerRegion,
        DEFAULT_HOST_HEAP_BYTES,
        DEFAULT_SERVER_HEAP_BYTES);
  }

  /** Returns the options of {@code piton cluster up} that create this shape. */
  public String formatOptions() {
    return "--stores %d --centrals %d --regions %d --region-caches %d --hosts %d"
            .formatted(storeCount, centralCount, regionCount, cachesPerRegion, hostsPerRegion)
        + " --host-heap %dMiB --heap %dMiB".formatted(hostHeapBytes >> 20, serverHeapBytes >> 20)
        + (storeRegionCount == null ? "" : " --store-regions " + storeRegionCount)
        + (leaderRegion == null ? "" : " --leader-region " + leaderRegion);
  }

  long getHeapBytes(Role role) {
    return role == Role.HOST ? hostHeapBytes : serverHeapBytes;
  }

  int getNodeCount(Role role) {
    return switch (role) {
      case STORE -> storeCount;
      case CENTRAL -> centralCount;
      case REGION -> regionCount * cachesPerRegion;
      case HOST -> regionCount * hostsPerRegion;
    };
  }

  /** Stores and central caches take the regions in turn; other nodes fill one after another. */
  int getRegion(Role role, int index) {
    return switch (role) {
      case STORE, CENTRAL -> index % requireNonNullElse(storeRegionCount, 1);
      case REGION -> index / cachesPerRegion;
      case HOST -> index / hostsPerRegion;
    };
  }

  private static void checkRange(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(name + "=" + value + " is outside " + min + ".." + max);
    }
  }
}
