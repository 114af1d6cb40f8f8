package dev.piton.remote.pack;

import dev.piton.api.Repository;
import dev.piton.api.Want;
import dev.piton.model.BlobDecoder;
import dev.piton.model.BlobId;
import dev.piton.model.git.GitId;
import dev.piton.model.git.GitType;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Sends chains of blob versions as deltas. A history has many times the content of its pack, so
 * several batches are fetched and encoded at once. Not thread-safe.
 */
final class ChainSender {
  private static final int MAX_BATCH_BLOB_COUNT = 2048;

  /** {@code baseId} is null for a version that is read only as the base of the next. */
  private record Read(BlobId content, @Nullable GitId baseId) {}

  /** {@code bytes} is a delta from {@code baseId}, or the whole blob if that is null. */
  private record Entry(@Nullable GitId baseId, byte[] bytes, boolean isCompressible) {}

  private final Repository repository;
  private final PackWriter writer;
  private final long batchBytes;
  private final Deque<Future<List<Entry>>> pendingBatches = new ArrayDeque<>();

  /** The batches in progress have about {@code memoryBytes} of content together. */
  ChainSender(Repository repository, PackWriter writer, long memoryBytes) {
    this.repository = repository;
    this.writer = writer;
    this.batchBytes = memoryBytes / ParallelReads.TASK_COUNT;
  }

  void sendChains(List<List<Deltas.Version>> chains) throws IOException {
    List<Read> batch = new ArrayList<>();
    long sizeBytes = 0;
    for (List<Deltas.Version> chain : chains) {
      for (int index = 1; index < chain.size(); index++) {
        if (sizeBytes >= batchBytes || batch.size() >= MAX_BATCH_BLOB_COUNT) {
          startBatch(List.copyOf(batch));
          batch.clear();
          sizeBytes = 0;
        }
        Deltas.Version base = chain.get(index - 1);
        if (index == 1 || batch.isEmpty()) {
          batch.add(new Read(base.content(), null));
        }
        batch.add(new Read(chain.get(index).content(), base.id()));
        sizeBytes += chain.get(index).sizeBytes();
      }
    }
    if (pendingBatches.isEmpty() && !batch.isEmpty()) {
      writeEntries(encodeBatch(batch));
    } else if (!batch.isEmpty()) {
      startBatch(batch);
    }
    while (!pendingBatches.isEmpty()) {
      writeEntries(ParallelReads.awaitTask(pendingBatches.removeFirst()));
    }
  }

  private void startBatch(List<Read> batch) throws IOException {
    if (pendingBatches.size() == ParallelReads.TASK_COUNT) {
      writeEntries(ParallelReads.awaitTask(pendingBatches.removeFirst()));
    }
    pendingBatches.add(ParallelReads.startTask(() -> encodeBatch(batch)));
  }

  private void writeEntries(List<Entry> entries) throws IOException {
    for (Entry entry : entries) {
      if (entry.baseId() == null) {
        writer.writeObject(GitType.BLOB, entry.bytes(), entry.isCompressible());
      } else {
        writer.writeDelta(entry.baseId(), entry.bytes(), entry.isCompressible());
      }
    }
  }

  private List<Entry> encodeBatch(List<Read> batch) {
    List<BlobId> ids = batch.stream().map(Read::content).toList();
    BatchEncoder encoder = new BatchEncoder(batch.iterator());
    new BlobDecoder()
        .decodeBlobs(
            ids,
            objects -> repository.fetch(ids.stream().<Want>map(Want.Single::new).toList(), objects),
            encoder);
    return encoder.entries;
  }

  /** Gets the content of each read, in order, and holds only the last. */
  private static final class BatchEncoder implements BlobDecoder.ContentSink {
    private final Iterator<Read> reads;
    private final List<Entry> entries = new ArrayList<>();
    private byte[] base = {};

    BatchEncoder(Iterator<Read> reads) {
      this.reads = reads;
    }

    @Override
    public void acceptContent(byte[] buffer, int length, boolean isCompressible) {
      byte[] content = Arrays.copyOf(buffer, length);
      GitId baseId = reads.next().baseId();
      if (baseId != null) {
        byte[] delta = DeltaEncoder.encodeDelta(base, content);
        entries.add(
            delta == null
                ? new Entry(null, content, isCompressible)
                : new Entry(baseId, delta, isCompressible));
      }
      base = content;
    }
  }
}
