package dev.piton.query.text;

import dev.piton.api.RequestContext;
import dev.piton.model.Limits;

/** Reserves the memory of a diff, a merge or a search for renames, before it reads any content. */
public final class ComparisonMemory {
  private ComparisonMemory() {}

  /** {@code contentBytes} is the total size of the versions that are held at once. */
  public static RequestContext.Reservation reserveForContent(long contentBytes) {
    return RequestContext.getCurrent().reserveComparisonMemory(contentBytes);
  }

  /** Throws TOO_LARGE if the node cannot hold the tables of a diff of the contents. */
  static void checkDiff(byte[] oldContent, byte[] newContent) {
    long contentBytes = (long) oldContent.length + newContent.length;
    if (contentBytes > Limits.MAX_OBJECT_BYTES) {
      RequestContext.getCurrent()
          .checkFitsAlone(TextDiff.estimateHeapBytes(oldContent, newContent));
    }
  }
}
