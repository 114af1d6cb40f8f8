package dev.piton.consensus;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The Raft log, its metadata or a snapshot is damaged. With other voters, it is safe to discard the
 * data directory and start again: the recovery gate treats that as an empty disk.
 */
public final class CorruptLogException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptLogException(String message) {
    super(message);
  }

  public CorruptLogException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }

  /** Returns damage if a read of {@code file} failed with EIO, and otherwise {@code failure}. */
  public static IOException classifyReadFailure(Path file, IOException failure) {
    return SystemError.EIO.isCauseOf(failure)
        ? new CorruptLogException("cannot read file=" + file + ": " + failure.getMessage(), failure)
        : failure;
  }
}
