package dev.piton.server;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the ids of revoked token keys across a node's restarts. Not thread-safe. */
final class RevocationRecord {
  private static final Logger LOG = LoggerFactory.getLogger(RevocationRecord.class);

  private final Path file;
  private List<String> keyIds = List.of();
  private boolean hasFailed;

  RevocationRecord(Path dataDirectory) {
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

  /** Writes only a change. After a failure, the next call tries again. */
  void saveKeyIds(List<String> currentIds) {
    if (currentIds.equals(keyIds)) {
      return;
    }
    try {
      RecordFile.writeText(file, String.join("\n", currentIds));
      keyIds = currentIds;
    } catch (IOException e) {
      if (!hasFailed) {
        LOG.warn("cannot record the revoked keys in file={}: {}", file, e.toString());
      }
      hasFailed = true;
    }
  }
}
