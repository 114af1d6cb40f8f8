package dev.piton.store.storage;

import dev.piton.model.CorruptDataException;
import dev.piton.model.Decoder;
import dev.piton.model.Digest;
import dev.piton.model.Encoder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.function.IntConsumer;

/** An immutable file of a database, such as a pack, as it was written. */
public record SealedFile(String name, long sizeBytes, Digest sha256) {
  private static final int BUFFER_BYTES = 256 << 10;

  /** Reads all of {@code file}, and reports the size of each read to {@code progressSink}. */
  public static SealedFile describeFile(Path file, IntConsumer progressSink) throws IOException {
    MessageDigest hasher = Digest.createHasher();
    byte[] buffer = new byte[BUFFER_BYTES];
    long sizeBytes = 0;
    try (InputStream input = Files.newInputStream(file)) {
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        hasher.update(buffer, 0, count);
        sizeBytes += count;
        progressSink.accept(count);
      }
    }
    return new SealedFile(
        file.getFileName().toString(), sizeBytes, Digest.fromBytes(hasher.digest(), 0));
  }

  /** Throws {@link CorruptDataException} unless {@code directory} has exactly this file. */
  void verifyContent(Path directory, IntConsumer progressSink) throws IOException {
    if (!describeFile(directory.resolve(name), progressSink).equals(this)) {
      throw new CorruptDataException(
          "file=" + directory.resolve(name) + " does not have sha256=" + sha256);
    }
  }

  public static SealedFile readFrom(Decoder input) {
    return new SealedFile(input.readString(), input.readVarint(), input.readDigest());
  }

  public void writeTo(Encoder output) {
    output.writeString(name).writeVarint(sizeBytes).writeDigest(sha256);
  }
}
