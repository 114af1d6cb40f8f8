package dev.piton.sim.run;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Wraps a job's command in {@code piton-container}; see {@code tools/native/container.c}. */
public record JobContainer(Path tool, Path distribution) {
  private static final String PRIVATE_DIRECTORY = "/tmp";
  private static final String SOCKET_SCHEME = "unix://";

  /**
   * The tool comes from the distribution of {@code simulator}, and runs that of {@code executable}.
   */
  public static JobContainer of(Path simulator, Path executable) throws IOException {
    return new JobContainer(
        NativeTools.findTool(simulator, "piton-container"), NativeTools.findHome(executable));
  }

  /** Points every directory in which a job may keep state at the container's own {@code /tmp}. */
  public static void isolateVariables(Map<String, String> variables) {
    variables.keySet().removeIf(name -> name.startsWith("XDG_"));
    List.of("HOME", "TMPDIR", "XDG_RUNTIME_DIR")
        .forEach(name -> variables.put(name, PRIVATE_DIRECTORY));
  }

  /**
   * The job sees the distribution, the simulator's tools, {@code jobDirectory} and the socket of
   * {@code url}.
   */
  public List<String> wrapCommand(List<String> command, Path jobDirectory, String url) {
    List<String> wrapped =
        new ArrayList<>(List.of(tool.toString(), distribution.toString(), jobDirectory.toString()));
    if (!tool.startsWith(distribution)) {
      wrapped.add(String.valueOf(tool.getParent()));
    }
    if (url.startsWith(SOCKET_SCHEME)) {
      Path socket = Path.of(url.substring(SOCKET_SCHEME.length()));
      // Through its directory a job also reaches the socket of a node that restarts meanwhile.
      String parent = String.valueOf(socket.getParent());
      wrapped.add(
          parent.equals(PRIVATE_DIRECTORY) || parent.equals("/dev/shm")
              ? socket.toString()
              : parent);
    }
    wrapped.add("--");
    wrapped.addAll(command);
    return wrapped;
  }
}
