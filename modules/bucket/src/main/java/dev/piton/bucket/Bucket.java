package dev.piton.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * Objects under keys of ASCII segments that {@code /} separates. A write is atomic, durable and
 * visible once it returns; one that fails may still take effect, at any later time. Nothing is
 * conditional, so a key that was deleted must never be written again. Thread-safe.
 *
 * <p>A read of an absent key throws {@link java.nio.file.NoSuchFileException}. The caller verifies
 * what it reads.
 */
public interface Bucket {
  void writeBytes(String key, byte[] content) throws IOException;

  void writeFile(String key, Path file) throws IOException;

  /** Has no effect on an absent key. */
  void deleteObject(String key) throws IOException;

  InputStream openObject(String key) throws IOException;

  /** Returns fewer than {@code length} bytes only at the end of the object. */
  byte[] readRange(String key, long offset, int length) throws IOException;

  OptionalLong findSize(String key) throws IOException;

  /**
   * Passes on the keys below {@code directory} in ascending order, while {@code visitor} accepts.
   */
  void visitKeys(String directory, Predicate<String> visitor) throws IOException;

  default byte[] readBytes(String key) throws IOException {
    try (InputStream input = openObject(key)) {
      return input.readAllBytes();
    }
  }

  default List<String> listKeys(String directory) throws IOException {
    List<String> keys = new ArrayList<>();
    visitKeys(directory, keys::add);
    return keys;
  }

  default Optional<String> findFirstKey(String directory) throws IOException {
    List<String> keys = new ArrayList<>();
    visitKeys(directory, key -> !keys.add(key));
    return keys.stream().findFirst();
  }

  /** Throws unless the caller can write, read and list. {@code clientName} is a key's segment. */
  default void checkAccess(String clientName) throws IOException {
    String key = "probes/" + clientName;
    byte[] content = UUID.randomUUID().toString().getBytes(UTF_8);
    writeBytes(key, content);
    if (!Arrays.equals(readBytes(key), content) || !listKeys("probes").contains(key)) {
      throw new IOException(this + " does not return what was written to key=" + key);
    }
  }
}
