package dev.piton.consensus.storage;

import dev.piton.consensus.CorruptLogException;
import dev.piton.consensus.SnapshotVerifier;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** The name, size and CRC-32C of one file of a snapshot. */
record SnapshotFile(String name, long sizeBytes, int checksum) {
  SnapshotFile {
    if (name.isEmpty() || name.contains("/") || name.equals(".") || name.equals("..")) {
      throw new IllegalArgumentException("snapshot file name=" + name + " is not a file name");
    }
  }

  /** Reads all of {@code file}. */
  static SnapshotFile describeFile(Path file) throws IOException {
    var checksum = new CRC32C();
    long sizeBytes = 0;
    byte[] buffer = new byte[256 << 10];
    try (InputStream input = Files.newInputStream(file)) {
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        checksum.update(buffer, 0, count);
        sizeBytes += count;
      }
    } catch (IOException e) {
      throw CorruptLogException.classifyReadFailure(file, e);
    }
    return new SnapshotFile(file.getFileName().toString(), sizeBytes, (int) checksum.getValue());
  }

  /**
   * Throws {@link CorruptLogException} unless {@code file} exists and has the expected, intact
   * content.
   */
  void verifyContent(Path file, SnapshotVerifier verifier) throws IOException {
    if (!Files.isRegularFile(file)
        || Files.size(file) != sizeBytes
        || describeFile(file).checksum != checksum) {
      throw new CorruptLogException("snapshot file=" + file + " fails its checksum");
    }
    verifier.verifySnapshotFile(name, file);
  }

  boolean matchesContent(Path file, SnapshotVerifier verifier) throws IOException {
    try {
      verifyContent(file, verifier);
      return true;
    } catch (CorruptLogException e) {
      return false;
    }
  }
}
