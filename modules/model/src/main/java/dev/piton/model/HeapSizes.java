package dev.piton.model;

/** Estimates of the heap that parsed values take, which can be 30 times their encoded size. */
public final class HeapSizes {
  /** A small record, and its slots in a list and in a sorted copy. */
  public static final int ELEMENT_BYTES = 32;

  /** A {@link Digest} and the id that wraps it. */
  public static final int ID_BYTES = 64;

  /** A string and the path that wraps it, without the characters. */
  public static final int TEXT_OVERHEAD_BYTES = 56;

  /** An array and the record that wraps it, without the elements. */
  public static final int ARRAY_OVERHEAD_BYTES = 32;

  private HeapSizes() {}

  /** One character outside Latin-1 makes every character of a string take two bytes. */
  public static long estimateTextBytes(String text) {
    for (int index = Utf8.isLongAscii(text) ? text.length() : 0; index < text.length(); index++) {
      if (text.charAt(index) > 0xff) {
        return TEXT_OVERHEAD_BYTES + 2L * text.length();
      }
    }
    return TEXT_OVERHEAD_BYTES + (long) text.length();
  }

  /** Returns the size of {@code path} as an element of a list. */
  public static long estimatePathBytes(RepositoryPath path) {
    return ELEMENT_BYTES + estimateTextBytes(path.toString());
  }
}
