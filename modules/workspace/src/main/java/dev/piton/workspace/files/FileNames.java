package dev.piton.workspace.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/**
 * Converts names to and from UTF-8, whatever the locale. In a name that is not UTF-8, each byte
 * above 127 becomes a low surrogate, so that any file on disk can be named and removed.
 */
final class FileNames {
  private static final char ESCAPE_BASE = 0xdc00;

  private FileNames() {}

  static String decodeName(byte[] bytes, int offset, int length) {
    String name = new String(bytes, offset, length, UTF_8);
    if (name.indexOf(0xfffd) < 0) {
      return name;
    }
    byte[] encoded = name.getBytes(UTF_8);
    if (Arrays.equals(encoded, 0, encoded.length, bytes, offset, offset + length)) {
      return name;
    }
    char[] units = new char[length];
    for (int index = 0; index < length; index++) {
      int value = bytes[offset + index] & 0xff;
      units[index] = (char) (value < 0x80 ? value : ESCAPE_BASE + value);
    }
    return new String(units);
  }

  /** Returns the address of {@code name} as a C string that lives as long as {@code arena}. */
  static long allocateName(Arena arena, String name) {
    if (!isEscaped(name)) {
      return arena.allocateFrom(name).address();
    }
    MemorySegment segment = arena.allocate(name.length() + 1L);
    for (int index = 0; index < name.length(); index++) {
      segment.set(ValueLayout.JAVA_BYTE, index, (byte) name.charAt(index));
    }
    return segment.address();
  }

  private static boolean isEscaped(String name) {
    for (int index = 0; index < name.length(); index++) {
      if (name.charAt(index) >= 0x80) {
        return Character.isLowSurrogate(name.charAt(index));
      }
    }
    return false;
  }
}
