package dev.piton.remote.push;

import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.model.git.GitId;
import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/** The bytes of a pack, with their offset and their running checksum. Not thread-safe. */
final class PackInput implements AutoCloseable {
  private final InputStream input;
  private final byte[] buffer = new byte[32 << 10];
  private final MessageDigest hasher = GitId.createHasher();
  private final Inflater inflater = new Inflater();
  private long bufferOffset;
  private int position;
  private int limit;

  PackInput(InputStream input) {
    this.input = input;
  }

  static void check(boolean isValid, String defect) {
    if (!isValid) {
      throw createError(defect);
    }
  }

  static PitonException createError(String defect) {
    return PitonException.invalidRequest("the pack is malformed: " + defect);
  }

  long getOffset() {
    return bufferOffset + position;
  }

  int readByte() throws IOException {
    fillBuffer();
    hasher.update(buffer[position]);
    return buffer[position++] & 0xff;
  }

  byte[] readBytes(int count) throws IOException {
    byte[] bytes = new byte[count];
    for (int index = 0; index < count; index++) {
      bytes[index] = (byte) readByte();
    }
    return bytes;
  }

  /** Reads one zlib stream, which must have exactly {@code sizeBytes} of content. */
  byte[] inflateBytes(int sizeBytes) throws IOException {
    byte[] content = new byte[sizeBytes];
    inflater.reset();
    try {
      for (int length = 0; !inflater.finished(); ) {
        fillBuffer();
        inflater.setInput(buffer, position, limit - position);
        if (length < sizeBytes) {
          length += inflater.inflate(content, length, sizeBytes - length);
        } else {
          check(inflater.inflate(new byte[1]) == 0, "an object exceeds its declared size");
        }
        check(!inflater.needsDictionary(), "an object needs a zlib dictionary");
        int consumedBytes = limit - position - inflater.getRemaining();
        hasher.update(buffer, position, consumedBytes);
        position += consumedBytes;
      }
    } catch (DataFormatException _) {
      throw createError("an object is not valid zlib data");
    }
    check(inflater.getBytesWritten() == sizeBytes, "an object is below its declared size");
    return content;
  }

  /** Reads the checksum, which must end the input. */
  void verifyTrailer() throws IOException {
    byte[] expected = hasher.digest();
    check(MessageDigest.isEqual(expected, readBytes(GitId.SIZE_BYTES)), "its checksum is wrong");
    check(position == limit && input.read() < 0, "data follows its checksum");
  }

  @Override
  public void close() {
    inflater.end();
  }

  private void fillBuffer() throws IOException {
    if (position == limit) {
      bufferOffset += limit;
      Limits.checkLimit("pack size_bytes", bufferOffset, ReceivedPack.MAX_SIZE_BYTES);
      position = 0;
      limit = input.readNBytes(buffer, 0, buffer.length);
      check(limit > 0, "it is truncated");
    }
  }
}
