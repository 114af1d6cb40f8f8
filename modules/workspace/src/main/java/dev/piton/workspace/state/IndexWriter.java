package dev.piton.workspace.state;

import dev.piton.model.Encoder;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.OpenFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes an index: entries in path order, in blocks that start with their length, their checksum
 * and the index's generation. A block without entries ends the file. A block that has an inode has
 * the complement of the generation, so that 0.6.0 lists the index again instead of misreading it.
 * Not thread-safe.
 */
public final class IndexWriter implements AutoCloseable {
  static final int HEADER_BYTES = 2 * Integer.BYTES + Long.BYTES;
  static final int BLOCK_BYTES = 64 << 10;

  /** Above the lengths, the version, the fingerprint and the inode of an entry. */
  private static final int MAX_FIXED_FIELD_BYTES = 96;

  private final OpenFile file;
  private final long generation;
  private ByteBuffer block = ByteBuffer.allocate(8 << 10).position(HEADER_BYTES);
  private byte[] parent = new byte[0];
  private @Nullable IndexReader subtreeSource;
  private boolean storesInodes = true;
  private boolean blockHasInode;

  /** {@code name} must not exist. */
  public IndexWriter(Directory directory, String name, long generation) {
    this.file = directory.createFile(name, false);
    this.generation = generation;
  }

  /** For a list of decoded entries that, unlike the index, cannot be derived again. */
  IndexWriter omitInodes() {
    storesInodes = false;
    return this;
  }

  /** Lets {@link #appendEntry} take a subtree, whose entries it copies from {@code source}. */
  public void setSubtreeSource(@Nullable IndexReader source) {
    subtreeSource = source;
  }

  public void appendEntry(IndexEntry entry) {
    if (subtreeSource != null && entry.version().isSubtree()) {
      subtreeSource.copyRange(entry.path(), entry.version().sizeBytes(), this);
      return;
    }
    byte[] parentPath = entry.path().getParent().toBytes();
    Encoder encoder = new Encoder().writeString(entry.path().getName());
    entry.version().writeTo(encoder);
    byte[] body = encoder.toByteArray();
    beginEntry(parentPath, parentPath.length, body.length, isStored(entry.inode()));
    block.put(body);
    finishEntry(entry.fingerprint(), entry.inode());
  }

  void appendRecord(IndexRecord record) {
    beginEntry(
        record.getPathBytes(), record.getParentLength(), record.getPathLength(), record.hasInode());
    record.writeFields(block);
    writeBlockIfFull();
  }

  void appendRecord(IndexRecord record, long fingerprint, Inode inode) {
    beginEntry(
        record.getPathBytes(), record.getParentLength(), record.getPathLength(), isStored(inode));
    record.writeBody(block);
    finishEntry(fingerprint, inode);
  }

  private boolean isStored(Inode inode) {
    return storesInodes && inode.number() != 0;
  }

  private void beginEntry(byte[] path, int parentLength, int minBodyBytes, boolean hasInode) {
    blockHasInode |= hasInode;
    int maxEntryBytes = parentLength + minBodyBytes + MAX_FIXED_FIELD_BYTES;
    if (block.remaining() < maxEntryBytes) {
      block = ByteBuffer.allocate(2 * block.capacity() + maxEntryBytes).put(block.flip());
    }
    boolean hasSameParent = Arrays.equals(path, 0, parentLength, parent, 0, parent.length);
    putVarint(
        (hasSameParent ? 0 : IndexRecord.FLAG_PARENT) | (hasInode ? IndexRecord.FLAG_INODE : 0));
    if (!hasSameParent) {
      parent = Arrays.copyOf(path, parentLength);
      putVarint(parentLength);
      block.put(parent);
    }
  }

  private void finishEntry(long fingerprint, Inode inode) {
    putVarint(fingerprint);
    if (isStored(inode)) {
      block.putLong(inode.number()).putLong(inode.createdNanos());
    }
    writeBlockIfFull();
  }

  private void writeBlockIfFull() {
    if (block.position() >= HEADER_BYTES + BLOCK_BYTES) {
      writeBlock(false);
    }
  }

  private void putVarint(long value) {
    for (; value >= 0x80; value >>>= 7) {
      block.put((byte) (value | 0x80));
    }
    block.put((byte) value);
  }

  /** Completes the file. Without this call, readers reject it. */
  public void finishIndex() {
    writeBlock(true);
  }

  public void sync() {
    file.sync();
  }

  private void writeBlock(boolean isLast) {
    int payloadBytes = block.position() - HEADER_BYTES;
    boolean needsTerminator = isLast && payloadBytes > 0;
    CRC32C checksum = new CRC32C();
    checksum.update(block.array(), HEADER_BYTES, payloadBytes);
    ByteBuffer output =
        ByteBuffer.wrap(
            Arrays.copyOf(block.array(), block.position() + (needsTerminator ? HEADER_BYTES : 0)));
    output
        .putInt(payloadBytes)
        .putInt((int) checksum.getValue())
        .putLong(blockHasInode ? ~generation : generation);
    blockHasInode = false;
    if (needsTerminator) {
      output
          .position(block.position())
          .putInt(0)
          .putInt(computeChecksum(new byte[0]))
          .putLong(generation);
    }
    file.writeBytes(output.array());
    block.position(HEADER_BYTES);
  }

  static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  @Override
  public void close() {
    file.close();
  }
}
