package dev.piton.query.blame;

import dev.piton.model.RepositoryPath;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds derived blame records, keyed by a path and the sequence of a changeset that wrote it. A
 * record may be lost or overwritten at any time, so writes need no sync. Thread-safe.
 */
public interface BlameStorage {
  byte @Nullable [] readRecord(RepositoryPath path, long sequence);

  void writeRecord(RepositoryPath path, long sequence, byte[] record);

  /**
   * Runs {@code work}, which makes many reads and writes, on the thread on which they cost least.
   */
  default <T> T runBatch(Supplier<T> work) {
    return work.get();
  }
}
