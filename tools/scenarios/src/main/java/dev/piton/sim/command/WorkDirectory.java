package dev.piton.sim.command;

import dev.piton.cli.framework.Invocation;
import dev.piton.io.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A new directory for a run's temporary files. Closing deletes it, unless it is kept. */
record WorkDirectory(Path path, boolean isKept) implements AutoCloseable {
  /** Creates it under {@code parent}, or under TMPDIR if that is null. */
  static WorkDirectory create(Invocation invocation, @Nullable Path parent, boolean isKept)
      throws IOException {
    Path directory =
        parent != null ? parent : Path.of(invocation.getVariable("TMPDIR").orElse("/tmp"));
    return new WorkDirectory(
        Files.createTempDirectory(Files.createDirectories(directory), "piton-sim"), isKept);
  }

  @Override
  public void close() throws IOException {
    if (!isKept) {
      FileOperations.deleteRecursively(path);
    }
  }
}
