package dev.piton.workspace.files;

import dev.piton.workspace.files.FilePipeline.Piece;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Decodes the next pieces of a large job on other threads, while the caller sends the last ones.
 * Decompression is otherwise half of a host's time, on one thread. Not thread-safe.
 */
final class PieceDecoder implements AutoCloseable {
  /** A smaller job ends before another thread would have helped. */
  private static final long MIN_JOB_BYTES = 4 << 20;

  private static final int TASK_BYTES = 48 << 10;
  private static final int WINDOW_BYTES = 8 * TASK_BYTES;

  /** Bounds the number of small files in a window. */
  private static final int PIECE_OVERHEAD_BYTES = 512;

  private static final class Item {
    private final Piece piece;
    private final Consumer<byte[]> sender;
    private byte[] content = JobChannel.NO_DATA;

    Item(Piece piece, Consumer<byte[]> sender) {
      this.piece = piece;
      this.sender = sender;
    }
  }

  private static final class Window {
    private final TaskGroup tasks = new TaskGroup();
    private final List<Item> items = new ArrayList<>();
    private int submittedCount;
    private long submittedBytes;
    private long sizeBytes;

    void submitItems() {
      List<Item> batch = List.copyOf(items.subList(submittedCount, items.size()));
      submittedCount = items.size();
      submittedBytes = sizeBytes;
      if (!batch.isEmpty()) {
        tasks.submitTask(() -> batch.forEach(item -> item.content = item.piece.content().get()));
      }
    }
  }

  private Window filling = new Window();
  private Window decoding = new Window();
  private long totalBytes;

  /** Passes the content to {@code sender}, in order and at the latest by {@link #flush}. */
  void addPiece(Piece piece, Consumer<byte[]> sender) {
    totalBytes += piece.sizeBytes();
    if (!TaskGroup.IS_PARALLEL || totalBytes < MIN_JOB_BYTES) {
      sender.accept(piece.content().get());
      return;
    }
    filling.items.add(new Item(piece, sender));
    filling.sizeBytes += piece.sizeBytes() + PIECE_OVERHEAD_BYTES;
    if (filling.sizeBytes >= WINDOW_BYTES) {
      advanceWindows();
    } else if (filling.sizeBytes - filling.submittedBytes >= TASK_BYTES) {
      filling.submitItems();
    }
  }

  void flush() {
    while (!filling.items.isEmpty() || !decoding.items.isEmpty()) {
      advanceWindows();
    }
  }

  private void advanceWindows() {
    filling.submitItems();
    Window ready = decoding;
    decoding = filling;
    filling = new Window();
    ready.tasks.awaitTasks();
    ready.items.forEach(item -> item.sender.accept(item.content));
  }

  @Override
  public void close() {
    filling.tasks.close();
    decoding.tasks.close();
  }
}
