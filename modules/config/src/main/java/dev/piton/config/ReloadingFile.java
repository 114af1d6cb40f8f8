package dev.piton.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A value parsed from a file, and parsed again on use once the file has changed. If the new content
 * is unusable, as in the middle of a copy, the last good value stays. Thread-safe.
 */
public final class ReloadingFile<T> {
  private static final Logger LOG = LoggerFactory.getLogger(ReloadingFile.class);
  private static final long CHECK_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final Path file;
  private final Function<Path, T> parser;
  private Map<String, Object> fileVersion;
  private @Nullable Map<String, Object> rejectedVersion;
  private volatile T value;
  private volatile long nextCheckNanos;

  /** {@code parser} reports an unusable file with a {@link ConfigException}. */
  public ReloadingFile(Path file, Function<Path, T> parser) {
    this.file = file;
    this.parser = parser;
    // The version is read before the content, so a concurrent change causes another load.
    this.fileVersion = readVersion(file);
    this.value = parser.apply(file);
    this.nextCheckNanos = System.nanoTime() + CHECK_INTERVAL_NANOS;
  }

  /** Returns a value that is at most one second behind the file. */
  public T getValue() {
    return System.nanoTime() - nextCheckNanos < 0 ? value : reloadIfChanged();
  }

  public synchronized T reloadIfChanged() {
    nextCheckNanos = System.nanoTime() + CHECK_INTERVAL_NANOS;
    Map<String, Object> currentVersion = readVersion(file);
    if (!currentVersion.equals(fileVersion)) {
      try {
        value = parser.apply(file);
        fileVersion = currentVersion;
        LOG.info("Reloaded file={}", file);
      } catch (ConfigException e) {
        // The cause may be transient, so the next check reads the file again.
        if (!currentVersion.equals(rejectedVersion)) {
          LOG.warn("Keeping the previous content of {}", e.getMessage());
        }
        rejectedVersion = currentVersion;
      }
    }
    return value;
  }

  /** Returns an empty map for an unreadable file. */
  private static Map<String, Object> readVersion(Path file) {
    try {
      // The change time also covers a chown or chmod that makes a copied file readable.
      return Files.readAttributes(file, "unix:fileKey,ctime,size");
    } catch (IOException e) {
      return Map.of();
    }
  }
}
