package dev.piton.consensus.storage;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.zip.CRC32C;

/** Helpers for the small big-endian records of this module's files and messages. */
public final class RecordCodec {
  private RecordCodec() {}

  /** A write action. {@code value} is either the output stream or the element to encode. */
  public interface Writer<T> {
    void write(T value) throws IOException;
  }

  /** Reads one value. */
  public interface Reader<T> {
    T read() throws IOException;
  }

  public static byte[] encode(Writer<DataOutput> writer) {
    var bytes = new ByteArrayOutputStream();
    try {
      writer.write(new DataOutputStream(bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  public static DataInputStream openInput(byte[] bytes) {
    return new DataInputStream(new ByteArrayInputStream(bytes));
  }

  public static <T> void writeList(DataOutput output, Collection<T> values, Writer<T> writer)
      throws IOException {
    output.writeInt(values.size());
    for (T value : values) {
      writer.write(value);
    }
  }

  public static <T> List<T> readList(DataInput input, Reader<T> reader) throws IOException {
    List<T> values = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      values.add(reader.read());
    }
    return List.copyOf(values);
  }

  static int computeChecksum(ByteBuffer bytes, int offset, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes.slice(offset, length));
    return (int) checksum.getValue();
  }
}
