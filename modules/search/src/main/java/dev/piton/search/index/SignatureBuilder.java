package dev.piton.search.index;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Builds the Bloom filter of the 3-grams and 4-grams within a text's lines, with ASCII in
 * lowercase. Its width is a power of two, and a gram's bit is its hash modulo the width. Not
 * thread-safe.
 */
final class SignatureBuilder {
  static final int MIN_WIDTH_LOG = 6;
  static final int MAX_WIDTH_LOG = 20;

  /** Has every gram. */
  static final long[] SATURATED = {-1};

  /** U+212A and U+017F in UTF-8. They fold to k and s, so a text with one may match anything. */
  private static final int KELVIN_SIGN = 0xe284aa;

  private static final int LONG_S = 0xc5bf;
  private static final int TRIGRAM_MASK = 0xffffff;

  private final Field field;
  private final long[] words;
  private int window;
  private boolean foldsToAscii;
  private boolean hasText;

  SignatureBuilder(Field field, long sizeBytes) {
    this.field = field;
    long bitCount = Long.highestOneBit((long) (2 * sizeBytes / field.maxDensity)) << 1;
    words = new long[Math.clamp(bitCount, 1 << MIN_WIDTH_LOG, 1 << MAX_WIDTH_LOG) / Long.SIZE];
  }

  private static int advanceWindow(int window, int value) {
    int folded = value | ((('A' - 1 - value) & (value - 'Z' - 1)) >>> 31) << 5;
    return value == '\n' ? 0 : window << 8 | folded;
  }

  private static int hashGram(int gram) {
    return (int) ((gram * 0x9e3779b97f4a7c15L) >>> 40);
  }

  /**
   * Returns the hashes of the grams of every text that contains {@code bytes}, one byte per char.
   */
  static int[] hashGrams(String bytes) {
    IntStream.Builder hashes = IntStream.builder();
    int window = 0;
    int length = 0;
    for (int index = 0; index < bytes.length(); index++) {
      window = advanceWindow(window, bytes.charAt(index));
      length = bytes.charAt(index) == '\n' ? 0 : length + 1;
      if (length >= 4) {
        hashes.add(hashGram(window));
      }
      if (length >= 3) {
        hashes.add(hashGram(window & TRIGRAM_MASK));
      }
    }
    return hashes.build().distinct().toArray();
  }

  /** Continues the text. */
  void addBytes(byte[] bytes) {
    long[] bits = words;
    int wordMask = bits.length - 1;
    int current = window;
    for (byte value : bytes) {
      current = advanceWindow(current, value & 0xff);
      int hash = hashGram(current);
      bits[(hash >>> 6) & wordMask] |= 1L << hash;
      hash = hashGram(current & TRIGRAM_MASK);
      bits[(hash >>> 6) & wordMask] |= 1L << hash;
      if (value < 0) {
        foldsToAscii |= (current & TRIGRAM_MASK) == KELVIN_SIGN || (current & 0xffff) == LONG_S;
      }
    }
    window = current;
    hasText |= bytes.length > 0;
  }

  boolean hasText() {
    return hasText;
  }

  /** Halves the width for as long as the density allows. Call it once. */
  long[] buildSignature() {
    if (foldsToAscii) {
      return SATURATED;
    }
    int length = words.length;
    for (int half = length / 2; half > 0; half /= 2) {
      int setCount = 0;
      for (int index = 0; index < half; index++) {
        setCount += Long.bitCount(words[index] | words[half + index]);
      }
      if (setCount > field.maxDensity * half * Long.SIZE) {
        break;
      }
      for (int index = 0; index < half; index++) {
        words[index] |= words[half + index];
      }
      length = half;
    }
    return Arrays.copyOf(words, length);
  }
}
