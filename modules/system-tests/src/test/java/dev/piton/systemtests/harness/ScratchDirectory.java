package dev.piton.systemtests.harness;

import dev.piton.io.FileOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** A temporary directory, short enough for Unix sockets, that closing deletes. */
public final class ScratchDirectory implements AutoCloseable {
  private final Path path;

  private ScratchDirectory(Path path) {
    this.path = path;
  }

  public static ScratchDirectory create() {
    try {
      return new ScratchDirectory(Files.createTempDirectory("piton-"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Path getPath() {
    return path;
  }

  /** Retries, because an exiting daemon deletes its own files concurrently. */
  @Override
  public void close() {
    Polling.waitUntil(
        "the deletion of " + path,
        Duration.ofSeconds(30),
        () -> {
          FileOperations.deleteRecursively(path);
          return true;
        });
  }
}
