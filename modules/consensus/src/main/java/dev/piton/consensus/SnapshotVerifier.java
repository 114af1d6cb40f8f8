package dev.piton.consensus;

import java.io.IOException;
import java.nio.file.Path;

/**
 * Checks a snapshot against the checksums that the state machine wrote with its data. The log's own
 * checksums date from the save, so they also match damage that preceded it. Thread-safe.
 */
public interface SnapshotVerifier {
  /**
   * @param name the name that {@code file} has in its snapshot
   * @throws CorruptLogException if {@code file} is damaged
   */
  default void verifySnapshotFile(String name, Path file) throws IOException {}

  /**
   * Checks that the files in {@code directory} form a state through {@code lastDataIndex}, without
   * modifying them.
   *
   * @throws CorruptLogException if they do not
   */
  default void verifySnapshot(Path directory, long lastDataIndex) throws IOException {}

  /** Returns whether a load needs space for the file {@code name}, instead of linking it. */
  default boolean isCopiedByLoad(String name) {
    return false;
  }

  /**
   * Runs before the downloaded and verified snapshot in {@code directory} replaces the state and
   * {@code log}.
   *
   * @throws IOException to refuse the snapshot
   */
  default void prepareReplacement(Path directory, long lastDataIndex, LogReader log)
      throws IOException {}
}
