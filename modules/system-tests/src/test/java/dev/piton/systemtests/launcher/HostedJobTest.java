package dev.piton.systemtests.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The launcher by itself, without a JVM beside it, has its host cache run the read commands. */
class HostedJobTest {
  private static final String LARGE_TEXT = "0123456789abcde\n".repeat(200_000);

  @AutoClose private static final TestCluster CLUSTER = TestCluster.startSmall();

  private static Path launcher;

  private Path directory;

  @BeforeAll
  static void copyLauncherAndLandFiles() throws IOException {
    assumeTrue(Files.readAllBytes(Distribution.getExecutable())[0] != '#', "no C compiler");
    launcher = Files.copy(Distribution.getExecutable(), CLUSTER.allocatePath());
    CLUSTER
        .getApi()
        .landFiles(
            "First", Map.of("fixed/a", "1\n2\n", "fixed/deep/café", "", "fixed/large", LARGE_TEXT));
    CLUSTER.getApi().landFiles("Second", Map.of("fixed/a", "1\nnew\n"));
  }

  @BeforeEach
  void createDirectory() throws IOException {
    directory = Files.createDirectory(CLUSTER.allocatePath());
  }

  /** In {@code script}, {@code $0} is the launcher alone and {@code $1} the distribution's. */
  private TestCommand createScript(String script) {
    return TestCommand.of("bash", "-ec", script, launcher, Distribution.getExecutable())
        .inDirectory(directory)
        .withVariables(CLUSTER.getClientVariables())
        .withVariable("PITON_URL", CLUSTER.getFirstHost().socketUrl());
  }

  @Test
  void requestLogHasTheFailureOfAJob() {
    createScript("mkdir logged; touch logged/file; \"$0\" checkout logged").run().assertExitCode(1);

    CLUSTER.waitForLogMessage(CLUSTER.getFirstHost(), "logged is neither empty nor a workspace");
    CLUSTER.waitForLogMessage(CLUSTER.getFirstHost(), "\"status\":422");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cat fixed/a",
        "cat fixed/large",
        "cat --json --rev 1 fixed/a",
        "cat absent",
        "cat --unknown",
        "blame fixed/a",
        "ls -rl fixed",
        "log --json fixed absent",
        "show --rev 2",
        "grep new fixed",
        "diff --from 1 --to 2",
        "checkout --json --rev 1 out fixed",
        "checkout out absent",
        "checkout --help"
      })
  void outputAndExitCodeEqualThoseOfAJvm(String arguments) {
    CommandResult hosted = createScript("\"$0\" " + arguments).run();
    CommandResult local =
        createScript("rm -rf out; \"$1\" " + arguments)
            .withVariable("PITON_URL", CLUSTER.getFirstHost().url())
            .run();
    assertThat(hosted.exitCode()).isEqualTo(local.exitCode());
    assertThat(hosted.stderr()).isEqualTo(local.stderr());
    assertThat(hosted.getStdout()).isEqualTo(local.getStdout());
  }

  @Test
  void checkoutHasTheJobsUmaskAndIsAWorkspace() throws IOException {
    String script =
        """
        umask 077
        "$0" checkout new/parent/out fixed >/dev/null
        cd new/parent/out
        echo edit >fixed/deep/file
        "$1" diff --name-status
        stat -c %a fixed/a fixed/deep
        ls -A ..
        """;
    assertThat(createScript(script).runSuccessfully().getStdout())
        .matches("added +fixed/deep/file\n600\n700\nout\n");
    assertThat(directory.resolve("new/parent/out/fixed/large")).hasContent(LARGE_TEXT);
  }

  @Test
  void launcherAloneSearchesMainInAWorkspaceAndWarns() {
    createScript("\"$0\" checkout out fixed/a --rev 1").runSuccessfully();

    CommandResult result = createScript("cd out; \"$0\" grep new fixed/a").runSuccessfully();

    assertThat(result.getStdout()).isEqualTo("fixed/a:2:new\n");
    assertThat(result.stderr()).contains("searches main", "no local edits");
    createScript("cd out; \"$0\" grep new HEAD").run().assertExitCode(2);
  }

  @Test
  void errorBeforeTheCommandStartsHasItsExitCode() {
    CommandResult result = createScript("PITON_TOKEN=invalid \"$0\" cat fixed/a").run();
    assertThat(result.assertExitCode(1).stderr()).contains("token");
    createScript("PITON_URL=unix://$PWD/absent \"$0\" cat fixed/a").run().assertExitCode(4);
    assertThat(createScript("\"$0\" status").run().assertExitCode(2).stderr())
        .contains("whole distribution");
  }

  @Test
  void hostThatIsDownStartsNoJvmUnlessThereIsAnotherUrl() {
    String socket = "PITON_URL=unix://$PWD/absent";
    createScript("PITON_JAVA_OPTIONS=-XX:+AbsentOption " + socket + " \"$1\" cat fixed/a")
        .run()
        .assertExitCode(4);
    createScript(socket + " \"$1\" cat --help").runSuccessfully();
    String urls = socket + "," + CLUSTER.getFirstHost().url();
    assertThat(createScript(urls + " \"$1\" cat fixed/a").runSuccessfully().getStdout())
        .isEqualTo("1\nnew\n");
  }

  @Test
  void failedWriteNamesItsFileAndLeavesNothing() {
    CommandResult result = createScript("ulimit -f 100; \"$0\" checkout out fixed").run();
    assertThat(result.assertExitCode(1).stderr()).contains("fixed/large: file too large");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void reusedDirectoryEqualsAnArchiveAfterRandomChanges() {
    Random random = new Random(3);
    for (int step = 0; step < 30; step++) {
      Map<String, String> files = new HashMap<>();
      for (int count = 1 + random.nextInt(step == 0 ? 200 : 3); count > 0; count--) {
        files.put(createPath(random), "step " + step);
      }
      CLUSTER.getApi().landFiles("Edit", files);
      String script =
          """
          if [ -d out ]; then mkdir -p "$(dirname "out/$DAMAGED")"; echo local >"out/$DAMAGED"; fi
          (cd "$WORKING"; $PREFIX "$0" checkout "$OLDPWD/out" random --clean)
          rm -rf expected; mkdir expected
          curl -fsS -H "Authorization: Bearer $PITON_TOKEN" "$HTTP_URL/v1/archive?path=random" | tar x -C expected
          diff -r -x .piton expected out
          test ! -e out/.piton/saved
          """;
      createScript(script)
          .withVariable("DAMAGED", createPath(random))
          .withVariable("WORKING", step % 3 == 2 ? "out" : ".")
          .withVariable("PREFIX", step % 2 == 0 ? "" : "taskset -c " + readFirstProcessor())
          .withVariable("HTTP_URL", CLUSTER.getFirstHost().url())
          .runSuccessfully();
    }
  }

  private static String createPath(Random random) {
    return "random/d" + random.nextInt(3) + "/d" + random.nextInt(4) + "/f" + random.nextInt(9);
  }

  private String readFirstProcessor() {
    return createScript("taskset -cp $$")
        .runSuccessfully()
        .getStdout()
        .replaceAll("(?s).*: (\\d+).*", "$1");
  }
}
