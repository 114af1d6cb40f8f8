package dev.piton.systemtests.mount;

import static java.util.Objects.requireNonNull;

import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Processes;
import dev.piton.systemtests.harness.RunningCommand;
import dev.piton.systemtests.harness.ScratchDirectory;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * A job's mount and PID namespaces, with a home that its user owns. It sees the distribution and
 * the host's socket through bind mounts. Closing kills its processes, which ends its mounts.
 */
final class JobContainer implements AutoCloseable {
  static final int UNPRIVILEGED_ID = 54_321;

  private static final String SETUP_SCRIPT =
      """
      set -e
      chmod 755 . && mkdir home distribution cluster && chown "$1:$1" home
      mount --bind "$2" distribution && mount --bind "$3" cluster
      echo started && exec sleep infinity
      """;

  private final ScratchDirectory scratch = ScratchDirectory.create();
  private final int userId;
  private final Map<String, String> variables;
  private final RunningCommand unshare;
  private final ProcessHandle firstProcess;

  JobContainer(TestCluster cluster, int userId) {
    this.userId = userId;
    Path socket =
        Path.of(requireNonNull(cluster.getFirstHost().socketUrl()).substring("unix://".length()));
    Path root = scratch.getPath();
    variables =
        Map.of(
            "PITON_URL",
            "unix://" + root.resolve("cluster").resolve(socket.getFileName()),
            "PITON_TOKEN",
            cluster.getToken(),
            "PITON_AUTHOR",
            HttpApi.AUTHOR,
            "HOME",
            getHome().toString(),
            "XDG_RUNTIME_DIR",
            getHome().toString(),
            "PATH",
            root.resolve("distribution/bin") + ":" + System.getenv("PATH"));
    unshare =
        TestCommand.of(
                "unshare",
                "--mount",
                "--propagation=private",
                "--pid",
                "--kill-child",
                "--mount-proc",
                "sh",
                "-c",
                SETUP_SCRIPT,
                "sh",
                userId,
                Distribution.getHome(),
                requireNonNull(socket.getParent()))
            .inDirectory(root)
            .start();
    Polling.waitUntil("the container to start", () -> unshare.readStdout().contains("started"));
    firstProcess = unshare.getHandle().children().findFirst().orElseThrow();
  }

  /** Returns the directory of the helper's socket and of the jobs' files. */
  static Path getHelperDirectory(TestCluster cluster) {
    return Path.of(cluster.getFirstHost().dataDirectory() + ".mounts");
  }

  static List<ProcessHandle> listHelperProcesses(TestCluster cluster) {
    String dataDirectory = cluster.getFirstHost().dataDirectory().toString();
    return ProcessHandle.allProcesses()
        .filter(process ->
            process
                .info()
                .commandLine()
                .filter(line -> line.contains("piton-mount-helper") && line.endsWith(dataDirectory))
                .isPresent())
        .toList();
  }

  Path getHome() {
    return scratch.getPath().resolve("home");
  }

  /** The script runs in the home, as the job's user, and stops at its first failure. */
  TestCommand createCommand(String script) {
    return TestCommand.of(
            "nsenter",
            "--target=" + firstProcess.pid(),
            "--mount",
            "--pid",
            "setpriv",
            "--reuid=" + userId,
            "--regid=" + userId,
            "--clear-groups",
            "sh",
            "-ec",
            "cd \"$HOME\"\n" + script)
        .withVariables(variables);
  }

  /** Returns the script's output, without white space around it. */
  String runScript(String script) {
    return createCommand(script).runSuccessfully().getStdout().strip();
  }

  /** Returns the error output of a script that exits 1. */
  String runFailingScript(String script) {
    return createCommand(script).run().assertExitCode(1).stderr();
  }

  /** Unmounts as root, without the helper. */
  void detachMounts(String... names) {
    for (String name : names) {
      TestCommand.of(
              "nsenter",
              "--target=" + firstProcess.pid(),
              "--mount",
              "--pid",
              "umount",
              "--lazy",
              getHome().resolve(name))
          .runSuccessfully();
    }
  }

  /** Ends the processes and the mounts, and keeps the home. */
  void stop() {
    firstProcess.destroyForcibly();
    Processes.waitForExit(unshare.getHandle());
  }

  @Override
  public void close() {
    stop();
    unshare.close();
    scratch.close();
  }
}
