package dev.piton.remote.pack;

import dev.piton.model.Encoder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes the delta of gitformat-pack(5), in time linear in both sizes. */
final class DeltaEncoder {
  private static final int BLOCK_BYTES = 16;
  private static final int MAX_COPY_BYTES = 0xffff;
  private static final int MAX_INSERT_BYTES = 0x7f;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private DeltaEncoder() {}

  /** Returns null unless the delta has at most half the size of {@code target}. */
  static byte @Nullable [] encodeDelta(byte[] base, byte[] target) {
    int maxBytes = target.length / 2;
    Encoder delta = new Encoder().writeVarint(base.length).writeVarint(target.length);
    int prefixBytes = countEqualBytes(base, 0, target, 0);
    writeCopy(delta, 0, prefixBytes);
    int[] offsets = indexBlocks(base, prefixBytes);
    int literalStart = prefixBytes;
    for (int position = prefixBytes; position + BLOCK_BYTES <= target.length; position++) {
      int offset = offsets[hashBlock(target, position) & (offsets.length - 1)];
      int length = countEqualBytes(base, offset, target, position);
      if (length >= BLOCK_BYTES) {
        while (offset > 0 && position > literalStart && base[offset - 1] == target[position - 1]) {
          offset--;
          position--;
          length++;
        }
        writeInsert(delta, target, literalStart, position);
        writeCopy(delta, offset, length);
        literalStart = position + length;
        position = literalStart - 1;
      } else if (delta.getSizeBytes() + position - literalStart > maxBytes) {
        return null;
      }
    }
    writeInsert(delta, target, literalStart, target.length);
    return delta.getSizeBytes() <= maxBytes ? delta.toByteArray() : null;
  }

  /** Returns the offsets of the blocks from {@code start} on by their hash; the first wins. */
  private static int[] indexBlocks(byte[] base, int start) {
    int blockCount = (base.length - start) / BLOCK_BYTES;
    int[] offsets = new int[2 * Integer.highestOneBit(blockCount + 1)];
    for (int index = blockCount - 1; index >= 0; index--) {
      int offset = start + index * BLOCK_BYTES;
      offsets[hashBlock(base, offset) & (offsets.length - 1)] = offset;
    }
    return offsets;
  }

  private static int hashBlock(byte[] bytes, int offset) {
    long hash = (long) WORDS.get(bytes, offset) * 0x9e3779b97f4a7c15L;
    hash = (Long.rotateLeft(hash, 32) ^ (long) WORDS.get(bytes, offset + 8)) * 0xbf58476d1ce4e5b9L;
    return (int) (hash >>> 36);
  }

  private static int countEqualBytes(byte[] left, int leftStart, byte[] right, int rightStart) {
    int index = Arrays.mismatch(left, leftStart, left.length, right, rightStart, right.length);
    return index < 0 ? left.length - leftStart : index;
  }

  /** The command's flags announce four bytes of offset and two of size. */
  private static void writeCopy(Encoder delta, int offset, int length) {
    for (int done = 0; done < length; done += MAX_COPY_BYTES) {
      long fields = (long) Math.min(MAX_COPY_BYTES, length - done) << 32 | (offset + done);
      delta.writeByte(0xbf);
      for (int shift = 0; shift < 48; shift += 8) {
        delta.writeByte((int) (fields >>> shift) & 0xff);
      }
    }
  }

  private static void writeInsert(Encoder delta, byte[] target, int start, int end) {
    for (int from = start; from < end; from += MAX_INSERT_BYTES) {
      int to = Math.min(end, from + MAX_INSERT_BYTES);
      delta.writeByte(to - from).writeRaw(Arrays.copyOfRange(target, from, to));
    }
  }
}
