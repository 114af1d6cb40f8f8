package dev.piton.systemtests.launcher;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.Processes;
import dev.piton.systemtests.harness.RunningCommand;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a daemon starts, who shares it and when it exits. {@code cat --help} needs no server. */
class DaemonLifecycleTest {
  private static final String USAGE = "Usage: piton cat";

  @AutoClose private final DaemonDirectory directory = new DaemonDirectory();

  @BeforeAll
  static void requireNativeLauncher() throws IOException {
    assumeTrue(Files.readAllBytes(Distribution.getExecutable())[0] != '#', "no C compiler");
  }

  @Test
  void simultaneousFirstCommandsStartOneDaemon() {
    List<RunningCommand> commands =
        Stream.generate(() -> createHelpCommand().start()).limit(16).toList();
    for (RunningCommand command : commands) {
      try (command) {
        assertThat(command.waitForExit().assertExitCode(0).getStdout()).contains(USAGE);
      }
    }
    assertThat(directory.findDaemons()).hasSize(1);
  }

  @Test
  void daemonHoldsNoPipeOrTokenOfItsFirstCaller() throws IOException {
    CommandResult result =
        directory
            .createScript("\"$0\" cat --help 2>&1 7>&1 | cat")
            .withVariable("PITON_TOKEN", "first-token")
            .runSuccessfully();

    assertThat(result.getStdout()).contains(USAGE);
    long pid = directory.findDaemons().getFirst().pid();
    assertThat(Files.readString(Path.of("/proc/" + pid + "/environ"), ISO_8859_1))
        .doesNotContain("first-token");
  }

  @Test
  void commandLeavesStandardInputToItsShell() {
    assertThat(
            directory
                .createScript("\"$0\" cat --help >/dev/null; cat")
                .withInput("unread")
                .runSuccessfully()
                .getStdout())
        .isEqualTo("unread");
  }

  @ParameterizedTest
  @ValueSource(strings = {"umask 077;", "ulimit -f 100000;", "nice", "PITON_JAVA_OPTIONS=-Xmx200m"})
  void callerWithOtherProcessStateGetsItsOwnDaemon(String prefix) {
    directory.createScript("umask 022; \"$0\" cat --help && \"$0\" ls --help").runSuccessfully();
    assertThat(directory.findDaemons()).hasSize(1);

    directory.createScript("umask 022; " + prefix + " \"$0\" cat --help").runSuccessfully();
    assertThat(directory.findDaemons()).hasSize(2);
  }

  @Test
  void callerInAnotherMountNamespaceGetsItsOwnDaemon() {
    assumeTrue(
        directory.createScript("unshare --mount true").run().exitCode() == 0,
        "unshare is not permitted");
    startDaemon();
    directory.createScript("unshare --mount \"$0\" cat --help").runSuccessfully();
    assertThat(directory.findDaemons()).hasSize(2);
  }

  @Test
  void socketDirectoryThatOthersCanEnterIsNotUsed() throws IOException {
    Files.setPosixFilePermissions(
        Files.createDirectory(directory.getSocketDirectory()),
        PosixFilePermissions.fromString("rwxr-xr-x"));

    assertThat(createHelpCommand().runSuccessfully().getStdout()).contains(USAGE);
    assertThat(directory.getSocketDirectory()).isEmptyDirectory();
  }

  @Test
  void daemonCanBeTurnedOff() {
    assertThat(
            createHelpCommand().withVariable("PITON_DAEMON", "OFF").runSuccessfully().getStdout())
        .contains(USAGE);
    assertThat(directory.findDaemons()).isEmpty();
  }

  @Test
  void jvmThatCannotStartIsReportedToTheCaller() {
    CommandResult result =
        createHelpCommand().withVariable("PITON_JAVA_OPTIONS", "-XX:+AbsentOption").run();
    assertThat(result.assertExitCode(1).stderr()).contains("AbsentOption");
  }

  @Test
  void idleDaemonExitsAndDeletesItsFiles() throws IOException {
    createHelpCommand()
        .withVariable("PITON_JAVA_OPTIONS", "-Dpiton.daemon.idle.seconds=1")
        .runSuccessfully();

    directory.findDaemons().forEach(Processes::waitForExit);
    assertThat(directory.getSocketDirectory()).isEmptyDirectory();
  }

  @Test
  void daemonExitsWhenItsSocketIsDeleted() throws IOException {
    ProcessHandle daemon = startDaemon();
    TestCommand.of("rm", "-r", directory.getSocketDirectory()).runSuccessfully();
    Processes.waitForExit(daemon);
    assertThat(startDaemon()).isNotEqualTo(daemon);
  }

  @Test
  void killedDaemonIsReplaced() {
    ProcessHandle daemon = startDaemon();
    Signal.KILL.sendTo(daemon);
    Processes.waitForExit(daemon);
    assertThat(startDaemon()).isNotEqualTo(daemon);
  }

  @Test
  void daemonExitsWhenItsDistributionIsReplacedOrDeleted() throws IOException {
    Path home = directory.getPath().resolve("home");
    TestCommand.of("cp", "-a", Distribution.getHome(), home).runSuccessfully();
    TestCommand command =
        directory.configureCommand(TestCommand.of(home.resolve("bin/piton"), "cat", "--help"));
    command.runSuccessfully();
    ProcessHandle oldDaemon = directory.findDaemons().getFirst();

    Files.move(
        Files.writeString(home.resolve("new-id"), "next"),
        home.resolve("lib/build-id"),
        StandardCopyOption.ATOMIC_MOVE);
    command.runSuccessfully();
    Processes.waitForExit(oldDaemon);
    assertThat(directory.findDaemons()).hasSize(1);

    TestCommand.of("rm", "-r", home).runSuccessfully();
    directory.findDaemons().forEach(Processes::waitForExit);
  }

  private TestCommand createHelpCommand() {
    return directory.createCommand("cat", "--help");
  }

  private ProcessHandle startDaemon() {
    createHelpCommand().runSuccessfully();
    List<ProcessHandle> daemons = directory.findDaemons();
    assertThat(daemons).hasSize(1);
    return daemons.getFirst();
  }
}
