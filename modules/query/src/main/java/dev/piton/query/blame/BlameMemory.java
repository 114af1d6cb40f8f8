package dev.piton.query.blame;

import dev.piton.model.MemoryLimitException;
import dev.piton.query.text.TextDiff;

/** The memory of a derivation, which follows its lines and runs rather than its bytes. */
final class BlameMemory {
  /** For all derivations of a node together. */
  static final long BUDGET_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private static final int STORED_RUN_BYTES = Integer.BYTES + Long.BYTES;

  /** A run in the predecessor, the delta, a growing builder, its result and the encoded record. */
  private static final int DERIVED_RUN_BYTES = 72;

  static final long MAX_RUN_COUNT = BUDGET_BYTES / DERIVED_RUN_BYTES;

  private BlameMemory() {}

  /** Returns a bound for a step whose contents have not been read: each byte could be a run. */
  static long estimateStepBytes(long contentBytes) {
    return DERIVED_RUN_BYTES * contentBytes;
  }

  /**
   * Throws TOO_LARGE if a diff of the contents, beside {@code runCount} runs, exceeds the budget.
   */
  static void checkDiff(byte[] oldContent, byte[] newContent, long runCount) {
    long contentBytes = (long) oldContent.length + newContent.length;
    if (estimateStepBytes(contentBytes) > BUDGET_BYTES) {
      MemoryLimitException.checkLimit(
          "blame memory size_bytes",
          2 * contentBytes
              + TextDiff.estimateHeapBytes(oldContent, newContent)
              + STORED_RUN_BYTES * runCount,
          BUDGET_BYTES);
    }
  }

  static void checkRunCount(long runCount) {
    MemoryLimitException.checkLimit("blame range count", runCount, MAX_RUN_COUNT);
  }
}
