package dev.piton.git;

import dev.piton.api.Caller;
import dev.piton.api.Repository;
import dev.piton.model.StoredObject;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Uploads small objects in batches, several at once. A full pipeline blocks the producers, which
 * bounds memory. Thread-safe.
 */
final class ObjectUploader implements AutoCloseable {
  private static final int BATCH_BYTES = 1 << 20;
  private static final int OBJECT_OVERHEAD_BYTES = 40;
  private static final int MAX_CONCURRENT_BATCH_COUNT = 6;

  private final Repository repository;
  private final Caller caller;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final ReentrantLock lock = new ReentrantLock();

  // Guarded by lock. A failed upload is never removed, so every later flush reports it.
  private final Deque<Future<?>> uploads = new ArrayDeque<>();
  private List<StoredObject> batch = new ArrayList<>();
  private long batchBytes;

  ObjectUploader(Repository repository, Caller caller) {
    this.repository = repository;
    this.caller = caller;
  }

  void addObject(StoredObject object) {
    lock.lock();
    try {
      batch.add(object);
      batchBytes += object.encoded().length + OBJECT_OVERHEAD_BYTES;
      if (batchBytes >= BATCH_BYTES) {
        sendBatch();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      lock.unlock();
    }
  }

  /** Returns once every object that was added before this call is durable. */
  void flush() throws IOException {
    List<Future<?>> pendingUploads;
    lock.lock();
    try {
      if (!batch.isEmpty()) {
        sendBatch();
      }
      pendingUploads = List.copyOf(uploads);
    } finally {
      lock.unlock();
    }
    for (Future<?> upload : pendingUploads) {
      Futures.awaitResult(upload);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  private void sendBatch() throws IOException {
    if (uploads.size() >= MAX_CONCURRENT_BATCH_COUNT) {
      Futures.awaitResult(uploads.getFirst());
      uploads.removeFirst();
    }
    List<StoredObject> objects = batch;
    batch = new ArrayList<>();
    batchBytes = 0;
    uploads.add(
        executor.submit(() ->
            Retries.sendRequest(() -> {
              repository.putObjects(caller, objects);
              return objects.size();
            })));
  }
}
