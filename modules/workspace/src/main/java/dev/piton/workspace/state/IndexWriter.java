package dev.piton.workspace.state;

import dev.piton.model.Encoder;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.OpenFile;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Writes an index: entries in path order, in blocks that start with their length, their checksum
 * and the index's generation. A block without entries ends the file. Not thread-safe.
 */
public final class IndexWriter implements AutoCloseable {
  static final int HEADER_BYTES = 2 * Integer.BYTES + Long.BYTES;
  static final int BLOCK_BYTES = 64 << 10;

  private final OpenFile file;
  private final long generation;
  private Encoder block = new Encoder(8 << 10);
  private RepositoryPath parent = RepositoryPath.ROOT;

  /** {@code name} must not exist. */
  public IndexWriter(Directory directory, String name, long generation) {
    this.file = directory.createFile(name, false);
    this.generation = generation;
  }

  public void appendEntry(IndexEntry entry) {
    boolean hasSameParent = entry.path().isChildOf(parent);
    parent = hasSameParent ? parent : entry.path().getParent();
    block.writeOptional(hasSameParent ? null : parent, (path, output) -> output.writePath(path));
    entry.version().writeTo(block.writeString(entry.path().getName()));
    block.writeVarint(entry.fingerprint());
    if (block.getSizeBytes() >= BLOCK_BYTES) {
      writeBlock(false);
      block = new Encoder(BLOCK_BYTES + (8 << 10));
    }
  }

  /** Completes the file. Without this call, readers reject it. */
  public void finishIndex() {
    writeBlock(true);
  }

  public void sync() {
    file.sync();
  }

  private void writeBlock(boolean isLast) {
    byte[] payload = block.toByteArray();
    boolean needsTerminator = isLast && payload.length > 0;
    ByteBuffer buffer =
        ByteBuffer.allocate(payload.length + HEADER_BYTES * (needsTerminator ? 2 : 1));
    buffer.putInt(payload.length).putInt(computeChecksum(payload)).putLong(generation).put(payload);
    if (needsTerminator) {
      buffer.putInt(0).putInt(computeChecksum(new byte[0])).putLong(generation);
    }
    file.writeBytes(buffer.array());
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
