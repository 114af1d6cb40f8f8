package dev.piton.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Half of a SHA-256 value over the components of a path, which a mount keeps for each inode. */
public record PathHash(long high, long low) {
  public static final PathHash ROOT = new PathHash(0, 0);

  public static PathHash of(RepositoryPath path) {
    return path.isRoot() ? ROOT : of(path.getParent()).resolveChild(path.getName());
  }

  public PathHash resolveChild(String name) {
    byte[] bytes = name.getBytes(UTF_8);
    Digest digest =
        Digest.compute(
            ByteBuffer.allocate(2 * Long.BYTES + bytes.length)
                .putLong(high)
                .putLong(low)
                .put(bytes)
                .array());
    return new PathHash(digest.word0(), digest.word1());
  }

  /** Written out for the reason that {@link Digest#equals} gives. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PathHash hash && high == hash.high && low == hash.low;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(low);
  }
}
