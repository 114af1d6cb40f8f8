package dev.piton.systemtests.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailureReportTest {
  private static final String LOG =
      """
      {"time":"2030-01-01T10:00:01.000000001Z","level":"info","node":"a","message":"nodeId=a leads term=2"}
      {"time":"2030-01-01T10:00:02.000000001Z","level":"info","node":"a","message":"routine"}
      {"time":"2030-01-01T10:00:03.000000001Z","level":"warn","node":"a","message":"the disk is full"}
      Terminating due to java.lang.OutOfMemoryError
      """;

  @Test
  void describesAndSavesTheLogsOfAClosedCluster(@TempDir Path output) throws IOException {
    try (ScratchDirectory scratch = ScratchDirectory.create()) {
      Path logs = Files.createDirectories(scratch.getPath().resolve("cluster/logs"));
      Files.writeString(logs.resolveSibling("cluster.json"), "{}");
      Files.writeString(logs.resolve("store-0.log"), LOG);
      Files.writeString(logs.resolveSibling("hs_err_pid7.log"), "SIGBUS");
    }

    Throwable failure = new AssertionError("timeout", new IOException("refused"));

    assertThat(FailureReport.describeFailure(failure, output).getMessage())
        .containsSubsequence(
            "timeout",
            "refused",
            "stopped_nodes=[store-0]",
            "10:00:01.000 store-0 info nodeId=a leads term=2\n",
            "10:00:03.000 store-0 warn the disk is full\n",
            "OutOfMemoryError")
        .doesNotContain("routine");
    assertThat(output.resolve("cluster-0/store-0.log")).hasContent(LOG);
    assertThat(output.resolve("cluster-0/hs_err_pid7.log")).hasContent("SIGBUS");
  }

  @Test
  void closingADirectoryKillsOnlyTheProcessesThatUseIt() {
    try (ScratchDirectory other = ScratchDirectory.create();
        RunningCommand otherCommand = startCommand(other)) {
      ScratchDirectory scratch = ScratchDirectory.create();
      try (RunningCommand command = startCommand(scratch)) {
        scratch.close();

        command.waitForExit().assertExitCode(128 + 9);
        assertThat(otherCommand.getHandle().isAlive()).isTrue();
      }
    }
  }

  private static RunningCommand startCommand(ScratchDirectory scratch) {
    RunningCommand command = TestCommand.of("tail", "-F", scratch.getPath().resolve("a")).start();
    Polling.waitUntil("the start of tail", () -> !command.readStderr().isEmpty());
    return command;
  }
}
