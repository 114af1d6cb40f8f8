package dev.piton.systemtests.harness;

import dev.piton.io.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Adds the state of a failed test's clusters to its failure, and saves their logs. */
final class FailureReport {
  /** A try-with-resources statement closes its cluster before the failure leaves the test. */
  private static final List<ClusterLogs> CLOSED_CLUSTERS = new CopyOnWriteArrayList<>();

  private FailureReport() {}

  static void retainLogs(List<ClusterLogs> clusters) {
    CLOSED_CLUSTERS.addAll(clusters);
  }

  static void discardLogs() {
    CLOSED_CLUSTERS.clear();
  }

  /** Replaces {@code outputDirectory}. Returns {@code failure} itself if there was no cluster. */
  static Throwable describeFailure(Throwable failure, Path outputDirectory) {
    List<ClusterLogs> clusters = new ArrayList<>(CLOSED_CLUSTERS);
    for (ScratchDirectory scratch : ScratchDirectory.listOpenDirectories()) {
      clusters.addAll(ClusterLogs.readAll(scratch.getPath()));
    }
    if (clusters.isEmpty()) {
      return failure;
    }
    StringBuilder message = new StringBuilder(failure.toString());
    for (Throwable cause = failure.getCause(); cause != null; cause = cause.getCause()) {
      if (message.indexOf(cause.toString()) < 0) {
        message.append("\ncaused by ").append(cause);
      }
    }
    try {
      FileOperations.deleteRecursively(outputDirectory);
      for (int index = 0; index < clusters.size(); index++) {
        clusters.get(index).writeTo(outputDirectory.resolve("cluster-" + index));
        message.append('\n').append(clusters.get(index).formatSummary());
      }
      message.append(
          "\ntime=%s load_average=%s logs=%s"
              .formatted(
                  LocalTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.MILLIS),
                  Files.readString(Path.of("/proc/loadavg")).split(" ", 2)[0],
                  outputDirectory));
    } catch (IOException e) {
      failure.addSuppressed(e);
    }
    AssertionError described = new AssertionError(message.toString(), failure);
    described.setStackTrace(failure.getStackTrace()); // Surefire's summary names the line.
    return described;
  }
}
