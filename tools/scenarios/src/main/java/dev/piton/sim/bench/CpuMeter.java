package dev.piton.sim.bench;

import dev.piton.cluster.LocalNode;
import dev.piton.sim.bench.BenchmarkReport.Figure;
import dev.piton.sim.local.ClusterFixture;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The CPU time of some nodes since the creation of this instance, and their JIT compilers' part.
 */
final class CpuMeter {
  private final List<LocalNode> nodes;
  private final Map<Path, Long> startCompilerNanos;
  private final double startSeconds;

  CpuMeter(List<LocalNode> nodes) throws IOException {
    this.nodes = nodes;
    startCompilerNanos = readCompilerNanos();
    startSeconds = ClusterFixture.readCpuSeconds(nodes);
  }

  double readSeconds() throws IOException {
    return ClusterFixture.readCpuSeconds(nodes) - startSeconds;
  }

  /**
   * Returns {@code count} per CPU second, the compilers' time included. Their share is a lower
   * bound, since it omits a compiler thread that has exited.
   */
  Figure computeRate(String method, long count, Map<String, Double> details) throws IOException {
    double seconds = readSeconds();
    long compilerNanos = 0;
    for (Map.Entry<Path, Long> thread : readCompilerNanos().entrySet()) {
      compilerNanos += thread.getValue() - startCompilerNanos.getOrDefault(thread.getKey(), 0L);
    }
    Figure figure = Figure.of(method, count / seconds, details);
    figure.details().put("jit_percent", 100 * compilerNanos / 1e9 / seconds);
    return figure;
  }

  private Map<Path, Long> readCompilerNanos() throws IOException {
    Map<Path, Long> nanosByThread = new HashMap<>();
    for (LocalNode node : nodes) {
      try (DirectoryStream<Path> threads =
          Files.newDirectoryStream(Path.of("/proc/" + node.pid() + "/task"))) {
        for (Path thread : threads) {
          try {
            if (Files.readString(thread.resolve("comm")).contains(" CompilerThre")) {
              String fields = Files.readString(thread.resolve("schedstat"));
              nanosByThread.put(thread, Long.parseLong(fields.substring(0, fields.indexOf(' '))));
            }
          } catch (IOException _) {
            // The thread has exited.
          }
        }
      }
    }
    return nanosByThread;
  }
}
