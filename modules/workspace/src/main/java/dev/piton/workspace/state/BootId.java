package dev.piton.workspace.state;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Identifies the running kernel. Files that were not synced may be damaged once it changes. */
public record BootId(String text) {
  private static final BootId CURRENT = readCurrent();

  public static BootId getCurrent() {
    return CURRENT;
  }

  private static BootId readCurrent() {
    try {
      return new BootId(Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
