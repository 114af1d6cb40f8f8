package dev.piton.workspace.files;

import dev.piton.api.RequestContext;
import dev.piton.workspace.files.FilePipeline.Piece;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decodes pieces straight into the bytes that a job receives, in reused blocks of many operations.
 * Other threads decode the next blocks of a large job while the caller sends the oldest. Not
 * thread-safe.
 */
final class PieceBlocks implements AutoCloseable {
  /** A smaller job ends before another thread would have helped. */
  private static final long MIN_PARALLEL_JOB_BYTES = 4 << 20;

  private static final int BLOCK_BYTES = 128 << 10;
  private static final int MAX_QUEUED_BYTES = 1 << 20;

  /** Bounds the listeners of a block. */
  private static final int MAX_BLOCK_PIECE_COUNT = 128;

  /** A job times out without bytes, and a slow upstream fills a block slowly. */
  private static final long MAX_DELAY_NANOS = Duration.ofMillis(250).toNanos();

  private record Slot(Piece piece, int offset) {}

  private static final class Block {
    private final byte[] bytes;
    private final List<Slot> slots = new ArrayList<>();
    private final List<JobChannel.Pending> listeners = new ArrayList<>();
    private final TaskGroup task = new TaskGroup();
    private final long startNanos = System.nanoTime();
    private @Nullable Consumer<byte[]> sender;
    private int sizeBytes;

    Block(byte[] bytes) {
      this.bytes = bytes;
    }

    void decodePieces() {
      slots.forEach(slot -> slot.piece.content().copyTo(bytes, slot.offset));
    }
  }

  private final JobChannel channel;
  private final Deque<Block> queue = new ArrayDeque<>();
  private final Deque<byte[]> freeBuffers = new ArrayDeque<>();
  private final RequestContext.Reservation registration;
  private @Nullable Block filling;
  private long queuedBytes;
  private long totalBytes;

  PieceBlocks(JobChannel channel) {
    this.channel = channel;
    registration =
        RequestContext.getCurrent()
            .addBuffer(
                new RequestContext.Buffer() {
                  @Override
                  public long getHeldBytes() {
                    // A block that was not sent also holds the encoded content of its pieces.
                    long unsentBytes = queuedBytes + (filling == null ? 0 : filling.bytes.length);
                    return 2 * unsentBytes + (long) BLOCK_BYTES * freeBuffers.size();
                  }

                  @Override
                  public void flush() {
                    if (getHeldBytes() > 0) {
                      PieceBlocks.this.flush();
                      channel.flushOutput();
                    }
                  }
                });
  }

  /**
   * Sends {@code request} in a batch with the content of {@code piece}, at the latest by a flush.
   */
  void addOperation(JobChannel.Request request, Piece piece, Consumer<JobChannel.Reply> listener) {
    byte[] name = FileNames.encodeName(request.name());
    int sizeBytes = JobChannel.HEADER_BYTES + name.length + piece.sizeBytes();
    if (filling != null
        && (filling.sizeBytes + sizeBytes > filling.bytes.length
            || filling.slots.size() == MAX_BLOCK_PIECE_COUNT)) {
      submitBlock();
    }
    if (filling == null) {
      boolean isReused = sizeBytes <= BLOCK_BYTES && !freeBuffers.isEmpty();
      filling =
          new Block(isReused ? freeBuffers.pop() : new byte[Math.max(sizeBytes, BLOCK_BYTES)]);
    }
    Block block = filling;
    JobChannel.encodeBatched(request, name, piece.sizeBytes(), block.bytes, block.sizeBytes);
    block.sizeBytes += sizeBytes;
    block.slots.add(new Slot(piece, block.sizeBytes - piece.sizeBytes()));
    block.listeners.add(JobChannel.Pending.of(request, 0, listener));
    if (System.nanoTime() - (queue.isEmpty() ? block : queue.getFirst()).startNanos
        > MAX_DELAY_NANOS) {
      sendBlocks();
    }
  }

  /** Passes the content of {@code piece} to {@code sender}, in order with the operations. */
  void addChunk(Piece piece, Consumer<byte[]> sender) {
    submitBlock();
    filling = new Block(new byte[piece.sizeBytes()]);
    filling.sender = sender;
    filling.sizeBytes = piece.sizeBytes();
    filling.slots.add(new Slot(piece, 0));
    submitBlock();
  }

  private void submitBlock() {
    Block block = filling;
    if (block == null) {
      return;
    }
    filling = null;
    queue.add(block);
    queuedBytes += block.bytes.length;
    totalBytes += block.sizeBytes;
    if (!TaskGroup.IS_PARALLEL || totalBytes < MIN_PARALLEL_JOB_BYTES) {
      block.task.runTask(block::decodePieces);
      sendOldest();
      return;
    }
    block.task.submitTask(block::decodePieces);
    while (queuedBytes - block.bytes.length > MAX_QUEUED_BYTES) {
      sendOldest();
    }
  }

  private void sendOldest() {
    Block block = queue.removeFirst();
    queuedBytes -= block.bytes.length;
    block.task.awaitTasks();
    block.slots.clear(); // The job may read slowly.
    if (block.sender != null) {
      block.sender.accept(block.bytes);
      return;
    }
    channel.sendEncoded(block.bytes, block.sizeBytes, block.listeners);
    if (block.bytes.length == BLOCK_BYTES) {
      freeBuffers.push(block.bytes);
    }
  }

  /** Also frees the buffers, since the job may now wait. */
  void flush() {
    sendBlocks();
    freeBuffers.clear();
  }

  private void sendBlocks() {
    submitBlock();
    while (!queue.isEmpty()) {
      sendOldest();
    }
  }

  @Override
  public void close() {
    registration.close();
    queue.forEach(block -> block.task.close());
  }
}
