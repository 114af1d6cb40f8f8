package dev.piton.systemtests.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A small simulation with given faults, in which every node is polled for main. */
final class ObservedSimulation {
  private ObservedSimulation() {}

  /** Returns the report. Fails if a promise was broken, or a fault could not be injected. */
  static JsonNode runWithFaults(Path directory, String faults, int durationSeconds, String options)
      throws IOException {
    runSimulator(
        directory,
        "generate . --scale 0.005 --hosts 3 --job-rate 20 --traces busy --duration "
            + durationSeconds);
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
                "run --repository repo.git --trace busy.jsonl --region-caches 1 --warm-up 0 --observe-main --json "
                    + options)
            .parseJson();

    assertThat(report.get("warnings").toString()).doesNotContain("fault ");
    assertThat(report.at("/counts/observation").propertyNames())
        .contains("main", "rebase", "sequence", "status");
    return report;
  }

  private static CommandResult runSimulator(Path directory, String arguments) {
    return SimulatorTest.createCommand((Object[]) ("sim " + arguments).split(" ", -1))
        .inDirectory(directory)
        .runSuccessfully();
  }
}
