package dev.piton.workspace.state;

import dev.piton.model.Decoder;
import dev.piton.model.Digest;
import dev.piton.model.Encoder;
import dev.piton.model.RepositoryPath;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the stored entries of an index, which allocates nothing for one that is not
 * decoded. An entry is its flags, its parent if that differs from the last one's, its name, its
 * version, its fingerprint, and its inode if that is known. Not thread-safe.
 */
final class IndexRecord {
  static final int FLAG_PARENT = 1;
  static final int FLAG_INODE = 2;

  private static final int MODE_AND_DIGEST_BYTES = 1 + Digest.SIZE_BYTES;

  private byte[] block = new byte[0];
  private int offset;

  /** The entry's path, of which the first {@link #parentLength} bytes are the parent. */
  private byte[] path = new byte[256];

  private int parentLength;
  private int pathLength;
  private @Nullable RepositoryPath parent = RepositoryPath.ROOT;

  /** The range of the name and the version in {@link #block}. */
  private int bodyStart;

  private int bodyEnd;
  private long fingerprint;
  private long inodeNumber;
  private long createdNanos;

  void setBlock(byte[] payload) {
    block = payload;
    offset = 0;
  }

  boolean hasNext() {
    return offset < block.length;
  }

  void parseNext() {
    long flags = readVarint();
    if ((flags & FLAG_PARENT) != 0) {
      parentLength = readString(0);
      parent = null;
    }
    bodyStart = offset;
    pathLength = readString(getNameStart());
    if (parentLength > 0) {
      path[parentLength] = '/';
    }
    offset += MODE_AND_DIGEST_BYTES;
    readVarint();
    bodyEnd = offset;
    fingerprint = readVarint();
    boolean hasInode = (flags & FLAG_INODE) != 0;
    inodeNumber = hasInode ? readLong() : 0;
    createdNanos = hasInode ? readLong() : 0;
  }

  /** Copies a string to {@code start} of the path, and returns its end there. */
  private int readString(int start) {
    long length = readVarint();
    Decoder.check(length >= 0 && length <= block.length - offset, "an index entry is truncated");
    int end = start + (int) length;
    if (end >= path.length) {
      path = Arrays.copyOf(path, 2 * end);
    }
    System.arraycopy(block, offset, path, start, (int) length);
    offset += (int) length;
    return end;
  }

  private long readLong() {
    Decoder.check(Long.BYTES <= block.length - offset, "an index entry is truncated");
    offset += Long.BYTES;
    return ByteBuffer.wrap(block).getLong(offset - Long.BYTES);
  }

  private long readVarint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      Decoder.check(offset < block.length, "an index entry is truncated");
      byte next = block[offset++];
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  IndexEntry decodeEntry() {
    Decoder body = new Decoder(Arrays.copyOfRange(block, bodyStart, bodyEnd));
    if (parent == null) {
      parent = decodePath(parentLength);
    }
    return new IndexEntry(
        parent.resolve(body.readString()), FileVersion.readFrom(body), fingerprint, getInode());
  }

  private RepositoryPath decodePath(int length) {
    return new Decoder(new Encoder().writeBytes(Arrays.copyOf(path, length)).toByteArray())
        .readPath();
  }

  /** Valid until the next entry, and not to be changed. */
  byte[] getPathBytes() {
    return path;
  }

  int getParentLength() {
    return parentLength;
  }

  int getNameStart() {
    return parentLength == 0 ? 0 : parentLength + 1;
  }

  int getPathLength() {
    return pathLength;
  }

  long getFingerprint() {
    return fingerprint;
  }

  Inode getInode() {
    return new Inode(inodeNumber, createdNanos);
  }

  boolean hasInode() {
    return inodeNumber != 0;
  }

  void writeBody(ByteBuffer output) {
    output.put(block, bodyStart, bodyEnd - bodyStart);
  }

  /** {@code directory} is not the root. */
  boolean isBelow(byte[] directory) {
    return directory.length <= parentLength
        && path[directory.length] == '/'
        && Arrays.equals(path, 0, directory.length, directory, 0, directory.length);
  }

  /** As {@link RepositoryPath#compareTo}, in which a separator precedes every other byte. */
  int comparePath(byte[] other) {
    int index = Arrays.mismatch(path, 0, pathLength, other, 0, other.length);
    if (index < 0 || index == pathLength || index == other.length) {
      return pathLength - other.length;
    }
    return getRank(path[index]) - getRank(other[index]);
  }

  private static int getRank(byte value) {
    return value == '/' ? 0 : value & 0xff;
  }
}
