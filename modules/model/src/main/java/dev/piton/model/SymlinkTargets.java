package dev.piton.model;

import java.util.stream.IntStream;

/**
 * The targets that {@code symlink(2)} accepts. Stored and imported history may hold others; a
 * checkout or an archive substitutes a regular file whose content is the target.
 */
public final class SymlinkTargets {
  private static final int MAX_TARGET_BYTES = 4095;

  private SymlinkTargets() {}

  public static boolean isValidSize(long sizeBytes) {
    return sizeBytes >= 1 && sizeBytes <= MAX_TARGET_BYTES;
  }

  public static boolean isValidTarget(byte[] target) {
    return isValidSize(target.length)
        && IntStream.range(0, target.length).noneMatch(index -> target[index] == 0);
  }

  /** Throws INVALID_REQUEST unless a target may have {@code sizeBytes}. */
  public static void checkSize(RepositoryPath path, long sizeBytes) {
    if (!isValidSize(sizeBytes)) {
      throw createError(
          path, "has size_bytes=" + sizeBytes + ", not between 1 and " + MAX_TARGET_BYTES);
    }
  }

  /** Throws INVALID_REQUEST unless a symlink can be created with {@code target}. */
  public static void checkTarget(RepositoryPath path, byte[] target) {
    checkSize(path, target.length);
    if (!isValidTarget(target)) {
      throw createError(path, "contains NUL");
    }
  }

  private static PitonException createError(RepositoryPath path, String problem) {
    return PitonException.invalidRequest(
        "the target of the symlink at path="
            + PitonException.quoteValue(path.toString())
            + " "
            + problem);
  }
}
