package dev.piton.workspace.files;

import java.io.InputStream;
import java.util.Arrays;

/** An open regular file of a {@link Directory}, which describes its failures. Not thread-safe. */
public abstract sealed class OpenFile extends InputStream permits NativeFile, RemoteFile {
  OpenFile() {}

  /** Appends to what this instance has written. */
  public abstract void writeBytes(byte[] bytes);

  @Override
  public final int read() {
    byte[] bytes = new byte[1];
    return read(bytes, 0, 1) < 0 ? -1 : bytes[0] & 0xff;
  }

  @Override
  public abstract int read(byte[] bytes, int offset, int length);

  /** Returns the next {@code length} bytes, or fewer at the end of the file. */
  public final byte[] readUpTo(int length) {
    byte[] bytes = new byte[length];
    int done = 0;
    while (done < length) {
      int byteCount = read(bytes, done, length - done);
      if (byteCount < 0) {
        return Arrays.copyOf(bytes, done);
      }
      done += byteCount;
    }
    return bytes;
  }

  /** Local files only, as {@link Directory#sync}. */
  public void sync() {
    throw new UnsupportedOperationException("a job's file cannot be synced");
  }

  /** Reports a failure, because network file systems defer write errors until here. */
  @Override
  public abstract void close();

  /**
   * Starts to write the dirty pages of a local file, so that the next write through a memory
   * mapping sets the file's times again.
   */
  public void startWriteback() {}
}
