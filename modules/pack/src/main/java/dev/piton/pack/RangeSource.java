package dev.piton.pack;

import java.io.IOException;
import java.nio.file.Path;

/** The bytes of a pack or an index, on this disk or elsewhere. Its text form names it in errors. */
public interface RangeSource {
  long readSize() throws IOException;

  /** Returns exactly {@code length} bytes, or throws. */
  byte[] readRange(long offset, int length) throws IOException;

  static RangeSource ofFile(Path file) {
    return new PackFiles.LocalFile(file);
  }
}
