package dev.piton.query.blame;

import dev.piton.api.Blame;
import dev.piton.model.HeapSizes;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The most recently used blames of drafts. It keeps the newest whatever its size, so that a
 * derivation that ran out of time resumes. Thread-safe.
 */
final class DraftBlames {
  private static final int ENTRY_BYTES = 512;

  private final SequencedMap<FileHistory.Write, Blame> blames =
      new LinkedHashMap<>(16, 0.75f, true);
  private final long capacityBytes;
  private long sizeBytes;

  DraftBlames(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  synchronized @Nullable Blame findBlame(FileHistory.Write write) {
    return blames.get(write);
  }

  synchronized void addBlame(FileHistory.Write write, Blame blame) {
    if (blames.putIfAbsent(write, blame) == null) {
      sizeBytes += estimateHeapBytes(write, blame);
    }
    while (sizeBytes > capacityBytes && blames.size() > 1) {
      Map.Entry<FileHistory.Write, Blame> oldest = blames.pollFirstEntry();
      sizeBytes -= estimateHeapBytes(oldest.getKey(), oldest.getValue());
    }
  }

  synchronized void removeBlame(FileHistory.Write write) {
    Blame blame = blames.remove(write);
    if (blame != null) {
      sizeBytes -= estimateHeapBytes(write, blame);
    }
  }

  private static long estimateHeapBytes(FileHistory.Write write, Blame blame) {
    return ENTRY_BYTES
        + HeapSizes.estimatePathBytes(write.path())
        + blame.ranges().estimateHeapBytes();
  }
}
