package dev.piton.mount;

/**
 * Decides whether listings create the inodes of their files. An inode in a listing costs the kernel
 * and this process about a third of a LOOKUP on the same core, so it pays only while jobs open or
 * stat more than a third of what they list. Either choice shows the same files. Thread-safe.
 */
final class ListingPolicy {
  /** The cost of a LOOKUP, in listed inodes. */
  private static final int LOOKUP_COST = 3;

  private static final int MAX_LOSS = 64;

  /** Covers the lookups that follow the listing of a wide directory. */
  private static final int MAX_SAVING = 4096;

  /** A file with an inode causes no LOOKUP, so the jobs' share is unknown for this many files. */
  private static final int INODE_RUN_LENGTH = 8192;

  private final boolean isAdaptive;

  /** The inodes that listings have omitted, less the cost of the lookups since. */
  private int saving;

  private int remainingInodeCount;

  /** Unless {@code isAdaptive}, every file gets its inode. */
  ListingPolicy(boolean isAdaptive) {
    this.isAdaptive = isAdaptive;
  }

  /** Returns whether a reply with {@code fileCount} files creates their inodes. */
  synchronized boolean recordListing(int fileCount) {
    if (!isAdaptive || remainingInodeCount > 0) {
      remainingInodeCount = Math.max(0, remainingInodeCount - fileCount);
      return true;
    }
    saving = Math.min(MAX_SAVING, saving + fileCount);
    return false;
  }

  synchronized void recordFileLookup() {
    if (remainingInodeCount == 0) {
      saving -= LOOKUP_COST;
      if (saving < -MAX_LOSS) {
        saving = 0;
        remainingInodeCount = INODE_RUN_LENGTH;
      }
    }
  }
}
