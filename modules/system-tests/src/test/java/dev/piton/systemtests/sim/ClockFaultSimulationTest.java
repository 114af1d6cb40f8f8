package dev.piton.systemtests.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.ScratchDirectory;
import java.io.IOException;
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
      JsonNode report =
          ObservedSimulation.runWithFaults(
              scratch.getPath(), faults, 7, "--stores 1 --centrals 1" + extraOptions);

      assertThat(report.get("faults")).hasSize(2);
    }
  }
}
