package dev.piton.workspace.files;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * What one directory should hold, as the data of {@link JobOperation#COMPARE_DIRECTORY}: the seed
 * of the fingerprints (8 bytes), the sum of {@link #hashName} of every child (8), and for each file
 * its fingerprint (8), its name and a NUL. {@code launcher/compare.c} is the other reader.
 */
public final class ExpectedChildren {
  /** In the order of the results of {@code launcher/compare.c}. */
  public enum Outcome {
    EQUAL,
    /** Each expected file has its fingerprint, but the other names differ. */
    EQUAL_FILES,
    DIFFERENT,
    /** The path may be absent, or no directory. The launcher reports this as an error. */
    NOT_COMPARED
  }

  static final int HEADER_BYTES = 2 * Long.BYTES;

  /** About 20,000 names. A larger directory is not compared. */
  private static final int MAX_BYTES = 512 << 10;

  private ByteBuffer data = ByteBuffer.allocate(256).order(ByteOrder.LITTLE_ENDIAN);
  private long nameHashSum;
  private boolean isTooLarge;

  public ExpectedChildren(long seed) {
    data.putLong(seed).putLong(0);
  }

  public void addDirectory(byte[] bytes, int start, int end) {
    nameHashSum += hashName(bytes, start, end);
  }

  public void addFile(byte[] bytes, int start, int end, long fingerprint) {
    int neededBytes = data.position() + Long.BYTES + end - start + 1;
    isTooLarge |= neededBytes > MAX_BYTES;
    if (!isTooLarge) {
      if (neededBytes > data.capacity()) {
        data = ByteBuffer.allocate(2 * neededBytes).order(ByteOrder.LITTLE_ENDIAN).put(data.flip());
      }
      data.putLong(fingerprint).put(bytes, start, end - start).put((byte) 0);
      nameHashSum += hashName(bytes, start, end);
    }
  }

  boolean isTooLarge() {
    return isTooLarge;
  }

  byte[] encode() {
    return Arrays.copyOf(data.putLong(Long.BYTES, nameHashSum).array(), data.position());
  }

  /** FNV-1a, mixed so that a sum of them is as good a hash. */
  static long hashName(byte[] bytes, int start, int end) {
    long hash = 0xcbf29ce484222325L;
    for (int index = start; index < end; index++) {
      hash = (hash ^ (bytes[index] & 0xff)) * 0x100000001b3L;
    }
    return FileStatus.mixValue(hash, 0);
  }
}
