package dev.piton.remote.push;

import static dev.piton.remote.push.PackInput.check;

import java.util.function.LongConsumer;

/** Applies the delta encoding of gitformat-pack(5). JGit's accepts a result that is too short. */
final class Delta {
  private static final int DEFAULT_COPY_BYTES = 0x10000;

  private final byte[] instructions;
  private int position;

  private Delta(byte[] instructions) {
    this.instructions = instructions;
  }

  /** {@code sizeCheck} gets the result's size before that is allocated, and must bound it. */
  static byte[] applyDelta(byte[] base, byte[] instructions, LongConsumer sizeCheck) {
    Delta delta = new Delta(instructions);
    check(delta.readSize() == base.length, "a delta has a base of another size");
    long sizeBytes = delta.readSize();
    sizeCheck.accept(sizeBytes);
    byte[] result = new byte[Math.toIntExact(sizeBytes)];
    int length = 0;
    while (delta.position < instructions.length) {
      int opcode = delta.readByte();
      check(opcode != 0, "a delta has the reserved instruction");
      boolean isCopy = opcode >= 0x80;
      long offset = isCopy ? delta.readOperand(opcode & 0xf) : delta.position;
      int count = isCopy ? (int) delta.readOperand(opcode >> 4 & 7) : opcode;
      count = count == 0 ? DEFAULT_COPY_BYTES : count;
      byte[] source = isCopy ? base : instructions;
      check(offset + count <= source.length, "a delta reads past its input");
      check(count <= result.length - length, "a delta exceeds its declared size");
      System.arraycopy(source, (int) offset, result, length, count);
      length += count;
      delta.position += isCopy ? 0 : count;
    }
    check(length == result.length, "a delta is below its declared size");
    return result;
  }

  private long readSize() {
    long size = 0;
    for (int shift = 0, next = 0x80; next >= 0x80; shift += 7) {
      check(shift < 56, "a delta's size overflows");
      next = readByte();
      size |= (long) (next & 0x7f) << shift;
    }
    return size;
  }

  /** Reads the little-endian bytes whose bits are set in {@code mask}. */
  private long readOperand(int mask) {
    long value = 0;
    for (int index = 0; index < 4; index++) {
      value |= (mask >> index & 1) == 0 ? 0 : (long) readByte() << (8 * index);
    }
    return value;
  }

  private int readByte() {
    check(position < instructions.length, "a delta is truncated");
    return instructions[position++] & 0xff;
  }
}
