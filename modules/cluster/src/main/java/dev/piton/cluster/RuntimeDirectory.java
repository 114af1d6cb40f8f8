package dev.piton.cluster;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** The private temporary directory that all local clusters of one user share. */
final class RuntimeDirectory {
  private RuntimeDirectory() {}

  static Path createIfAbsent() throws IOException {
    Object userId = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
    Path directory = Path.of(System.getProperty("java.io.tmpdir"), "piton-clusters-" + userId);
    try {
      Files.createDirectory(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    } catch (FileAlreadyExistsException e) {
      if (!Files.isDirectory(directory, LinkOption.NOFOLLOW_LINKS)
          || !userId.equals(Files.getAttribute(directory, "unix:uid", LinkOption.NOFOLLOW_LINKS))) {
        throw new IOException(directory + " is not a directory of uid=" + userId, e);
      }
    }
    return directory;
  }
}
