package dev.piton.store.storage;

import dev.piton.consensus.SystemError;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Classifies the exceptions of RocksDB. */
final class RocksFailures {
  /** The contexts in which RocksDB's POSIX layer reports a failure to open or read a file. */
  private static final Pattern READ_FAILURE =
      Pattern.compile(
          "(?i)while (pread|reading|stat a file|open a file for random read|opening a file for sequentially reading)");

  private RocksFailures() {}

  static boolean hasCode(RocksDBException error, Status.Code code) {
    return error.getStatus() != null && error.getStatus().getCode() == code;
  }

  static boolean isDamage(RocksDBException failure) {
    return hasCode(failure, Status.Code.Corruption)
        || (isReadFailure(failure) && SystemError.EIO.isCauseOf(failure));
  }

  /**
   * A compaction's failed read is reported by the next write, so only the message identifies one.
   */
  static boolean isReadFailure(RocksDBException failure) {
    return hasCode(failure, Status.Code.IOError)
        && READ_FAILURE.matcher(String.valueOf(failure.getMessage())).find();
  }

  /** Returns whether descriptors or memory were exhausted. */
  static boolean isTransient(RocksDBException failure) {
    return Stream.of(SystemError.EMFILE, SystemError.ENFILE, SystemError.ENOMEM)
        .anyMatch(error -> error.isCauseOf(failure));
  }
}
