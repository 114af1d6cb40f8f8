package dev.piton.model;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** Variants for journal/land-rate.md, listed in the file PITON_EXPERIMENT_FILE while nodes run. */
public final class Experiment {
  private static volatile Set<String> names = Set.of();

  static {
    String file = System.getenv("PITON_EXPERIMENT_FILE");
    if (file != null) {
      readNames(Path.of(file));
      Thread.ofPlatform()
          .daemon()
          .start(() -> {
            while (true) {
              java.util.concurrent.locks.LockSupport.parkNanos(50_000_000);
              readNames(Path.of(file));
            }
          });
    }
  }

  private Experiment() {}

  private static void readNames(Path file) {
    try {
      names = Set.copyOf(java.util.List.of(Files.readString(file).strip().split("\\+")));
    } catch (IOException e) {
      names = Set.of();
    }
  }

  public static boolean isEnabled(String name) {
    return names.contains(name);
  }

  /** Prints a step that began at {@code startNanos}, if it was slow. */
  public static void printIfSlow(String step, long startNanos) {
    long micros = (System.nanoTime() - startNanos) / 1000;
    if (micros > (isEnabled("probe") ? 3000 : 100_000)) {
      System.out.println(
          "PROBE " + (System.currentTimeMillis() - micros / 1000) + " " + micros / 1000.0 + " " + step);
    }
  }
}
