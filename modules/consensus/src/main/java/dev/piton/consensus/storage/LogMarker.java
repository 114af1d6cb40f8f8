package dev.piton.consensus.storage;

import static java.util.Objects.requireNonNull;

import dev.piton.io.AtomicFiles;
import dev.piton.io.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file outside the data directory that says that this replica has had a log. It distinguishes a
 * lost disk from a first start. Thread-safe.
 */
public final class LogMarker {
  private static final Logger LOG = LoggerFactory.getLogger(LogMarker.class);

  private final @Nullable Path file;
  private final boolean existedAtStart;
  private final AtomicBoolean isWriteAttempted;

  LogMarker(@Nullable Path file) {
    this.file = file;
    existedAtStart = file != null && Files.exists(file);
    isWriteAttempted = new AtomicBoolean(existedAtStart);
  }

  public static void writeFile(Path file) throws IOException {
    FileOperations.createDirectory(requireNonNull(file.getParent()));
    AtomicFiles.writeText(file, "", AtomicFiles.PUBLIC);
  }

  public boolean existedAtStart() {
    return existedAtStart;
  }

  /**
   * Call it after an entry is synced, so that an interrupted first start can be repeated, and
   * before the entry is acknowledged. A read-only directory must not stop the replica.
   */
  public void writeOnce() {
    if (file == null || isWriteAttempted.getAndSet(true)) {
      return;
    }
    try {
      writeFile(file);
    } catch (IOException e) {
      LOG.warn(
          "cannot write file={}, so this store would take the loss of its data directory for a first start: {}",
          file,
          e.toString());
    }
  }
}
