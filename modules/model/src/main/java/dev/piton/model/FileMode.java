package dev.piton.model;

import java.util.List;
import java.util.Locale;

/** The type of a tree entry. */
public enum FileMode {
  FILE(1),
  EXECUTABLE(2),
  SYMLINK(3),
  SUBMODULE(4),
  DIRECTORY(5);

  private static final List<FileMode> MODES = List.of(values());
  private final int code;

  FileMode(int code) {
    this.code = code;
  }

  public int getCode() {
    return code;
  }

  public static FileMode fromCode(int code) {
    Decoder.check(code >= 1 && code <= MODES.size(), "a mode code is unknown");
    return MODES.get(code - 1);
  }

  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Throws INVALID_REQUEST for an unknown name. */
  public static FileMode parse(String wireName) {
    return MODES.stream()
        .filter(mode -> mode.getWireName().equals(wireName))
        .findFirst()
        .orElseThrow(() ->
            PitonException.invalidRequest(
                "mode="
                    + PitonException.quoteValue(wireName)
                    + " is not one of file, executable, symlink, submodule"));
  }
}
