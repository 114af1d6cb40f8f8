package dev.piton.store.storage;

import dev.piton.io.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A marker while {@link MainTable#hasChangeRules} may be that of an earlier log, since release
 * 0.2.0 keeps the record when it restores a backup. It is a file, so that it survives the load of a
 * snapshot. Thread-safe.
 */
public final class UnconfirmedRules {
  private static final Logger LOG = LoggerFactory.getLogger(UnconfirmedRules.class);

  private final Path file;
  private volatile boolean isMarked;

  UnconfirmedRules(Path file) {
    this.file = file;
    this.isMarked = Files.exists(file);
  }

  public boolean isMarked() {
    return isMarked;
  }

  public void createMarker() throws IOException {
    Files.write(file, new byte[0]);
    FileOperations.syncParent(file);
    isMarked = true;
  }

  /**
   * Follows a committed entry under {@link ChangeRules}, or a peer without a marker. A marker that
   * returns is harmless.
   */
  public void deleteMarker() {
    if (isMarked) {
      isMarked = false;
      try {
        Files.deleteIfExists(file);
      } catch (IOException e) {
        LOG.warn("cannot delete file={}: {}", file, e.toString());
      }
    }
  }
}
