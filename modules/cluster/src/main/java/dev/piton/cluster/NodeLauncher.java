package dev.piton.cluster;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/**
 * Starts nodes as detached processes.
 *
 * @param executable the distribution's {@code bin/piton}
 * @param environment of the nodes; {@code PITON_JAVA_OPTIONS} there overrides the heap size
 */
public record NodeLauncher(Path executable, Map<String, String> environment) {
  private static final String JAVA_OPTIONS = "PITON_JAVA_OPTIONS";

  public NodeLauncher {
    environment = Map.copyOf(environment);
  }

  /** Returns a launcher whose nodes inherit this process's environment. */
  public static NodeLauncher of(Path executable) {
    return new NodeLauncher(executable, System.getenv());
  }

  /**
   * Returns a process that becomes the node once it has read a line, and exits if its input ends
   * first. So no node runs whose pid was not recorded. Each step execs, so the pid is the JVM's.
   */
  Process launchNode(LocalNode node, Path workingDirectory) throws IOException {
    Files.createDirectories(node.dataDirectory());
    Files.createDirectories(node.logFile().resolveSibling("."));
    // A session of its own shields the node from signals sent to the caller's process group.
    ProcessBuilder builder =
        new ProcessBuilder(
                "setsid",
                "/bin/sh",
                "-c",
                "read -r line && exec \"$0\" \"$@\" </dev/null",
                executable.toAbsolutePath().toString(),
                "serve",
                "--config",
                node.configFile().toString())
            .directory(workingDirectory.toFile())
            .redirectOutput(Redirect.appendTo(node.logFile().toFile()))
            .redirectErrorStream(true);
    Map<String, String> nodeEnvironment = builder.environment();
    nodeEnvironment.clear();
    nodeEnvironment.putAll(environment);
    nodeEnvironment.remove("PITON_TOKEN");
    nodeEnvironment.put(
        JAVA_OPTIONS,
        (formatHeapOption(node.heapBytes()) + " " + environment.getOrDefault(JAVA_OPTIONS, ""))
            .strip());
    return builder.start();
  }

  static String formatHeapOption(long heapBytes) {
    return "-Xmx" + (heapBytes >> 20) + "m";
  }

  @Override
  public String toString() {
    // The environment may hold a token.
    return "NodeLauncher[executable=" + executable + "]";
  }
}
