package dev.piton.model;

/** The stated input limits. Input past one is rejected with TOO_LARGE. */
public final class Limits {
  public static final int MAX_NAME_BYTES = 255;
  public static final int MAX_PATH_BYTES = 4096;
  public static final long MAX_BLOB_BYTES = 4L << 30;
  public static final int MAX_REQUEST_BYTES = 64 << 20;
  public static final int MAX_MESSAGE_BYTES = 1 << 20;
  public static final int MAX_AUTHOR_BYTES = 4096;
  public static final int MAX_IDEMPOTENCY_KEY_BYTES = 1024;
  public static final int MAX_CHANGE_FILE_COUNT = 500_000;

  /** The directories above the paths of one change or stack. Each costs about as much as a file. */
  public static final int MAX_CHANGE_DIRECTORY_COUNT = 200_000;

  /** So many changeset headers of the largest size fit in one log entry. */
  public static final int MAX_STACK_DRAFT_COUNT = 500;

  /** The changesets of a branch that are not on main. A log or a merge reads all their headers. */
  public static final int MAX_BRANCH_LENGTH = 5000;

  /** Tags and branches together. Each cache holds them in memory. */
  public static final int MAX_REF_COUNT = 20_000;

  public static final int MAX_FETCH_PATH_COUNT = MAX_CHANGE_FILE_COUNT;

  /** The files that globs may add to a checkout or an archive. */
  public static final int MAX_GLOB_FILE_COUNT = 400_000;

  public static final int MAX_BLAME_BYTES = 16 << 20;

  /** The uncompressed size of any single object, and therefore the chunk size of large blobs. */
  public static final int MAX_OBJECT_BYTES = 1 << 20;

  private Limits() {}

  /** Throws TOO_LARGE if {@code value} exceeds {@code limit}. */
  public static void checkLimit(String parameter, long value, long limit) {
    if (value > limit) {
      throw new PitonException(
          ErrorCode.TOO_LARGE, parameter + "=" + value + " exceeds the limit " + limit);
    }
  }
}
