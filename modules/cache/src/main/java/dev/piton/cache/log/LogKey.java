package dev.piton.cache.log;

import dev.piton.model.Digest;
import dev.piton.model.ObjectId;
import dev.piton.model.TreeId;

/**
 * Names a range of the log, whose first frame has {@code tag} and {@code digest}.
 *
 * @param isExtent the range is a tree and all its content in walk order, and not one frame
 */
public record LogKey(int tag, Digest digest, boolean isExtent) {
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  public static LogKey ofObject(ObjectId id) {
    return new LogKey(id.kind().getCode(), id.digest(), false);
  }

  public static LogKey ofExtent(TreeId id) {
    return new LogKey(id.kind().getCode(), id.digest(), true);
  }

  /** Never 0. A collision costs a miss, since a read compares the first frame's header. */
  long computeHash() {
    return (digest.word0() + (2L * tag + (isExtent ? 1 : 0)) * GOLDEN_RATIO) | 1;
  }
}
