package dev.piton.io;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Replaces small files so that a reader, or a restart after power loss, sees old or new bytes. */
public final class AtomicFiles {
  public static final Set<PosixFilePermission> PRIVATE =
      Set.copyOf(PosixFilePermissions.fromString("rw-------"));
  public static final Set<PosixFilePermission> PUBLIC =
      Set.copyOf(PosixFilePermissions.fromString("rw-r--r--"));

  private AtomicFiles() {}

  public static void writeText(Path file, String text, Set<PosixFilePermission> permissions)
      throws IOException {
    writeBytes(file, text.getBytes(StandardCharsets.UTF_8), permissions);
  }

  public static void writeBytes(Path file, byte[] bytes, Set<PosixFilePermission> permissions)
      throws IOException {
    Path directory = requireNonNull(file.toAbsolutePath().getParent());
    // A temporary file starts with mode 0600, so a secret is never readable by others.
    Path temporaryFile = Files.createTempFile(directory, "." + file.getFileName(), ".tmp");
    try {
      Files.write(temporaryFile, bytes);
      Files.setPosixFilePermissions(temporaryFile, permissions);
      FileOperations.syncPath(temporaryFile);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      FileOperations.syncPath(directory);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }
}
