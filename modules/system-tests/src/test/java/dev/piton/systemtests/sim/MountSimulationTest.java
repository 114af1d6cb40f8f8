package dev.piton.systemtests.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.MountSupport;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class MountSimulationTest extends SimulatorTestBase {
  @Test
  void mountedJobsReadExactContentUnderFaults() throws IOException {
    MountSupport.assumeMountsAreAvailable();
    List<String> lines =
        new ArrayList<>(Files.readAllLines(scratch.getPath().resolve("busy.jsonl")));
    List<String> faults = List.of("kill host:0", "wipe host:1", "kill region-cache:2");
    for (int index = 0; index < faults.size(); index++) {
      String[] fault = faults.get(index).split(" ", -1);
      lines.add(
          "{\"at_ms\":%d,\"op\":\"fault\",\"action\":\"%s\",\"target\":\"%s\",\"duration_ms\":1000}"
              .formatted(3000 + 500 * index, fault[0], fault[1]));
    }
    lines.sort(Comparator.comparingInt(line -> Integer.parseInt(line.split("[:,]", -1)[1])));
    JsonNode report =
        runSimulation(
            Files.write(scratch.getPath().resolve("mounts.jsonl"), lines), "--jobs", "mount");
    assertThat(report.get("faults")).hasSameSizeAs(faults);
    assertThat(report.at("/counts/checkout/ok").asInt(0)).isGreaterThan(5);
  }
}
