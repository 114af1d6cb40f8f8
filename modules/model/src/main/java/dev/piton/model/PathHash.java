package dev.piton.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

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
}
