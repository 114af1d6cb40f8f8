package dev.piton.store.storage;

import dev.piton.model.ObjectId;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A set of objects in bounded memory, with false positives and no false negative. It lists 8 bytes
 * of each digest while those fit, and then becomes a Bloom filter. Not thread-safe.
 */
final class DigestFilter {
  static final long DEFAULT_MAX_BYTES = Math.min(1L << 30, Runtime.getRuntime().maxMemory() / 16);

  private static final int PROBE_COUNT = 6;

  private final int maxWordCount;
  private long[] prefixes = new long[0];
  private int prefixCount;
  private long @Nullable [] bits;

  /** It holds twice {@code maxBytes} while it grows or converts. */
  DigestFilter(long maxBytes) {
    maxWordCount = Math.toIntExact(maxBytes / Long.BYTES);
  }

  void addObject(ObjectId id) {
    if (bits == null && prefixCount == maxWordCount) {
      bits = new long[maxWordCount];
      for (long prefix : prefixes) {
        setBits(bits, prefix);
      }
      prefixes = new long[0];
    }
    if (bits != null) {
      setBits(bits, id.digest().word0());
      return;
    }
    if (prefixCount == prefixes.length) {
      prefixes = Arrays.copyOf(prefixes, Math.min(maxWordCount, 2 * prefixCount + 64));
    }
    prefixes[prefixCount++] = id.digest().word0();
  }

  /** Call it once, after the last {@link #addObject}. */
  Predicate<ObjectId> toPredicate() {
    long[] filter = bits;
    if (filter != null) {
      return id -> hasBits(filter, id.digest().word0());
    }
    Arrays.sort(prefixes, 0, prefixCount);
    return id -> Arrays.binarySearch(prefixes, 0, prefixCount, id.digest().word0()) >= 0;
  }

  private static void setBits(long[] filter, long prefix) {
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      long index = computeBitIndex(filter, prefix, probe);
      filter[(int) (index / Long.SIZE)] |= 1L << index;
    }
  }

  private static boolean hasBits(long[] filter, long prefix) {
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      long index = computeBitIndex(filter, prefix, probe);
      if ((filter[(int) (index / Long.SIZE)] & (1L << index)) == 0) {
        return false;
      }
    }
    return true;
  }

  private static long computeBitIndex(long[] filter, long prefix, int probe) {
    long hash = prefix + probe * (Long.rotateLeft(prefix, 32) | 1);
    return Math.unsignedMultiplyHigh(hash, (long) filter.length * Long.SIZE);
  }
}
