package dev.piton.api.git;

import dev.piton.model.TreeId;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Formatted shards by tree id. They depend on content alone, and state nothing about the records.
 * It evicts in the order of the hashes, since each hash of a directory reads all of its shards, and
 * LRU would then miss every shard of one that does not fit. Thread-safe.
 */
final class ShardCache {
  private final long maxBytes;
  private final Map<TreeId, FormattedShard> shards = new ConcurrentHashMap<>();
  private Iterator<FormattedShard> victims = Collections.emptyIterator();
  private long heapBytes;

  ShardCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  FormattedShard loadShard(TreeId id, Function<TreeId, FormattedShard> formatter) {
    FormattedShard shard = shards.get(id);
    if (shard == null) {
      shard = formatter.apply(id);
      addShard(id, shard);
    }
    return shard;
  }

  private synchronized void addShard(TreeId id, FormattedShard shard) {
    if (shards.putIfAbsent(id, shard) == null) {
      heapBytes += shard.estimateHeapBytes();
    }
    while (heapBytes > maxBytes) {
      if (!victims.hasNext()) {
        victims = shards.values().iterator();
      }
      heapBytes -= victims.next().estimateHeapBytes();
      victims.remove();
    }
  }
}
