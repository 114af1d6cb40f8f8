package dev.piton.store.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;

/**
 * Recognizes a file that several checkpoints link, without reading it. The key alone would not,
 * since a file system reuses the inode of a deleted file.
 */
public record FileIdentity(String name, Object fileKey, long sizeBytes, FileTime modificationTime) {
  public static FileIdentity readIdentity(Path file) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
    return new FileIdentity(
        file.getFileName().toString(),
        attributes.fileKey(),
        attributes.size(),
        attributes.lastModifiedTime());
  }
}
