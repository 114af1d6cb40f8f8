package dev.piton.systemtests.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.RunningCommand;
import dev.piton.systemtests.harness.ScratchDirectory;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.launcher.MockHost.Operation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Output that resumes after a lost connection is that of one attempt, or the command fails. */
class ResumedOutputTest {
  private static final String PRINTED = "state: open, and a first line";

  @AutoClose private final ScratchDirectory scratch = ScratchDirectory.create();

  private static List<Operation> splitOutput(String text, int partLength) {
    List<Operation> operations = new ArrayList<>();
    for (int start = 0; start < text.length(); start += partLength) {
      operations.add(
          new Operation(
              "WRITE_STDOUT",
              0,
              "",
              0,
              text.substring(start, Math.min(text.length(), start + partLength))));
    }
    return operations;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "state: open, and a first line, and more|0",
        "state: open, and a first line|0",
        "state: landed, and a first line, and more|4",
        "state: open, and a first linE, and more|4",
        "state: open|4"
      })
  void repeatedOutputMustMatchWhatWasPrinted(String repeated, int expectedExitCode)
      throws IOException {
    assumeTrue(Files.readAllBytes(Distribution.getExecutable())[0] != '#', "no C compiler");
    Path launcher = Files.copy(Distribution.getExecutable(), scratch.getPath().resolve("piton"));
    try (MockHost host = new MockHost(scratch.getPath().resolve("socket"));
        RunningCommand job =
            TestCommand.of(launcher, "show", "main")
                .inDirectory(scratch.getPath())
                .withVariable("PITON_URL", host.getUrl())
                .withVariable("PITON_TOKEN", "token")
                .start()) {
      host.serveJob(splitOutput(PRINTED, 3));
      List<Operation> operations = splitOutput(repeated, 17);
      operations.add(new Operation("EXIT", 0, "", 0, ""));
      host.serveJob(operations);

      job.waitForExit().assertExitCode(expectedExitCode);
      assertThat(job.readStdout()).isEqualTo(expectedExitCode == 0 ? repeated : PRINTED);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"--glob", "--rev"})
  void valueOfAnOptionIsNotTheDirectory(String option) throws IOException {
    assumeTrue(Files.readAllBytes(Distribution.getExecutable())[0] != '#', "no C compiler");
    Path launcher = Files.copy(Distribution.getExecutable(), scratch.getPath().resolve("piton"));
    try (MockHost host = new MockHost(scratch.getPath().resolve("socket"));
        RunningCommand job =
            TestCommand.of(launcher, "checkout", option, "value", "out")
                .inDirectory(scratch.getPath())
                .withVariable("PITON_URL", host.getUrl())
                .withVariable("PITON_TOKEN", "token")
                .start()) {
      host.serveJob(
          List.of(
              new Operation("CREATE_DIRECTORY", MockHost.FLAG_DEFERRED, 0, "out", 0, 0700, ""),
              new Operation("EXIT", 0, "", 0, "")));

      job.waitForExit().assertExitCode(0);
      assertThat(scratch.getPath().resolve("out")).isDirectory();
    }
  }
}
