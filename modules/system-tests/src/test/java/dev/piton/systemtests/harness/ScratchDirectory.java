package dev.piton.systemtests.harness;

import dev.piton.io.FileOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A temporary directory, short enough for Unix sockets. Closing kills the processes whose command
 * line has a path in it, such as nodes and daemons, and deletes it. Thread-safe.
 */
public final class ScratchDirectory implements AutoCloseable {
  private static final Set<ScratchDirectory> OPEN_DIRECTORIES = ConcurrentHashMap.newKeySet();
  private static @Nullable ScratchDirectory shared;

  private final Path path;

  private ScratchDirectory(Path path) {
    this.path = path;
  }

  public static ScratchDirectory create() {
    try {
      return adoptDirectory(Files.createTempDirectory("piton-"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Takes ownership of a temporary directory that a command has created. */
  public static ScratchDirectory adoptDirectory(Path path) {
    ScratchDirectory directory = new ScratchDirectory(path);
    OPEN_DIRECTORIES.add(directory);
    return directory;
  }

  /** Returns the directory of the commands of the running test class. */
  static synchronized ScratchDirectory getShared() {
    if (shared == null || !OPEN_DIRECTORIES.contains(shared)) {
      shared = create();
    }
    return shared;
  }

  static List<ScratchDirectory> listOpenDirectories() {
    return List.copyOf(OPEN_DIRECTORIES);
  }

  public Path getPath() {
    return path;
  }

  /** Retries, because a process may write or delete files until it has exited. */
  @Override
  public void close() {
    if (!OPEN_DIRECTORIES.remove(this)) {
      return;
    }
    FailureReport.retainLogs(ClusterLogs.readAll(path));
    Polling.waitUntil(
        "the deletion of " + path,
        Duration.ofSeconds(30),
        () -> {
          List<ProcessHandle> processes = Processes.findByCommandLine(path + "/");
          processes.forEach(ProcessHandle::destroyForcibly);
          processes.forEach(Processes::waitForExit);
          FileOperations.deleteRecursively(path);
          return true;
        });
  }
}
