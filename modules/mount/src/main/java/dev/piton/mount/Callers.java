package dev.piton.mount;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Inspects the threads that wait for a reply, which no signal frees once their request was read.
 */
final class Callers {
  private static final String PENDING_SIGNALS_FIELD = "SigPnd:";
  private static final int SIGKILL = 9;

  private Callers() {}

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
