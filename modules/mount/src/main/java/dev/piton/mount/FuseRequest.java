package dev.piton.mount;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One request of the kernel, as {@code linux/fuse.h} defines it.
 *
 * @param body a copy of what follows {@code fuse_in_header}
 */
record FuseRequest(int opcode, long unique, long nodeId, int threadId, ByteBuffer body) {
  static final int LOOKUP = 1;
  static final int FORGET = 2;
  static final int GETATTR = 3;
  static final int READLINK = 5;
  static final int READ = 15;
  static final int STATFS = 17;
  static final int INIT = 26;
  static final int BATCH_FORGET = 42;
  static final int READDIRPLUS = 44;

  private static final int HEADER_BYTES = 40;

  static FuseRequest decode(ByteBuffer message) {
    byte[] body = new byte[message.getInt(0) - HEADER_BYTES];
    message.get(HEADER_BYTES, body);
    return new FuseRequest(
        message.getInt(4),
        message.getLong(8),
        message.getLong(16),
        message.getInt(32),
        ByteBuffer.wrap(body).order(ByteOrder.nativeOrder()));
  }

  /** Returns the name of a {@link #LOOKUP}, or null if it is not UTF-8, which no tree can hold. */
  @Nullable String findName() {
    byte[] bytes = new byte[body.capacity() - 1];
    body.get(0, bytes);
    String name = new String(bytes, UTF_8);
    return Arrays.equals(name.getBytes(UTF_8), bytes) ? name : null;
  }

  /** Returns the offset in a {@code fuse_read_in}. */
  long getOffset() {
    return body.getLong(8);
  }

  /** Returns the size that a {@code fuse_read_in} allows its reply, and 0 for other requests. */
  int getMaxReadBytes() {
    return opcode == READ || opcode == READDIRPLUS ? body.getInt(16) : 0;
  }
}
