package dev.piton.bucket;

import static java.util.Objects.requireNonNull;

import dev.piton.io.FileOperations;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A file for each key. It never creates {@code root}: where a mount is absent, the files would go
 * to the local disk.
 */
public record DirectoryBucket(Path root, @Nullable MountGuard guard) implements Bucket {
  private static final String PARTIAL_PREFIX = ".partial-";

  public DirectoryBucket(Path root) {
    this(root, null);
  }

  @Override
  public void writeBytes(String key, byte[] content) throws IOException {
    writeObject(key, new ByteArrayInputStream(content));
  }

  @Override
  public void writeFile(String key, Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      writeObject(key, input);
    }
  }

  private void writeObject(String key, InputStream content) throws IOException {
    Path file = resolveKey(key);
    Path directory = requireNonNull(file.getParent());
    Files.createDirectories(directory);
    Path partial = directory.resolve(PARTIAL_PREFIX + UUID.randomUUID());
    try {
      Files.copy(content, partial);
      FileOperations.syncPath(partial);
      Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(partial);
    }
    // Another writer may have created a directory, and died before it synced that.
    for (Path path = directory; path != null && path.startsWith(root); path = path.getParent()) {
      FileOperations.syncPath(path);
    }
  }

  @Override
  public void deleteObject(String key) throws IOException {
    Files.deleteIfExists(resolveKey(key));
  }

  @Override
  public InputStream openObject(String key) throws IOException {
    return Files.newInputStream(resolveKey(key));
  }

  @Override
  public byte[] readRange(String key, long offset, int length) throws IOException {
    try (FileChannel channel = FileChannel.open(resolveKey(key))) {
      return Channels.newInputStream(channel.position(offset)).readNBytes(length);
    }
  }

  @Override
  public OptionalLong findSize(String key) throws IOException {
    try {
      return OptionalLong.of(Files.size(resolveKey(key)));
    } catch (NoSuchFileException _) {
      return OptionalLong.empty();
    }
  }

  @Override
  public void visitKeys(String directory, Predicate<String> visitor) throws IOException {
    Path path = resolveKey(directory);
    if (Files.notExists(path)) {
      resolveKey(directory); // The root may have gone since the first check.
    } else {
      visitDirectory(path, visitor);
    }
  }

  private boolean visitDirectory(Path directory, Predicate<String> visitor) throws IOException {
    for (Path entry : FileOperations.listDirectory(directory).stream().sorted().toList()) {
      if (entry.getFileName().toString().startsWith(".")) {
        continue;
      }
      boolean isDirectory;
      try { // Files.isDirectory would hide the keys of a directory after an I/O error.
        isDirectory = Files.readAttributes(entry, BasicFileAttributes.class).isDirectory();
      } catch (NoSuchFileException _) {
        resolveKey(""); // The object was deleted, unless the root has gone.
        continue;
      }
      if (!(isDirectory
          ? visitDirectory(entry, visitor)
          : visitor.test(root.relativize(entry).toString()))) {
        return false;
      }
    }
    return true;
  }

  private Path resolveKey(String key) throws IOException {
    if (!Files.isDirectory(root)) {
      throw new IOException(this + " is not an existing directory");
    }
    if (guard != null) {
      guard.checkMount();
    }
    return root.resolve(key);
  }

  @Override
  public String toString() {
    return "bucket.url=file://" + root;
  }
}
