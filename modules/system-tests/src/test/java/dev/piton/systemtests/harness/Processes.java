package dev.piton.systemtests.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Observes detached processes, which stay zombies where the init process does not reap them. */
public final class Processes {
  private Processes() {}

  public static boolean isRunning(ProcessHandle process) {
    try {
      // The main thread turns zombie first; the sockets are closed only with the last thread.
      String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
      return process.isAlive()
          && !(status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n"));
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns the running processes whose command line contains {@code text}. */
  public static List<ProcessHandle> findByCommandLine(String text) {
    try (Stream<ProcessHandle> processes = ProcessHandle.allProcesses()) {
      return processes
          .filter(process -> process.info().commandLine().orElse("").contains(text))
          .filter(Processes::isRunning)
          .toList();
    }
  }

  public static void waitForExit(ProcessHandle process) {
    Polling.waitUntil("the exit of pid=" + process.pid(), () -> !isRunning(process));
  }
}
