package dev.piton.query.read;

import dev.piton.api.Blobs;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.ErrorCode;
import dev.piton.model.Limits;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeValue;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads blobs in an order that is known in advance, a bounded batch per round trip. Blobs may be
 * skipped. Not thread-safe.
 */
public final class BlobPrefetcher {
  private static final int BATCH_BYTES = 4 << 20;

  /** A patch holds its batch while its client reads, so few batches of the full size would fit. */
  private static final int CHARGED_BATCH_BYTES = 256 << 10;

  private static final int BATCH_BLOB_COUNT = 2048;

  private final Repository repository;
  private final List<BlobRef> order;
  private final Map<ObjectId, StoredObject> batch = new HashMap<>();
  private int nextIndex;
  private int batchBytes = BATCH_BYTES;

  /** Values without content are ignored. */
  public BlobPrefetcher(Repository repository, Stream<@Nullable TreeValue> order) {
    this.repository = repository;
    this.order =
        order
            .filter(TreeValue.File.class::isInstance)
            .map(TreeValue.File.class::cast)
            .map(TreeValue.File::blob)
            .filter(blob -> blob.manifest() == null)
            .toList();
  }

  /**
   * Waits until the request may hold a batch of the blobs with {@code sizes} beside {@code
   * otherBytes}. A query's slot covers that, but hundreds of other requests may run at once.
   */
  public static void reserveBatchMemory(LongSummaryStatistics sizes, long otherBytes) {
    RequestContext context = RequestContext.getCurrent();
    long sizeBytes =
        otherBytes
            + Math.min(
                sizes.getSum(),
                getChargedBatchBytes() + Math.clamp(sizes.getMax(), 0, Limits.MAX_OBJECT_BYTES));
    context.computeWithMemory(() -> {
      context.holdMemory(sizeBytes);
      return sizeBytes;
    });
  }

  /** Returns a prefetcher whose batches {@link #reserveBatchMemory} covers. */
  public static BlobPrefetcher ofReservedMemory(
      Repository repository, Stream<@Nullable TreeValue> order) {
    BlobPrefetcher prefetcher = new BlobPrefetcher(repository, order);
    prefetcher.batchBytes = getChargedBatchBytes();
    return prefetcher;
  }

  private static int getChargedBatchBytes() {
    return RequestContext.getCurrent().hasSlotMemory() ? BATCH_BYTES : CHARGED_BATCH_BYTES;
  }

  /** Returns the whole verified content. The caller bounds the blob's size. */
  public byte[] readBytes(BlobRef blob) {
    if (blob.manifest() == null && !batch.containsKey(blob.id())) {
      fetchBatch(blob);
    }
    StoredObject object = batch.get(blob.id());
    return object != null ? repository.decodeContent(object) : Blobs.readBytes(repository, blob);
  }

  private void fetchBatch(BlobRef first) {
    int distance = order.subList(nextIndex, order.size()).indexOf(first);
    if (distance < 0) {
      return;
    }
    nextIndex += distance;
    Set<BlobId> ids = new LinkedHashSet<>();
    long sizeBytes = 0;
    while (nextIndex < order.size() && sizeBytes < batchBytes && ids.size() < BATCH_BLOB_COUNT) {
      BlobRef blob = order.get(nextIndex++);
      sizeBytes += ids.add(blob.id()) ? blob.sizeBytes() : 0;
    }
    batch.clear();
    try {
      repository.readObjects(ids).forEach(object -> batch.put(object.id(), object));
    } catch (PitonException e) {
      // Each blob of this batch is then read alone, so that only a redacted one fails.
      if (e.getCode() != ErrorCode.REDACTED) {
        throw e;
      }
    }
  }
}
