package dev.piton.query.text;

import dev.piton.api.RequestContext;

/** Reserves the memory of a diff, a merge or a search for renames, before it reads any content. */
public final class ComparisonMemory {
  /** The content, its copies, and the tables of a diff of short lines. */
  private static final int HEAP_BYTES_PER_CONTENT_BYTE = 16;

  private ComparisonMemory() {}

  /** {@code contentBytes} is the total size of the versions that are held at once. */
  public static RequestContext.Reservation reserveForContent(long contentBytes) {
    return RequestContext.getCurrent()
        .reserveComparisonMemory(HEAP_BYTES_PER_CONTENT_BYTE * contentBytes);
  }
}
