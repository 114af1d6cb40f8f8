package dev.piton.mount;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Inspects the threads that wait for a reply, which no signal frees once their request was read.
 */
final class Callers {
  private static final String PENDING_SIGNALS_FIELD = "SigPnd:";
  private static final int SIGKILL = 9;
  private static final int MOUNT_ID_FIELD_BYTES = 11;

  private Callers() {}

  /**
   * Identifies a thread's mount namespace by the id of its first mount, since {@code ns/mnt} needs
   * the right to trace the thread. Returns an empty string if {@code /proc} hides it.
   */
  static String readNamespace(int threadId) {
    try (InputStream input = Files.newInputStream(Path.of("/proc/" + threadId + "/mountinfo"))) {
      String prefix = new String(input.readNBytes(MOUNT_ID_FIELD_BYTES), ISO_8859_1);
      return prefix.substring(0, prefix.indexOf(' ') + 1);
    } catch (IOException _) {
      return "";
    }
  }

  /** Every fatal signal adds SIGKILL to each thread. Returns false if {@code /proc} hides it. */
  static boolean isKilled(int threadId) {
    try {
      return Files.readAllLines(Path.of("/proc/" + threadId + "/status"), ISO_8859_1).stream()
          .filter(line -> line.startsWith(PENDING_SIGNALS_FIELD))
          .map(line ->
              Long.parseUnsignedLong(line.substring(PENDING_SIGNALS_FIELD.length()).strip(), 16))
          .anyMatch(signals -> (signals & 1L << (SIGKILL - 1)) != 0);
    } catch (IOException _) {
      return false;
    }
  }
}
