package dev.piton.pack;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Encoder;
import dev.piton.model.Limits;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** The decoded objects of one zstd frame, which depends on no other. Immutable. */
final class Frame {
  static final int MAX_CONTENT_BYTES = 4 << 20;

  /** A position in a frame has 16 bits in the index. */
  static final int MAX_OBJECT_COUNT = 1 << 16;

  /** The content, and a varint of at most 3 bytes for the count and each size, and an offset. */
  static final int MAX_RAW_BYTES = MAX_CONTENT_BYTES + 3 * (1 + MAX_OBJECT_COUNT) + Integer.BYTES;

  /** Its window covers a frame. journal/packs.md compares the levels. */
  private static final int LEVEL = 9;

  /** A frame in its stored form. */
  record Compressed(byte[] bytes, int rawBytes) {}

  private final byte[] raw;

  /** Where each object starts in {@link #raw}, and then where the last ends. */
  private final int[] offsets;

  private Frame(byte[] raw, int[] offsets) {
    this.raw = raw;
    this.offsets = offsets;
  }

  static Compressed compress(List<byte[]> contents) {
    Encoder encoder =
        new Encoder(contents.stream().mapToInt(content -> content.length + 3).sum() + 7);
    contents.forEach(encoder::writeRaw);
    int tableOffset = encoder.getSizeBytes();
    encoder.writeList(contents, (content, output) -> output.writeVarint(content.length));
    byte[] raw =
        encoder
            .writeRaw(ByteBuffer.allocate(Integer.BYTES).putInt(tableOffset).array())
            .toByteArray();
    return new Compressed(Zstd.compress(raw, LEVEL), raw.length);
  }

  static Frame decompress(byte[] stored, int rawBytes) {
    byte[] raw;
    try {
      raw = Zstd.decompress(stored, rawBytes);
    } catch (ZstdException e) {
      throw new CorruptDataException("invalid zstd frame: " + e.getMessage(), e);
    }
    Decoder.check(
        raw.length == rawBytes && rawBytes > Integer.BYTES,
        "a frame is shorter than its stated size");
    int tableEnd = rawBytes - Integer.BYTES;
    int tableOffset = ByteBuffer.wrap(raw).getInt(tableEnd);
    Decoder.check(tableOffset >= 0 && tableOffset < tableEnd, "a frame's table is outside it");
    List<Integer> sizes =
        Decoder.decodeAll(
            Arrays.copyOfRange(raw, tableOffset, tableEnd),
            decoder -> decoder.readList("object count", MAX_OBJECT_COUNT, Decoder::readInt));
    int[] offsets = new int[sizes.size() + 1];
    for (int index = 0; index < sizes.size(); index++) {
      int sizeBytes = sizes.get(index);
      Decoder.check(
          sizeBytes <= Math.min(Limits.MAX_OBJECT_BYTES, tableOffset - offsets[index]),
          "an object exceeds its frame or 1 MiB");
      offsets[index + 1] = offsets[index] + sizeBytes;
    }
    Decoder.check(offsets[sizes.size()] == tableOffset, "a frame has bytes outside its objects");
    return new Frame(raw, offsets);
  }

  int getObjectCount() {
    return offsets.length - 1;
  }

  int getHeapBytes() {
    return raw.length + Integer.BYTES * offsets.length;
  }

  byte[] copyContent(int position) {
    Decoder.check(position < getObjectCount(), "a position is past its frame's objects");
    return Arrays.copyOfRange(raw, offsets[position], offsets[position + 1]);
  }
}
