package dev.piton.store.archive;

import dev.piton.bucket.UnreadableObjectException;
import dev.piton.io.BlockingCalls;
import dev.piton.model.CorruptDataException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;

/** Decides when an object of the bucket is damaged. */
final class VerifiedReads {
  private VerifiedReads() {}

  /**
   * Throws {@link CorruptDataException} if {@code key} is missing or unreadable, or if {@code read}
   * rejects its bytes twice. Any other {@link IOException} is an outage.
   */
  static <T> T readObject(String key, BlockingCalls.Call<T, IOException> read) throws IOException {
    try {
      try {
        return read.run();
      } catch (CorruptDataException _) {
        return read.run(); // A proxy may have replaced one response.
      }
    } catch (NoSuchFileException e) {
      throw new CorruptDataException("the bucket lacks key=" + key, e);
    } catch (UnreadableObjectException e) {
      throw new CorruptDataException(String.valueOf(e.getMessage()), e);
    }
  }
}
