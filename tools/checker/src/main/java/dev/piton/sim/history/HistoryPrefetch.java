package dev.piton.sim.history;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Parses one history on a thread of its own, a bounded number of records ahead of one consumer. */
final class HistoryPrefetch implements AutoCloseable {
  private static final int BATCH_SIZE = 256;
  private static final int MAX_BATCH_COUNT = 32;

  /** A batch of less than {@link #BATCH_SIZE} is the last. */
  private final BlockingQueue<List<HistoryRecord>> batches =
      new ArrayBlockingQueue<>(MAX_BATCH_COUNT);

  private final Thread parser;
  private List<HistoryRecord> openBatch = new ArrayList<>();
  private volatile @Nullable Throwable failure;

  HistoryPrefetch(Path file) {
    parser = Thread.ofPlatform().daemon().name("history-parser").start(() -> parseFile(file));
  }

  private void parseFile(Path file) {
    try {
      HistoryReader.readRecords(
          file,
          record -> {
            openBatch.add(record);
            if (openBatch.size() == BATCH_SIZE && !publishBatch()) {
              throw new CancellationException("the consumer has closed history=" + file);
            }
          });
    } catch (IOException | RuntimeException | Error e) {
      failure = e;
    }
    publishBatch();
  }

  /** Returns false once this is closed. */
  private boolean publishBatch() {
    try {
      batches.put(openBatch);
      openBatch = new ArrayList<>();
      return true;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** Passes on every record, and fails as {@link HistoryReader#readRecords} does. */
  void consumeRecords(Consumer<HistoryRecord> consumer) throws IOException {
    try {
      List<HistoryRecord> batch;
      do {
        batch = batches.take();
        batch.forEach(consumer);
      } while (batch.size() == BATCH_SIZE);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading a history");
    }
    switch (failure) {
      case null -> {}
      case RuntimeException e -> throw e;
      case IOException e -> throw e;
      case Throwable e -> throw (Error) e;
    }
  }

  @Override
  public void close() {
    parser.interrupt();
  }
}
