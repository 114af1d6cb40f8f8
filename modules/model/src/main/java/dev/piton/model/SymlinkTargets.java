package dev.piton.model;

/** The targets that {@code symlink(2)} accepts. Stored and imported history may hold others. */
public final class SymlinkTargets {
  private static final int MAX_TARGET_BYTES = 4095;

  private SymlinkTargets() {}

  /** Throws INVALID_REQUEST unless a target may have {@code sizeBytes}. */
  public static void checkSize(RepositoryPath path, long sizeBytes) {
    if (sizeBytes < 1 || sizeBytes > MAX_TARGET_BYTES) {
      throw createError(
          path, "has size_bytes=" + sizeBytes + ", not between 1 and " + MAX_TARGET_BYTES);
    }
  }

  /** Throws INVALID_REQUEST unless a symlink can be created with {@code target}. */
  public static void checkTarget(RepositoryPath path, byte[] target) {
    checkSize(path, target.length);
    checkNoNul(path, target);
  }

  /** Throws INVALID_REQUEST unless {@code target} can be written as a C string. */
  public static void checkNoNul(RepositoryPath path, byte[] target) {
    for (byte value : target) {
      if (value == 0) {
        throw createError(path, "contains NUL");
      }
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
