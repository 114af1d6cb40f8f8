package dev.piton.server;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the ids of revoked token keys across a node's restarts. Not thread-safe. */
final class RevocationRecord {
  private static final Logger LOG = LoggerFactory.getLogger(RevocationRecord.class);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(1);

  private final Path file;
  private final FileWriter fileWriter;
  private volatile List<String> keyIds = List.of();
  private @Nullable Thread writer;
  private boolean hasFailed;

  /** The write of the file, which a test replaces. */
  interface FileWriter {
    void writeText(Path file, String text) throws IOException;
  }

  RevocationRecord(Path dataDirectory, FileWriter fileWriter) {
    this.fileWriter = fileWriter;
    file = dataDirectory.resolve("revoked-keys");
    try {
      keyIds = RecordFile.readText(file).lines().toList();
    } catch (IOException e) {
      LOG.warn("cannot read file={}: {}", file, e.toString());
    }
  }

  List<String> getKeyIds() {
    return keyIds;
  }

  /**
   * Writes a change on another thread, since the disk may hang, and waits for that only briefly.
   * After a failure, the next call tries again.
   */
  void saveKeyIds(List<String> currentIds) throws InterruptedException {
    if (!currentIds.equals(keyIds) && (writer == null || !writer.isAlive())) {
      writer =
          Thread.ofPlatform()
              .name("revocation-writer")
              .daemon()
              .start(() -> writeKeyIds(currentIds));
      writer.join(WRITE_TIMEOUT);
    }
  }

  private void writeKeyIds(List<String> currentIds) {
    try {
      fileWriter.writeText(file, String.join("\n", currentIds));
      keyIds = currentIds;
    } catch (IOException e) {
      if (!hasFailed) {
        LOG.warn("cannot record the revoked keys in file={}: {}", file, e.toString());
      }
      hasFailed = true;
    }
  }
}
