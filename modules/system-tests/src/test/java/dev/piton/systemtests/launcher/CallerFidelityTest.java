package dev.piton.systemtests.launcher;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.RunningCommand;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A command behaves as its caller's own process would, with the daemon and without. */
class CallerFidelityTest {
  private static final String LARGE_TEXT = "0123456789abcde\n".repeat(200_000);

  /** Well below the client's timeout of 12 seconds, which would also end the request. */
  private static final int CANCELLATION_TIMEOUT_MILLIS = 8000;

  @AutoClose private static final TestCluster CLUSTER = TestCluster.startSmall();

  @AutoClose private final DaemonDirectory directory = new DaemonDirectory();

  @BeforeAll
  static void landFiles() {
    CLUSTER
        .getApi()
        .landFiles(
            "Add files",
            Map.of("src/a.txt", "a\n", "src/café.txt", "accent\n", "large.txt", LARGE_TEXT));
  }

  @ParameterizedTest
  @ValueSource(strings = {"on", "off"})
  void workingDirectoryAndUmaskAreEachCallers(String daemonSetting) throws IOException {
    createScript(
            "mkdir a b; (cd a; umask 022; \"$0\" checkout out src) && (cd b; umask 022; \"$0\" checkout ../b/out src) && (umask 077; \"$0\" checkout private src)",
            daemonSetting)
        .runSuccessfully();

    assertThat(readPermissions("a/out/src/a.txt")).isEqualTo("rw-r--r--");
    assertThat(readPermissions("b/out/src/a.txt")).isEqualTo("rw-r--r--");
    assertThat(readPermissions("private/src/a.txt")).isEqualTo("rw-------");
  }

  @ParameterizedTest
  @ValueSource(strings = {"on", "off"})
  void namesAreExactInTheCLocale(String daemonSetting) {
    String script =
        "export LC_ALL=C; e=$'\\xc3\\xa9'; mkdir $e; cd $e; \"$0\" checkout out$e src/caf$e.txt >/dev/null && cat out$e/src/caf$e.txt && \"$0\" ls src/caf$e.txt";
    assertThat(createScript(script, daemonSetting).runSuccessfully().getStdout())
        .isEqualTo("accent\nsrc/café.txt\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"on", "off"})
  void earlierCallersTokenIsNotUsed(String daemonSetting) {
    TestCommand command = createScript("\"$0\" cat src/a.txt", daemonSetting);
    command.runSuccessfully();

    assertThat(command.withVariable("PITON_TOKEN", "invalid").run().assertExitCode(1).getStdout())
        .isEmpty();
    assertThat(command.withVariable("PITON_TOKEN", "").run().assertExitCode(2).stderr())
        .contains("PITON_TOKEN");
  }

  @ParameterizedTest
  @ValueSource(strings = {"on", "off"})
  void outputIsExactAndItsFailureIsReported(String daemonSetting) {
    assertThat(createScript("\"$0\" cat large.txt", daemonSetting).runSuccessfully().getStdout())
        .isEqualTo(LARGE_TEXT);
    assertThat(
            createScript("\"$0\" cat large.txt | head -n 1", daemonSetting)
                .runSuccessfully()
                .stderr())
        .isEmpty();
    assertThat(
            createScript("\"$0\" cat src/a.txt >/dev/full", daemonSetting)
                .run()
                .assertExitCode(1)
                .stderr())
        .contains("No space left");
  }

  @ParameterizedTest
  @CsvSource({"TERM, on, 143", "TERM, off, 143", "KILL, on, 137"})
  void signalStopsTheWorkAndLeavesNoFiles(Signal signal, String daemonSetting, int expectedExitCode)
      throws IOException {
    Path parent = Files.createDirectory(directory.getPath().resolve("parent"));
    try (UnresponsiveServer server = new UnresponsiveServer();
        RunningCommand command =
            createScript("exec \"$0\" checkout parent/out", daemonSetting)
                .withVariable("PITON_URL", server.getUrl())
                .start();
        Socket request = server.acceptRequest()) {
      signal.sendTo(command.getHandle());

      command.waitForExit().assertExitCode(expectedExitCode);
      request.setSoTimeout(CANCELLATION_TIMEOUT_MILLIS);
      request.getInputStream().transferTo(OutputStream.nullOutputStream());
    }
    Polling.waitUntil(
        "the removal of the staging directory",
        () -> requireNonNull(parent.toFile().list()).length == 0);
  }

  @ParameterizedTest
  @CsvSource({"cat src/a.txt, 4", "land -m Edit, 5"})
  void daemonThatDiesGivesTheExitCodeOfACommandWithoutResponse(
      String arguments, int expectedExitCode) throws IOException {
    createScript("\"$0\" checkout out src && echo edit >out/src/a.txt", "on").runSuccessfully();
    assumeFalse(directory.findDaemons().isEmpty(), "no C compiler");
    try (UnresponsiveServer server = new UnresponsiveServer();
        RunningCommand command =
            createScript("cd out; \"$0\" " + arguments, "on")
                .withVariable("PITON_URL", server.getUrl())
                .start();
        Socket _ = server.acceptRequest()) {
      directory.findDaemons().forEach(Signal.KILL::sendTo);

      assertThat(command.waitForExit().assertExitCode(expectedExitCode).stderr())
          .contains("daemon exited");
    }
  }

  private TestCommand createScript(String script, String daemonSetting) {
    return directory
        .configureCommand(
            directory.createScript(script).withVariables(CLUSTER.getClientVariables()))
        .withVariable("PITON_DAEMON", daemonSetting);
  }

  private String readPermissions(String path) throws IOException {
    return PosixFilePermissions.toString(
        Files.getPosixFilePermissions(directory.getPath().resolve(path)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"on", "off"})
  void landWhoseOutputFailsIsNoRejection(String daemonSetting) {
    createScript(
            "\"$0\" checkout out && cd out && echo 1 >daemon-$PITON_DAEMON && \"$0\" land -m m >/dev/full;"
                + " code=$?; echo 2 >daemon-$PITON_DAEMON; \"$0\" land -m m --json | grep -q '\"replayed\":true' && exit $code",
            daemonSetting)
        .run()
        .assertExitCode(5);
  }

  /** The output blocks during a whole land, in which an unacknowledged revert would complete. */
  @ParameterizedTest
  @ValueSource(strings = {"on", "off"})
  void revertWhoseOutputFailsIsNotReported(String daemonSetting) {
    String script =
        """
        "$0" checkout out && cd out && echo 1 >reverted-$PITON_DAEMON && id=$("$0" land -m m) && cd .. || exit 2
        export XDG_STATE_HOME=$PWD
        mkfifo pipe && exec 3<>pipe || exit 2
        dd if=/dev/zero of=pipe bs=4096 oflag=nonblock 2>/dev/null
        "$0" revert "$id" >pipe 3<&- &
        until "$0" drafts --json reverted-$PITON_DAEMON | grep -q '"open"'; do kill -0 $! || exit 2; done
        (cd out && echo 1 >later-$PITON_DAEMON && "$0" land -m later) || exit 2
        exec 3<&-
        wait $! && exit 2
        "$0" abandon "$("$0" drafts --json reverted-$PITON_DAEMON | grep -oE '[0-9a-f]{64}' | head -n 1)" || exit 2
        ls piton/revert-* || exit 2
        "$0" revert "$id"
        """;

    assertThat(createScript(script, daemonSetting).run().assertExitCode(1).stderr())
        .contains("was abandoned");
  }
}
