package dev.piton.systemtests.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.ScratchDirectory;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The release files work outside the checkout. */
@Tag("rebuilds-distribution")
class PackagingTest {
  @AutoClose private static final ScratchDirectory SCRATCH = ScratchDirectory.create();
  private static Path archive;
  private static Path sdk;

  @BeforeAll
  static void buildPackages() {
    Path checkout = Distribution.getCheckout();
    List<String> paths =
        TestCommand.of(checkout.resolve("scripts/package"))
            .withTimeout(Duration.ofMinutes(15))
            .runSuccessfully()
            .getStdout()
            .lines()
            .toList();
    archive = checkout.resolve(paths.get(0));
    sdk = checkout.resolve(paths.get(1));
  }

  @Test
  void unpackedArchiveRunsAClusterAndTheSdkExampleUsesIt() throws IOException {
    Path directory = Files.createDirectory(SCRATCH.getPath().resolve("name with spaces"));
    TestCommand.of("tar", "-xzf", archive, "-C", directory).runSuccessfully();
    Path link =
        Files.createSymbolicLink(directory.resolve("link"), directory.resolve("piton/bin/piton"));
    assertThat(
            TestCommand.of(
                    "grep",
                    "-rlF",
                    Distribution.getCheckout() + "/",
                    directory.resolve("piton"),
                    "--exclude=*.aot")
                .run()
                .assertExitCode(1)
                .getStdout())
        .isEmpty();

    try (TestCluster cluster =
        TestCluster.startFrom(link, "--stores", 1, "--regions", 1, "--hosts", 1)) {
      assertThat(cluster.getProcess(cluster.getFirstHost()).info().command())
          .contains(directory.toRealPath() + "/piton/runtime/bin/java");
      Path javaBin = Path.of(System.getProperty("java.home"), "bin");
      String classPath = sdk.resolve("lib") + "/*:" + directory;
      TestCommand.of(
              javaBin.resolve("javac"),
              "-cp",
              classPath,
              "-d",
              directory,
              Distribution.getCheckout().resolve("examples/LandAndCheckOut.java"))
          .runSuccessfully();
      CommandResult landed =
          TestCommand.of(
                  javaBin.resolve("java"),
                  "--enable-native-access=ALL-UNNAMED",
                  "-cp",
                  classPath,
                  "LandAndCheckOut",
                  "from-sdk")
              .inDirectory(directory)
              .withVariables(cluster.getClientVariables())
              .runSuccessfully();

      CommandResult checkedOut =
          cluster.createCommand("checkout", directory.resolve("from-command")).runSuccessfully();
      assertThat(checkedOut.getStdout()).isEqualTo(landed.getStdout());
      assertThat(directory.resolve("from-command/notes/latest.txt"))
          .hasSameBinaryContentAs(directory.resolve("from-sdk/notes/latest.txt"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"model", "api", "client", "query", "workspace"})
  void sdkArtifactHasSourcesAndJavadoc(String module) throws IOException {
    try (Stream<Path> files = Files.walk(sdk.resolve("repository/dev/piton/piton-" + module))) {
      assertThat(files.map(file -> file.getFileName().toString().replaceFirst("-[0-9.]*[0-9]", "")))
          .containsAll(
              Stream.of(".pom", ".jar", "-sources.jar", "-javadoc.jar")
                  .map(suffix -> "piton-" + module + suffix)
                  .toList());
    }
  }

  @Test
  void completionScriptCompletesCommands() {
    String script =
        "source <(\"$0\" completion); COMP_WORDS=(piton chec); COMP_CWORD=1; COMP_LINE='piton chec'; _complete_piton; echo ${COMPREPLY[*]}";
    assertThat(
            TestCommand.of("bash", "-c", script, Distribution.getExecutable())
                .runSuccessfully()
                .getStdout())
        .isEqualTo("checkout\n");
  }
}
