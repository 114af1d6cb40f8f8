package dev.piton.sim.history;

import dev.piton.sim.SimJson;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.ObjectWriter;

/**
 * Writes a history as gzipped JSON Lines. Thread-safe. Encoding runs on a thread of its own, so a
 * job only enqueues; it blocks, after its end time was taken, only while the queue is full.
 */
public final class HistoryWriter implements AutoCloseable {
  private static final int QUEUE_CAPACITY = 100_000;
  private static final int BUFFER_SIZE_BYTES = 1 << 16;
  private static final int IDLE_POLL_MILLIS = 100;
  private static final ObjectWriter JSON = SimJson.MAPPER.writerFor(HistoryRecord.class);

  private final BlockingQueue<HistoryRecord> queue = new ArrayBlockingQueue<>(QUEUE_CAPACITY);
  private final Thread encoder;
  private volatile Consumer<HistoryRecord> observer = _ -> {};
  private volatile boolean closed;
  private volatile @Nullable IOException failure;

  public HistoryWriter(Path file, String machine) throws IOException {
    OutputStream output =
        new GZIPOutputStream(Files.newOutputStream(file), BUFFER_SIZE_BYTES) {
          {
            def.setLevel(Deflater.BEST_SPEED);
          }
        };
    queue.add(new HistoryRecord.Header(HistoryRecord.FORMAT_VERSION, machine));
    encoder = Thread.ofPlatform().daemon().name("history-writer").start(() -> encodeAll(output));
  }

  /** Passes each later record to {@code newObserver}, on the thread that writes it. */
  public void setObserver(Consumer<HistoryRecord> newObserver) {
    observer = newObserver;
  }

  /** Enqueues the record. After {@link #close} or a write error, it is dropped. */
  public void writeRecord(HistoryRecord record) {
    observer.accept(record);
    boolean interrupted = false;
    boolean enqueued = false;
    while (!enqueued && !closed) {
      try {
        enqueued = queue.offer(record, IDLE_POLL_MILLIS, TimeUnit.MILLISECONDS);
      } catch (InterruptedException e) {
        // A job that was interrupted by its timeout must still be recorded.
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private void encodeAll(OutputStream output) {
    try (output) {
      while (!closed || !queue.isEmpty()) {
        HistoryRecord record = queue.poll();
        if (record == null) {
          // Sleeping rather than blocking on the queue spares each job the wake-up of this thread.
          Thread.sleep(IDLE_POLL_MILLIS);
        } else {
          output.write(JSON.writeValueAsBytes(record));
          output.write('\n');
        }
      }
    } catch (IOException e) {
      failure = e;
    } catch (InterruptedException e) {
      failure = new InterruptedIOException("the history writer was interrupted");
    } finally {
      closed = true;
    }
  }

  @Override
  public void close() {
    closed = true;
    try {
      encoder.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    if (failure != null) {
      throw new UncheckedIOException("cannot write the history", failure);
    }
  }
}
