package dev.piton.remote.pack;

import dev.piton.model.git.GitId;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * Loads as many trees in one round trip as fit a few megabytes. A directory's size is unknown until
 * its first object arrives, so the batch size adapts. Not thread-safe.
 */
final class TreeBatches {
  private static final int MAX_ITEM_COUNT = 4096;

  /** A prefix of the items, and their trees. */
  record Batch<T>(List<T> items, Map<GitId, GitTree> trees) {}

  private final GitObjects objects;
  private final LongConsumer memoryCharge;
  private int itemCount = 64;
  private long batchBytes;

  /** {@code memoryCharge} gets the heap size of each batch, before that is allocated. */
  TreeBatches(GitObjects objects, LongConsumer memoryCharge) {
    this.objects = objects;
    this.memoryCharge = memoryCharge;
  }

  /** {@code pending} is not empty. */
  <T> Batch<T> loadBatch(Collection<T> pending, Function<T, List<TreeRef>> treeLister) {
    while (true) {
      List<T> items = pending.stream().limit(itemCount).toList();
      Map<GitId, GitTree> trees =
          objects.tryLoadTrees(
              items.stream().flatMap(item -> treeLister.apply(item).stream()).toList(),
              sizeBytes -> acceptBatch(items.size(), sizeBytes));
      long fittingCount = items.size() * (objects.getBatchBytes() / 2) / Math.max(1, batchBytes);
      if (trees == null || items.size() == itemCount) {
        itemCount = Math.clamp(fittingCount, 1, Math.min(4 * itemCount, MAX_ITEM_COUNT));
      }
      if (trees != null) {
        return new Batch<>(items, trees);
      }
    }
  }

  private boolean acceptBatch(int count, long sizeBytes) {
    batchBytes = sizeBytes;
    if (count > 1 && sizeBytes > objects.getBatchBytes()) {
      return false;
    }
    memoryCharge.accept(sizeBytes);
    return true;
  }
}
