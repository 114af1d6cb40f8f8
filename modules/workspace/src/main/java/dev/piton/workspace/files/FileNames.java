package dev.piton.workspace.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/**
 * Converts names to and from UTF-8, whatever the locale. In a name that is not UTF-8, each byte
 * above 127 becomes a low surrogate, so that any file on disk can be named and removed.
 */
public final class FileNames {
  private static final char ESCAPE_BASE = 0xdc00;

  private FileNames() {}

  public static String decodeName(byte[] bytes, int offset, int length) {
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
    byte[] encoded = encodeName(name);
    return arena
        .allocateFrom(ValueLayout.JAVA_BYTE, Arrays.copyOf(encoded, encoded.length + 1))
        .address();
  }

  public static byte[] encodeName(String name) {
    if (!isEscaped(name)) {
      return name.getBytes(UTF_8);
    }
    byte[] encoded = new byte[name.length()];
    for (int index = 0; index < encoded.length; index++) {
      encoded[index] = (byte) name.charAt(index);
    }
    return encoded;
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
