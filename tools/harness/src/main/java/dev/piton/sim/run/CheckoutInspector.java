package dev.piton.sim.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.piton.sim.history.ContentDigest;
import dev.piton.sim.history.ContentDigest.Mode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.security.MessageDigest;
import java.util.Set;

/**
 * Hashes the files that a benchmark's job wrote. Every system call is relative to an open
 * directory, since resolving a deep path costs more than reading a small file. It uses none of the
 * code that wrote the files. Not thread-safe.
 */
public final class CheckoutInspector {
  private static final String METADATA_DIRECTORY = ".piton";
  private static final Set<OpenOption> READ_OPTIONS = Set.of(StandardOpenOption.READ);

  private final ByteBuffer buffer = ByteBuffer.allocate(1 << 16);
  private final ContentDigest digest;

  private CheckoutInspector(ContentDigest digest) {
    this.digest = digest;
  }

  /** Adds the files under {@code directory}, each as {@code prefix} and its relative path. */
  public static void digestDirectory(Path directory, String prefix, ContentDigest digest)
      throws IOException {
    new CheckoutInspector(digest).visitRoot(directory, prefix);
  }

  private void visitRoot(Path root, String prefix) throws IOException {
    try (DirectoryStream<Path> children = Files.newDirectoryStream(root)) {
      if (!(children instanceof SecureDirectoryStream<Path> directory)) {
        throw new IOException("the file system of directory=" + root + " does not support openat");
      }
      visitDirectory(directory, prefix);
    }
  }

  private void visitDirectory(SecureDirectoryStream<Path> directory, String prefix)
      throws IOException {
    for (Path child : directory) {
      visitEntry(directory, child, prefix);
    }
  }

  private void visitEntry(SecureDirectoryStream<Path> directory, Path child, String prefix)
      throws IOException {
    Path name = child.getFileName();
    String path = prefix + name;
    PosixFileAttributes attributes =
        directory
            .getFileAttributeView(name, PosixFileAttributeView.class, NOFOLLOW_LINKS)
            .readAttributes();
    if (attributes.isDirectory()) {
      if (!path.equals(METADATA_DIRECTORY)) {
        try (SecureDirectoryStream<Path> subdirectory =
            directory.newDirectoryStream(name, NOFOLLOW_LINKS)) {
          visitDirectory(subdirectory, path + "/");
        }
      }
      return;
    }
    if (attributes.isSymbolicLink()) {
      byte[] target = Files.readSymbolicLink(child).toString().getBytes(UTF_8);
      digest.addFile(path, Mode.SYMLINK, ContentDigest.hashContent(target), target.length);
    } else {
      boolean isExecutable = attributes.permissions().contains(PosixFilePermission.OWNER_EXECUTE);
      digest.addFile(
          path,
          isExecutable ? Mode.EXECUTABLE : Mode.FILE,
          hashFile(directory, name, attributes.size()),
          attributes.size());
    }
  }

  private long hashFile(SecureDirectoryStream<Path> directory, Path name, long sizeBytes)
      throws IOException {
    MessageDigest blobDigest = ContentDigest.startBlobDigest(sizeBytes);
    try (SeekableByteChannel file = directory.newByteChannel(name, READ_OPTIONS)) {
      // The job has exited, so the size is final and no read has to find the end.
      for (long offset = 0; offset < sizeBytes && file.read(buffer.clear()) > 0; ) {
        offset += buffer.position();
        blobDigest.update(buffer.flip());
      }
    }
    return ContentDigest.truncateId(blobDigest.digest());
  }
}
