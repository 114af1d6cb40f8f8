package dev.piton.systemtests.launcher;

import static dev.piton.systemtests.launcher.MockHost.FLAG_BATCH;
import static dev.piton.systemtests.launcher.MockHost.FLAG_REPLY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.RunningCommand;
import dev.piton.systemtests.harness.ScratchDirectory;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.launcher.MockHost.Operation;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever its host sends, the launcher changes nothing outside the target. */
@Timeout(900)
class LauncherConfinementTest {
  private static final Operation OPEN_TARGET = new Operation("OPEN_DIRECTORY", 0, "out", 1, "");
  private static final List<String> NAMES =
      List.of(
          "",
          ".",
          "..",
          "..\0a",
          "out",
          "a",
          "b",
          "a/b",
          "sibling",
          "../sibling",
          "a/../../sibling/file",
          "link",
          "link/file",
          "link/new",
          "hard");

  @AutoClose private final ScratchDirectory scratch = ScratchDirectory.create();
  @AutoClose private MockHost host;

  private Path launcher;
  private Path parent;

  @BeforeEach
  void createFiles() throws IOException {
    assumeTrue(Files.readAllBytes(Distribution.getExecutable())[0] != '#', "no C compiler");
    launcher = Files.copy(Distribution.getExecutable(), scratch.getPath().resolve("piton"));
    host = new MockHost(scratch.getPath().resolve("socket"));
    parent = Files.createDirectory(scratch.getPath().resolve("parent"));
    runScript("mkdir sibling; echo text >sibling/file");
    createTarget();
  }

  private void createTarget() {
    runScript(
        """
        chmod -R u+rwx out 2>/dev/null || true
        rm -rf out; mkdir -p out/a; ln -s "$PWD/sibling" out/link; ln sibling/file out/hard
        """);
  }

  private String runScript(String script) {
    return TestCommand.of("sh", "-ec", script).inDirectory(parent).runSuccessfully().getStdout();
  }

  private String describeFilesExcept(String excludedPath) {
    return runScript(
        "find . -path %s -prune -o -printf '%%p %%M %%i\\n' | sort; cat sibling/file"
            .formatted(excludedPath));
  }

  private RunningCommand startJob(Object... arguments) {
    return TestCommand.of(launcher, arguments)
        .inDirectory(parent)
        .withVariable("PITON_URL", host.getUrl())
        .withVariable("PITON_TOKEN", "token")
        .start();
  }

  /** The launcher repeats a command once after a lost connection. */
  private void runJob(
      String command, String argument, List<Operation> first, List<Operation> second)
      throws IOException {
    try (RunningCommand job = startJob(command, argument)) {
      host.serveJob(first);
      host.serveJob(second);
      job.waitForExit().assertExitCode(4);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"checkout", "cat"})
  void randomOperationsStayInTheTarget(String command) throws IOException {
    String excludedPath = command.equals("checkout") ? "./out" : "none";
    Random random = new Random(1);
    for (int round = 0; round < 25; round++) {
      createTarget();
      String expected = describeFilesExcept(excludedPath);
      runJob(command, "out", createOperations(random), createOperations(random));
      assertThat(describeFilesExcept(excludedPath)).as("round=%d", round).isEqualTo(expected);
    }
    createTarget();
  }

  private List<Operation> createOperations(Random random) {
    List<String> codes = host.getCodes();
    int firstIndex = codes.indexOf("RESUME");
    List<Operation> operations = new ArrayList<>(List.of(OPEN_TARGET));
    while (operations.size() < 1500) {
      operations.add(
          new Operation(
              codes.get(random.nextInt(firstIndex, codes.size())),
              FLAG_REPLY | (random.nextBoolean() ? FLAG_BATCH : 0),
              random.nextInt(3),
              NAMES.get(random.nextInt(NAMES.size())),
              random.nextInt(3),
              random.nextBoolean() ? random.nextInt(3) : 0700,
              NAMES.get(random.nextInt(NAMES.size()))));
      if (random.nextInt(20) == 0) {
        operations.add(new Operation("OPEN_DIRECTORY", FLAG_REPLY, 0, "out", 1, 0, ""));
      }
    }
    return operations;
  }

  @Test
  void targetNeverBecomesASymlink() throws IOException {
    String stagingName = ".piton-staging-" + runScript("id -u").strip();
    runJob(
        "checkout",
        "out",
        List.of(
            OPEN_TARGET,
            new Operation("RENAME", 0, "out", 0, stagingName),
            new Operation("RENAME", 1, "link", 0, "out")),
        List.of());
    assertThat(parent.resolve(stagingName).resolve("link")).isSymbolicLink();
    assertThat(parent.resolve("out")).doesNotExist();
  }

  @Test
  void repeatedCommandKeepsItsTarget() throws IOException {
    runJob(
        "checkout",
        "out/a/..",
        List.of(
            OPEN_TARGET,
            new Operation("REMOVE_TREE", 1, "a", 0, ""),
            new Operation("RENAME", 1, "link", 1, "a")),
        List.of(new Operation("REMOVE_TREE", 0, "parent", 0, "")));
    assertThat(parent.resolve("out/a")).isSymbolicLink();
    assertThat(parent.resolve("sibling/file")).hasContent("text");
  }

  @Test
  void commitThatIsReceivedWithASignalDoesNotBegin() throws IOException {
    try (RunningCommand job = startJob("checkout", "out");
        SocketChannel connection = host.acceptJob()) {
      host.sendOperations(
          connection,
          List.of(
              OPEN_TARGET,
              new Operation("SET_CLEANUP", 1, "a", 0, "staged"),
              new Operation("OPEN_DIRECTORY", 1, "a", 2, ""),
              new Operation("CREATE_FILE", 2, "staged", 3, "")));
      Polling.waitUntil("the staged file", () -> Files.exists(parent.resolve("out/a/staged")));
      Signal.STOP.sendTo(job.getHandle());
      Path status = Path.of("/proc/" + job.getHandle().pid() + "/status");
      Polling.waitUntil("the job to stop", () -> Files.readString(status).contains("(stopped)"));
      host.sendOperations(
          connection,
          List.of(
              new Operation("BEGIN_COMMIT", 1, "", 0, ""),
              new Operation("RENAME", 2, "staged", 1, "published")));
      Signal.TERM.sendTo(job.getHandle());
      Signal.CONT.sendTo(job.getHandle());
      job.waitForExit().assertExitCode(143);
    }
    assertThat(runScript("ls -A out")).isEqualTo("hard\nlink\n");
  }
}
