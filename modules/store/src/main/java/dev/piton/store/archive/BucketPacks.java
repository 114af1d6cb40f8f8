package dev.piton.store.archive;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import dev.piton.api.Deadline;
import dev.piton.bucket.Bucket;
import dev.piton.io.BlockingCalls;
import dev.piton.store.storage.EvictedPacks;
import dev.piton.store.storage.SealedFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * Reads evicted packs in blocks, since the frames of a directory are adjacent and a request costs
 * tens of milliseconds. It bounds the readers that wait, so that a crawl of history or a hung
 * bucket cannot take the threads and the admission that the tip needs. Thread-safe.
 */
public final class BucketPacks implements EvictedPacks {
  private static final int BLOCK_BYTES = 1 << 20;
  private static final int MAX_WAITER_COUNT = 32;
  private static final int MAX_REQUEST_COUNT = 64;

  /** Below the time for which a cache waits, so that it can still ask another store. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

  /** A block is unverified, so wrong bytes must not outlast their repair by much. */
  private static final Duration BLOCK_LIFETIME = Duration.ofSeconds(5);

  private record Block(SealedFile pack, long offset) {}

  /** A failed read is a value, since Caffeine prints the stack trace of a failed load. */
  private record CompletedRead(CompletableFuture<byte[]> result) {
    Duration getLifetime() {
      return result.isCompletedExceptionally() ? Duration.ZERO : BLOCK_LIFETIME;
    }
  }

  private final BucketOptions.Opener opener;
  private final Semaphore waiterPermits = new Semaphore(MAX_WAITER_COUNT);
  private final Semaphore requestPermits = new Semaphore(MAX_REQUEST_COUNT);
  private final AsyncCache<Block, CompletedRead> blocks =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(Math.max(4, Runtime.getRuntime().maxMemory() / 32 / BLOCK_BYTES))
          .expireAfter(Expiry.<Block, CompletedRead>writing((_, read) -> read.getLifetime()))
          .buildAsync();

  /** After a timeout, reads fail at once until then. */
  private volatile Deadline nextAttempt = Deadline.after(Duration.ZERO);

  public BucketPacks(BucketOptions.Opener opener) {
    this.opener = opener;
  }

  @Override
  public byte[] readRange(SealedFile pack, long offset, int length) throws IOException {
    if (!nextAttempt.isExpired() || !waiterPermits.tryAcquire()) {
      throw new IOException("the bucket is slow, or has too many readers");
    }
    try {
      long firstOffset = offset - offset % BLOCK_BYTES;
      List<CompletableFuture<CompletedRead>> started = new ArrayList<>();
      // The last is read ahead.
      for (long start = firstOffset;
          start < Math.min(pack.sizeBytes(), offset + length + BLOCK_BYTES);
          start += BLOCK_BYTES) {
        started.add(blocks.get(new Block(pack, start), (block, _) -> loadBlock(block)));
      }
      Deadline deadline = Deadline.after(READ_TIMEOUT);
      ByteBuffer result = ByteBuffer.allocate(length);
      for (int index = 0; result.hasRemaining(); index++) {
        byte[] block = awaitBlock(started.get(index), deadline);
        int start = index == 0 ? (int) (offset - firstOffset) : 0;
        result.put(block, start, Math.min(block.length - start, result.remaining()));
      }
      return result.array();
    } finally {
      waiterPermits.release();
    }
  }

  private CompletableFuture<CompletedRead> loadBlock(Block block) {
    CompletableFuture<byte[]> result = startRead(block);
    return result.handle((_, _) -> new CompletedRead(result));
  }

  private CompletableFuture<byte[]> startRead(Block block) {
    if (!requestPermits.tryAcquire()) {
      return CompletableFuture.failedFuture(
          new IOException("the bucket has too many open requests"));
    }
    int length = (int) Math.min(BLOCK_BYTES, block.pack().sizeBytes() - block.offset());
    return BlockingCalls.startCall(() -> {
      try {
        Bucket bucket = opener.openBucket();
        String key = new BucketFiles(bucket).getKey(block.pack());
        byte[] bytes = bucket.readRange(key, block.offset(), length);
        if (bytes.length != length) {
          throw new IOException("key=" + key + " is truncated");
        }
        return bytes;
      } finally {
        requestPermits.release();
      }
    });
  }

  private byte[] awaitBlock(CompletableFuture<CompletedRead> block, Deadline deadline)
      throws IOException {
    if (!deadline.awaitCompletion(block)) {
      nextAttempt = Deadline.after(READ_TIMEOUT);
      throw new IOException("the bucket did not respond within timeout=" + READ_TIMEOUT);
    }
    return BlockingCalls.<byte[], IOException>awaitResult(block.resultNow().result());
  }
}
