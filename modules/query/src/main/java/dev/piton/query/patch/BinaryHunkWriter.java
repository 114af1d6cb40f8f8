package dev.piton.query.patch;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;

/** Streams the "literal" hunk of a Git binary patch: zlib, in lines of base 85. */
final class BinaryHunkWriter extends OutputStream {
  private static final byte[] DIGITS =
      "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz!#$%&()*+-;<=>?@^_`{|}~"
          .getBytes(UTF_8);
  private static final int LINE_BYTES = 52;
  private static final int DIGITS_PER_WORD = 5;

  private final OutputStream output;
  private final ByteBuffer pending = ByteBuffer.allocate(LINE_BYTES);

  private BinaryHunkWriter(OutputStream output) {
    this.output = output;
  }

  static void writeHunk(PatchFile file, OutputStream output) throws IOException {
    output.write(("literal " + file.sizeBytes() + "\n").getBytes(UTF_8));
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
      BinaryHunkWriter lines = new BinaryHunkWriter(output);
      DeflaterOutputStream compressed = new DeflaterOutputStream(lines, deflater, 8192);
      file.content().copyTo(compressed);
      compressed.finish();
      lines.flushLine();
    }
    output.write('\n');
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int lengthBytes) throws IOException {
    for (int position = offset; position < offset + lengthBytes; ) {
      int count = Math.min(pending.remaining(), offset + lengthBytes - position);
      pending.put(bytes, position, count);
      position += count;
      if (!pending.hasRemaining()) {
        flushLine();
      }
    }
  }

  private void flushLine() throws IOException {
    int sizeBytes = pending.position();
    if (sizeBytes == 0) {
      return;
    }
    pending.put(new byte[pending.remaining()]);
    int wordCount = Math.ceilDiv(sizeBytes, Integer.BYTES);
    byte[] line = new byte[wordCount * DIGITS_PER_WORD + 2];
    line[0] = (byte) (sizeBytes <= 26 ? 'A' + sizeBytes - 1 : 'a' + sizeBytes - 27);
    for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
      long word = Integer.toUnsignedLong(pending.getInt(wordIndex * Integer.BYTES));
      for (int digitIndex = DIGITS_PER_WORD; digitIndex > 0; digitIndex--) {
        line[wordIndex * DIGITS_PER_WORD + digitIndex] = DIGITS[(int) (word % DIGITS.length)];
        word /= DIGITS.length;
      }
    }
    line[line.length - 1] = '\n';
    output.write(line);
    pending.clear();
  }
}
