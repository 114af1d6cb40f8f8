package dev.piton.client.protocol;

import dev.piton.model.Decoder;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/** Byte strings with a 4-byte length prefix. */
final class Frames {
  private Frames() {}

  static void writeFrame(byte[] content, OutputStream output) throws IOException {
    output.write(ByteBuffer.allocate(Integer.BYTES).putInt(content.length).array());
    output.write(content);
  }

  static byte[] readFrame(InputStream input, int maxBytes) throws IOException {
    int sizeBytes = ByteBuffer.wrap(readFully(input, Integer.BYTES)).getInt();
    Decoder.check(sizeBytes >= 0 && sizeBytes <= maxBytes, "a frame's length is out of range");
    return readFully(input, sizeBytes);
  }

  static byte[] readFully(InputStream input, int sizeBytes) throws IOException {
    byte[] bytes = new byte[sizeBytes];
    if (input.readNBytes(bytes, 0, sizeBytes) < sizeBytes) {
      throw new EOFException("the stream ended before its last frame");
    }
    return bytes;
  }
}
