package dev.piton.mount;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.model.Limits;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** Encodes one message to the kernel at a time, as {@code linux/fuse.h} does. Not thread-safe. */
final class FuseReply {

  private static final int HEADER_BYTES = 16;
  private static final int ENTRY_BYTES = 128;
  private static final int DIRENT_BYTES = 24;
  private static final int BLOCK_BYTES = 4096;
  private static final int NOTIFY_INVAL_INODE = 2;
  private static final int NOTIFY_INVAL_ENTRY = 3;
  private static final long CACHE_SECONDS = Integer.MAX_VALUE;
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  private static final int MAJOR_VERSION = 7;
  private static final int MINOR_VERSION = 41;
  private static final long ASYNC_READ = 1L;
  private static final long DO_READDIRPLUS = 1L << 13;
  private static final long PARALLEL_DIROPS = 1L << 18;
  private static final long CACHE_SYMLINKS = 1L << 23;
  private static final long INIT_EXT = 1L << 30;
  private static final long ALLOW_IDMAP = 1L << 40;

  /** In an outage, misses occupy these for their whole timeout, and hits queue behind them. */
  private static final short MAX_BACKGROUND_REQUEST_COUNT = 2048;

  private final MemorySegment memory;
  private final ByteBuffer buffer;

  /** It holds a read of {@code maxReadBytes}, and any other reply. */
  FuseReply(Arena arena, int maxReadBytes) {
    memory = arena.allocate(HEADER_BYTES + Math.max(BLOCK_BYTES, maxReadBytes), Long.BYTES);
    buffer = memory.asByteBuffer().order(ByteOrder.nativeOrder());
    clear();
  }

  void clear() {
    buffer.position(HEADER_BYTES);
  }

  boolean canHold(FuseRequest request) {
    return HEADER_BYTES + request.getMaxReadBytes() <= buffer.capacity();
  }

  /** Receives the content of a file or of a symlink. */
  ByteBuffer getBuffer() {
    return buffer;
  }

  /** Appends a {@code fuse_init_out}, with those features that the kernel's request offers. */
  void appendInit(FuseRequest request) {
    ByteBuffer offer = request.body();
    long offeredFlags = Integer.toUnsignedLong(offer.getInt(12));
    if ((offeredFlags & INIT_EXT) != 0) {
      offeredFlags |= (long) offer.getInt(16) << Integer.SIZE;
    }
    long flags =
        offeredFlags
            & (ASYNC_READ
                | DO_READDIRPLUS
                | PARALLEL_DIROPS
                | CACHE_SYMLINKS
                | INIT_EXT
                | ALLOW_IDMAP);
    int maxReadaheadBytes = offer.getInt(8);
    buffer
        .putInt(MAJOR_VERSION)
        .putInt(MINOR_VERSION)
        .putInt(maxReadaheadBytes)
        .putInt((int) flags);
    buffer.putShort(MAX_BACKGROUND_REQUEST_COUNT).putShort(MAX_BACKGROUND_REQUEST_COUNT);
    // max_write, time_gran, max_pages with map_alignment, and flags2.
    buffer.putInt(BLOCK_BYTES).putInt(1).putInt(0).putInt((int) (flags >>> Integer.SIZE));
    appendZeros(28);
  }

  /** Appends a {@code fuse_kstatfs}. A job sees that of its upper directory instead. */
  void appendStatfs() {
    appendZeros(40);
    buffer.putInt(BLOCK_BYTES).putInt(Limits.MAX_NAME_BYTES).putInt(BLOCK_BYTES);
    appendZeros(28);
  }

  /** Appends a {@code fuse_entry_out}. With the id 0, the kernel caches that the name is absent. */
  void appendEntry(long id, @Nullable Node node) {
    buffer.putLong(id).putLong(0).putLong(CACHE_SECONDS).putLong(CACHE_SECONDS).putLong(0);
    if (node == null) {
      appendZeros(ENTRY_BYTES - 40);
    } else {
      appendStatus(node);
    }
  }

  /** Appends a {@code fuse_attr_out}. */
  void appendAttributes(Node node) {
    buffer.putLong(CACHE_SECONDS).putLong(0);
    appendStatus(node);
  }

  /**
   * Appends a {@code fuse_attr}. Root owns everything, which an idmapped layer shows as the job's.
   */
  private void appendStatus(Node node) {
    long sizeBytes = node.isDirectory() ? BLOCK_BYTES : node.sizeBytes();
    long changedNanos = node.getChangedNanos();
    buffer.putLong(node.getInodeNumber()).putLong(sizeBytes).putLong(Math.ceilDiv(sizeBytes, 512));
    buffer
        .putLong(node.getModifiedSeconds())
        .putLong(node.getModifiedSeconds())
        .putLong(changedNanos / NANOS_PER_SECOND);
    buffer.putInt(0).putInt(0).putInt((int) (changedNanos % NANOS_PER_SECOND));
    // mode, nlink, uid, gid, rdev, blksize and flags. One link of a directory means "unknown".
    buffer.putInt(node.type().unixMode).putInt(1).putInt(0).putInt(0).putInt(0);
    buffer.putInt(BLOCK_BYTES).putInt(0);
  }

  static int measureDirectoryEntry(byte[] name) {
    return ENTRY_BYTES + DIRENT_BYTES + (name.length + 7 & ~7);
  }

  /** Appends a {@code fuse_direntplus}. With the id 0, it counts as no lookup. */
  void appendDirectoryEntry(byte[] name, long id, Node node, long nextOffset) {
    appendEntry(id, node);
    buffer.putLong(node.getInodeNumber()).putLong(nextOffset).putInt(name.length);
    buffer.putInt(node.type().unixMode >> 12).put(name);
    appendZeros(-name.length & 7);
  }

  private void appendZeros(int count) {
    for (int index = 0; index < count; index++) {
      buffer.put((byte) 0);
    }
  }

  /** Returns the result of the write. {@code errno} is 0 for a reply with what was appended. */
  int sendReply(int device, FuseRequest request, int errno) {
    if (errno != 0) {
      clear();
    }
    return sendMessage(device, -errno, request.unique());
  }

  /** Has the kernel drop the root's child {@code name}, and all below it that is not in use. */
  void sendInvalidation(int device, String name) {
    byte[] bytes = name.getBytes(UTF_8);
    buffer.putLong(Node.ROOT_ID).putInt(bytes.length).putInt(0).put(bytes).put((byte) 0);
    var _ = sendMessage(device, NOTIFY_INVAL_ENTRY, 0);
  }

  /** Has the kernel drop every cached page of a node: the offset is 0, and so is the length. */
  void sendPageInvalidation(int device, long nodeId) {
    buffer.putLong(nodeId).putLong(0).putLong(0);
    var _ = sendMessage(device, NOTIFY_INVAL_INODE, 0);
  }

  private int sendMessage(int device, int code, long unique) {
    int length = buffer.position();
    buffer.putInt(0, length).putInt(4, code).putLong(8, unique);
    clear();
    return Libc.WRITE.invoke(device, memory.address(), length);
  }
}
