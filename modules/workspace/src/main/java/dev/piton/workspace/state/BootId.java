package dev.piton.workspace.state;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Identifies the running kernel. Files that were not synced may be damaged once it changes. */
public record BootId(String text) {
  private static final BootId CURRENT = readCurrent();
  private static final ScopedValue<BootId> JOB = ScopedValue.newInstance();

  public static BootId getCurrent() {
    return JOB.orElse(CURRENT);
  }

  /** For a command that runs for a job, whose container may have an id of its own, or none. */
  public static ScopedValue.Carrier bindCurrent(String text) {
    return ScopedValue.where(JOB, text.isEmpty() ? CURRENT : new BootId(text));
  }

  private static BootId readCurrent() {
    try {
      return new BootId(Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
