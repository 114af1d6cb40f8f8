package dev.piton.api.git;

import dev.piton.api.RequestContext;
import dev.piton.model.DirectoryCursor;
import dev.piton.model.PitonException;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeSource;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitType;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.PriorityQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/**
 * Computes the Git id of a directory with shards, without holding its entries. Git's order differs
 * from that of the shards at directories and at escaped names, so it merges the shards.
 *
 * @param formatter formats a shard of entries
 * @param cancellationCheck runs often, and may throw to end the work
 */
record ShardedTreeHasher(
    TreeSource trees, Function<TreeId, FormattedShard> formatter, Runnable cancellationCheck) {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final ShardCache CACHE = new ShardCache(HEAP_BYTES / 16);

  /** A position takes up to 400 bytes, and a shard has 16 entries or more on average. */
  private static final int POSITION_BYTES_PER_ENTRY = 25;

  private static final int MAX_ENTRY_COUNT =
      Math.clamp(HEAP_BYTES / 32 / POSITION_BYTES_PER_ENTRY, 1, Integer.MAX_VALUE);

  /** The entries of the directories that all threads are hashing. A wider one runs alone. */
  private static final Semaphore ENTRY_PERMITS = new Semaphore(MAX_ENTRY_COUNT, true);

  private static final int MAX_UNCHARGED_ENTRY_COUNT = 4096;

  /** The rest of a shard, from the entry with {@code key} at {@code offset}. */
  private record Position(byte[] key, TreeId shard, int offset) implements Comparable<Position> {
    @Override
    public int compareTo(Position other) {
      return Arrays.compareUnsigned(key, other.key);
    }
  }

  GitId hashDirectory(TreeId id) {
    long entryCount = trees.readTree(id).countEntries();
    if (entryCount <= MAX_UNCHARGED_ENTRY_COUNT) {
      return mergeShards(id);
    }
    int permitCount = (int) Math.min(entryCount, MAX_ENTRY_COUNT);
    // Background work has a new deadline at each call, and waits without a limit.
    while (!RequestContext.getCurrent().getDeadline().acquirePermits(ENTRY_PERMITS, permitCount)) {
      if (RequestContext.CURRENT.isBound()) {
        throw PitonException.unavailable(
            "the store is deriving the Git ids of other wide directories");
      }
    }

    try {
      return mergeShards(id);
    } finally {
      ENTRY_PERMITS.release(permitCount);
    }
  }

  private GitId mergeShards(TreeId id) {
    PriorityQueue<Position> positions = new PriorityQueue<>();
    MessageDigest hasher = GitId.createHasher(GitType.TREE, listShards(id, positions));
    for (Position position = positions.poll(); position != null; position = positions.poll()) {
      FormattedShard shard = loadShard(position.shard());
      Position next = positions.peek();
      int endOffset = shard.content().length;
      if (next != null && Arrays.compareUnsigned(shard.lastKey(), next.key()) > 0) {
        endOffset = position.offset();
        while (Arrays.compareUnsigned(shard.readKey(endOffset), next.key()) <= 0) {
          endOffset = shard.findEndOffset(endOffset);
        }
        positions.add(new Position(shard.readKey(endOffset), position.shard(), endOffset));
      }
      hasher.update(shard.content(), position.offset(), endOffset - position.offset());
    }
    return GitId.fromBytes(hasher.digest(), 0);
  }

  /** Adds the start of each shard of entries, and returns the size of the Git tree. */
  private long listShards(TreeId id, PriorityQueue<Position> positions) {
    long sizeBytes = 0;
    DirectoryCursor cursor = new DirectoryCursor(trees, id);
    while (cursor.peekMember() instanceof Tree.Shard shard) {
      if (shard.entryCount() > Tree.MAX_ENTRY_COUNT) {
        cursor.enterShard(shard);
      } else {
        cursor.skipMember();
        FormattedShard formatted = loadShard(shard.value().id());
        positions.add(new Position(formatted.firstKey(), shard.value().id(), 0));
        sizeBytes += formatted.content().length;
      }
    }
    return sizeBytes;
  }

  private FormattedShard loadShard(TreeId id) {
    cancellationCheck.run();
    return CACHE.loadShard(id, formatter);
  }
}
