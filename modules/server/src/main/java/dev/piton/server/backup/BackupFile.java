package dev.piton.server.backup;

import dev.piton.io.FileOperations;
import dev.piton.model.Digest;
import dev.piton.model.PitonException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** One file of a checkpoint. Its name is used in paths, so it is validated here. */
public record BackupFile(String name, long sizeBytes, String sha256) {
  static final Pattern SHA256 = Pattern.compile("[0-9a-f]{64}");
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");
  private static final int BUFFER_BYTES = 256 << 10;

  public BackupFile {
    if (!NAME.matcher(name).matches() || sizeBytes < 0 || !SHA256.matcher(sha256).matches()) {
      throw new IllegalArgumentException(
          "name=%s size_bytes=%d sha256=%s does not describe a checkpoint file"
              .formatted(
                  PitonException.quoteValue(name), sizeBytes, PitonException.quoteValue(sha256)));
    }
  }

  static String hashFile(Path file) throws IOException {
    try (InputStream input = openFile(file)) {
      return copyAndHash(input, Files.size(file), OutputStream.nullOutputStream());
    }
  }

  /** Reads through a channel, which an interrupt of the thread closes. */
  static InputStream openFile(Path file) throws IOException {
    return Channels.newInputStream(FileChannel.open(file));
  }

  /** Writes and syncs this file's content from {@code input}; throws unless it has the SHA-256. */
  void writeVerified(InputStream input, Path target) throws IOException {
    String actualSha256;
    try (OutputStream output = Files.newOutputStream(target)) {
      actualSha256 = copyAndHash(input, sizeBytes, output);
    }
    if (!actualSha256.equals(sha256)) {
      throw new IOException(
          "file=%s has sha256=%s, expected %s".formatted(name, actualSha256, sha256));
    }
    FileOperations.syncPath(target);
  }

  private static String copyAndHash(InputStream input, long sizeBytes, OutputStream output)
      throws IOException {
    MessageDigest hasher = Digest.createHasher();
    byte[] buffer = new byte[BUFFER_BYTES];
    for (long remainingBytes = sizeBytes; remainingBytes > 0; ) {
      int byteCount = input.read(buffer, 0, (int) Math.min(buffer.length, remainingBytes));
      if (byteCount < 0) {
        throw new EOFException(
            "the content ends " + remainingBytes + " bytes before size_bytes=" + sizeBytes);
      }
      hasher.update(buffer, 0, byteCount);
      output.write(buffer, 0, byteCount);
      remainingBytes -= byteCount;
    }
    return HexFormat.of().formatHex(hasher.digest());
  }
}
