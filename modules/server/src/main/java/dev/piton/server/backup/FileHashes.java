package dev.piton.server.backup;

import dev.piton.io.BlockingCalls;
import dev.piton.store.storage.FileIdentity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The SHA-256 values of the last checkpoint, whose files the next mostly links. Not thread-safe.
 */
final class FileHashes {
  private Map<FileIdentity, String> hashes = Map.of();

  /** Describes a file of the current checkpoint. */
  @FunctionalInterface
  interface FileVisitor {
    void visitFile(Path path, BackupFile file) throws IOException;
  }

  /** Reads only those of {@code paths} that are new, or whose SHA-256 {@code isKnown} rejects. */
  void visitFiles(List<Path> paths, Predicate<String> isKnown, FileVisitor visitor)
      throws IOException {
    Map<FileIdentity, String> newHashes = new HashMap<>();
    for (Path path : paths) {
      FileIdentity identity = FileIdentity.readIdentity(path);
      String sha256 = hashes.get(identity);
      if (sha256 == null || !isKnown.test(sha256)) {
        sha256 = BlockingCalls.runCall(() -> BackupFile.hashFile(path));
      }
      newHashes.put(identity, sha256);
      visitor.visitFile(path, new BackupFile(identity.name(), identity.sizeBytes(), sha256));
    }
    hashes = newHashes;
  }
}
