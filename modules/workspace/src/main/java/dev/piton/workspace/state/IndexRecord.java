package dev.piton.workspace.state;

import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Digest;
import dev.piton.model.Encoder;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.FileNames;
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

  private static final int INODE_BYTES = 2 * Long.BYTES;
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
  private int modeOffset;
  private boolean hasNewParent;
  private boolean hasInode;

  void setBlock(byte[] payload) {
    block = payload;
    offset = 0;
  }

  boolean hasNext() {
    return offset < block.length;
  }

  void parseNext() {
    long flags = readVarint();
    hasNewParent = (flags & FLAG_PARENT) != 0;
    if (hasNewParent) {
      parentLength = readString(0);
      parent = null;
    }
    bodyStart = offset;
    pathLength = readString(getNameStart());
    if (parentLength > 0) {
      path[parentLength] = '/';
    }
    modeOffset = offset;
    offset += MODE_AND_DIGEST_BYTES;
    skipVarint();
    bodyEnd = offset;
    skipVarint();
    hasInode = (flags & FLAG_INODE) != 0;
    offset += hasInode ? INODE_BYTES : 0;
    checkAvailable(offset);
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

  private void checkAvailable(long end) {
    if (end > block.length) {
      throw new CorruptDataException("an index entry is truncated");
    }
  }

  private void skipVarint() {
    byte[] bytes = block;
    int index = offset;
    while (index < bytes.length && bytes[index] < 0) {
      index++;
    }
    offset = index + 1;
  }

  private long readVarint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      checkAvailable(offset + 1);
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
        parent.resolve(body.readString()),
        FileVersion.readFrom(body),
        getFingerprint(),
        getInode());
  }

  private RepositoryPath decodePath(int length) {
    return new Decoder(new Encoder().writeBytes(Arrays.copyOf(path, length)).toByteArray())
        .readPath();
  }

  /** Returns the name of the ancestor that starts at {@code start} of the path. */
  String decodeComponent(int start) {
    return FileNames.decodeName(path, start, findSeparator(start) - start);
  }

  /** {@code start} is within the parent's path. */
  int findSeparator(int start) {
    int end = start;
    while (path[end] != '/') {
      end++;
    }
    return end;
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

  boolean hasNewParent() {
    return hasNewParent;
  }

  boolean isSubmodule() {
    return block[modeOffset] == FileVersion.SUBMODULE_CODE;
  }

  long getFingerprint() {
    int end = offset;
    offset = bodyEnd;
    long fingerprint = readVarint();
    offset = end;
    return fingerprint;
  }

  Inode getInode() {
    if (!hasInode) {
      return Inode.UNKNOWN;
    }
    ByteBuffer fields = ByteBuffer.wrap(block, offset - INODE_BYTES, INODE_BYTES);
    return new Inode(fields.getLong(), fields.getLong());
  }

  boolean hasInode() {
    return hasInode;
  }

  /** Writes the entry from its name to its end. */
  void writeFields(ByteBuffer output) {
    output.put(block, bodyStart, offset - bodyStart);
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
