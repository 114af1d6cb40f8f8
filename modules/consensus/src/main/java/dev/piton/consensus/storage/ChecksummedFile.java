package dev.piton.consensus.storage;

import dev.piton.consensus.CorruptLogException;
import dev.piton.io.FileOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;

/** A small file whose content is followed by its CRC-32C. */
public final class ChecksummedFile {
  private ChecksummedFile() {}

  /** Replaces {@code file} atomically and durably. */
  public static void write(Path file, byte[] content) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.write(temporaryFile, appendChecksum(content));
    FileOperations.syncPath(temporaryFile);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    FileOperations.syncParent(file);
  }

  /** Returns the content, or throws {@link CorruptLogException} if it is missing or damaged. */
  public static byte[] read(Path file) throws IOException {
    try {
      return verifyChecksum(Files.readAllBytes(file), file);
    } catch (NoSuchFileException e) {
      throw new CorruptLogException("file=" + file + " is missing", e);
    } catch (IOException e) {
      throw CorruptLogException.classifyReadFailure(file, e);
    }
  }

  private static byte[] verifyChecksum(byte[] bytes, Path file) throws CorruptLogException {
    int sizeBytes = bytes.length - Integer.BYTES;
    if (sizeBytes < 1
        || ByteBuffer.wrap(bytes).getInt(sizeBytes)
            != RecordCodec.computeChecksum(ByteBuffer.wrap(bytes), 0, sizeBytes)) {
      throw new CorruptLogException("file=" + file + " fails its checksum");
    }
    return Arrays.copyOf(bytes, sizeBytes);
  }

  static byte[] appendChecksum(byte[] content) {
    return ByteBuffer.allocate(content.length + Integer.BYTES)
        .put(content)
        .putInt(RecordCodec.computeChecksum(ByteBuffer.wrap(content), 0, content.length))
        .array();
  }
}
