package dev.piton.systemtests.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.ScratchDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class ClockFaultSimulationTest {
  private static final String FAULTS =
      """
      {"at_ms":3000,"op":"fault","action":"freeze","target":"region-cache:1","duration_ms":500}
      {"at_ms":3000,"op":"fault","action":"step-clock","target":"region:2","offset_ms":-60000,"duration_ms":1000}
      """;

  /**
   * A whole region, and then the leader with the central cache, stop together with their clocks.
   */
  private static final String SUSPEND_FAULTS =
      """
      {"at_ms":3000,"op":"fault","action":"freeze","target":"region:1","duration_ms":1000}
      {"at_ms":5000,"op":"fault","action":"freeze","target":"region:0","duration_ms":1000}
      """;

  @Test
  void everyReadIsCurrentUnderClockFaults() throws IOException {
    checkSimulation(FAULTS, "");
  }

  @Test
  void mainOnlyAdvancesAcrossSuspendsAndAsymmetricPaths() throws IOException {
    checkSimulation(SUSPEND_FAULTS, " --one-way-delays 1=172/30,2=30/172");
  }

  private static void checkSimulation(String faults, String extraOptions) throws IOException {
    try (ScratchDirectory scratch = ScratchDirectory.create()) {
      Path directory = scratch.getPath();
      runSimulator(
          directory, "generate . --scale 0.005 --hosts 3 --job-rate 20 --duration 7 --traces busy");
      Path trace = directory.resolve("busy.jsonl");
      Files.write(
          trace,
          Stream.concat(Files.readAllLines(trace).stream(), faults.lines())
              .sorted(
                  Comparator.comparingDouble(line -> Double.parseDouble(line.split("[:,]", 3)[1])))
              .toList());

      JsonNode report =
          runSimulator(
                  directory,
                  "run --repository repo.git --trace busy.jsonl --stores 1 --centrals 1 --region-caches 1 --warm-up 0 --observe-main --json"
                      + extraOptions)
              .parseJson();

      assertThat(report.get("faults")).hasSize(2);
      assertThat(report.get("warnings").toString()).doesNotContain("fault ");
      assertThat(report.at("/counts/observation").propertyNames())
          .contains("main", "rebase", "sequence", "status");
    }
  }

  private static CommandResult runSimulator(Path directory, String arguments) {
    return SimulatorTest.createCommand((Object[]) ("sim " + arguments).split(" ", -1))
        .inDirectory(directory)
        .runSuccessfully();
  }
}
