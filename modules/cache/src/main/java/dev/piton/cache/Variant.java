package dev.piton.cache;

import dev.piton.model.BlobId;
import dev.piton.model.ObjectId;
import java.util.List;
import java.util.Set;

/**
 * The alternative designs that the caches of one region run. The system property {@code
 * piton.variants} lists them by region, as in {@code base,pull,pull+bundle}.
 *
 * <ul>
 *   <li>{@code pull}: the feed stops after sequence {@code piton.imported}, so single flight alone
 *       loads new objects. With {@code bundle}, reads of main also bring them from the central
 *       cache.
 *   <li>{@code always}, {@code never}: whether a host requests a missing tree with its content.
 *   <li>{@code shard}: every region cache holds the trees, and only the blobs of its shard.
 *   <li>{@code small}: a region cache has 160 MiB of memory, and with {@code disk} also a disk.
 * </ul>
 */
public record Variant(Set<String> names, int shardIndex) {
  public static final int SHARD_COUNT = 2;
  public static final Variant DEFAULT = new Variant(Set.of(), 0);

  public static Variant ofRegion(int region, int shardIndex) {
    List<String> byRegion = List.of(System.getProperty("piton.variants", "base").split(",", -1));
    return new Variant(Set.of(byRegion.get(region % byRegion.size()).split("\\+", -1)), shardIndex);
  }

  public static int computeShardIndex(ObjectId id) {
    return Math.floorMod(id.digest().word0(), SHARD_COUNT);
  }

  public boolean hasName(String name) {
    return names.contains(name);
  }

  boolean isOwner(ObjectId id) {
    return !hasName("shard") || !(id instanceof BlobId) || computeShardIndex(id) == shardIndex;
  }

  boolean isFeedStopped(long sequence) {
    return hasName("pull") && sequence > Long.getLong("piton.imported", 0);
  }
}
