package dev.piton.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.io.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Refuses the bare directory below a mount point, whose objects would be hidden once the file
 * system returns. Thread-safe.
 */
public final class MountGuard {
  private final Path root;
  private final Path markerFile;
  private volatile boolean wasMounted;

  /** {@code markerFile} records that {@code root} has been a mount point. */
  public MountGuard(Path root, Path markerFile) {
    this.root = root;
    this.markerFile = markerFile;
  }

  void checkMount() throws IOException {
    Object device = Files.getAttribute(root, "unix:dev");
    boolean isMounted = !device.equals(Files.getAttribute(root.resolve(".."), "unix:dev"));
    if (isMounted && !wasMounted) {
      recordMount();
    } else if (!isMounted && hasMarker()) {
      throw new IOException(
          "directory=%s is no longer a mount point; mount it, or delete file=%s"
              .formatted(root, markerFile));
    }
  }

  private synchronized void recordMount() throws IOException {
    if (!hasMarker()) {
      FileOperations.syncPath(Files.writeString(markerFile, root.toString()));
      FileOperations.syncParent(markerFile);
    }
    wasMounted = true;
  }

  private boolean hasMarker() throws IOException {
    return Files.exists(markerFile)
        && Arrays.equals(Files.readAllBytes(markerFile), root.toString().getBytes(UTF_8));
  }
}
