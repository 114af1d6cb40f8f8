package dev.piton.systemtests.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.ScratchDirectory;
import dev.piton.systemtests.harness.TestCommand;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import tools.jackson.databind.JsonNode;

/**
 * A generated repository and trace. The tests are in several classes, so that they run in parallel
 * JVMs.
 */
abstract class SimulatorTestBase {
  private static final Duration TIMEOUT = Duration.ofMinutes(6);
  private static final Pattern KEPT_DIRECTORY =
      Pattern.compile("(?m)^Keeping (/.*/piton-sim\\d+)$");

  static ScratchDirectory scratch;
  static Path repository;

  @BeforeAll
  static void generateRepositoryAndTrace() {
    scratch = ScratchDirectory.create();
    repository = scratch.getPath().resolve("repo.git");
    createCommand(
            "sim",
            "generate",
            scratch.getPath(),
            "--scale",
            0.01,
            "--hosts",
            3,
            "--job-rate",
            10,
            "--duration",
            5,
            "--traces",
            "busy")
        .runSuccessfully();
  }

  @AfterAll
  static void deleteScratchDirectory() {
    scratch.close();
  }

  static JsonNode runSimulation(Path trace, Object... options) {
    Stream<Object> arguments =
        Stream.of(
            "sim",
            "run",
            "--repository",
            repository,
            "--trace",
            trace,
            "--json",
            "--keep",
            "--warm-up",
            1,
            "--stores",
            3,
            "--centrals",
            1,
            "--region-caches",
            1);
    CommandResult result =
        createCommand(Stream.concat(arguments, Stream.of(options)).toArray()).run();
    // Closing retains the nodes' logs for the report of a failure.
    KEPT_DIRECTORY
        .matcher(result.stderr())
        .results()
        .forEach(match -> ScratchDirectory.adoptDirectory(Path.of(match.group(1))).close());
    assertThat(result.stdoutBytes())
        .as("the report, with stderr: %s", result.stderr())
        .isNotEmpty();
    JsonNode report = result.parseJson();
    assertThat(result.exitCode())
        .as(
            "exit code, with promises=%s, failures=%s and stderr: %s",
            report.path("promises"), report.path("failures"), result.stderr())
        .isZero();
    return report;
  }

  static TestCommand createCommand(Object... arguments) {
    return TestCommand.of(Distribution.getExecutable(), arguments).withTimeout(TIMEOUT);
  }
}
