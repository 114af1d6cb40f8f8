package dev.piton.systemtests.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.ScratchDirectory;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The stores span three regions whose round trips are 40, 90 and 140 ms. */
class RegionFaultsTest {
  private static final String LAYOUT =
      "--store-regions 3 --leader-region 0 --centrals 3 --one-way-delays 1=20/20,2=70/70";

  private static final String REGION_FAULTS =
      """
      {"at_ms":1000,"op":"fault","action":"partition","target":"region:0","direction":"inbound","duration_ms":3000}
      {"at_ms":6000,"op":"fault","action":"slow","target":"region:1","delay_ms":300,"duration_ms":3000}
      {"at_ms":11000,"op":"fault","action":"partition","target":"region:2","duration_ms":2000}
      {"at_ms":15000,"op":"fault","action":"rollback","target":"region:0","duration_ms":3000}
      """;

  private static final String MEMBERSHIP_FAULTS =
      """
      {"at_ms":1000,"op":"fault","action":"change-voters","target":"store-follower","absence":"partition","add":1,"remove":0,"aftermath":"rollback","duration_ms":1000}
      """;

  @Test
  void noPromiseBreaksWhileEachRegionFailsInTurn() throws IOException {
    JsonNode report = runSimulation(REGION_FAULTS, 21, "--stores 5 " + LAYOUT);

    assertThat(report.get("faults")).hasSize(4);
  }

  @Test
  void noPromiseBreaksWhenDisksRollBackAfterAChangeOfVotersAcrossRegions() throws IOException {
    JsonNode report = runSimulation(MEMBERSHIP_FAULTS, 15, "--stores 3 " + LAYOUT);

    assertThat(report.get("faults")).hasSize(1);
  }

  private static JsonNode runSimulation(String faults, int durationSeconds, String options)
      throws IOException {
    try (ScratchDirectory scratch = ScratchDirectory.create()) {
      return ObservedSimulation.runWithFaults(scratch.getPath(), faults, durationSeconds, options);
    }
  }
}
