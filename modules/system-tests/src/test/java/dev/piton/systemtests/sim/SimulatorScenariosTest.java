package dev.piton.systemtests.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class SimulatorScenariosTest extends SimulatorTestBase {
  @Test
  void demoPrintsCheckedResults() {
    assertThat(createCommand("demo").runSuccessfully().getStdout())
        .contains("checkout", "monotonic-main", "PASSED");
  }

  @Test
  void comparesNaiveDesignsWithPiton() {
    JsonNode rows =
        createCommand(
                "sim",
                "compare",
                "--stampede-jobs",
                12,
                "--write-duration",
                1,
                "--writers",
                12,
                "--rounds",
                1,
                "--round-trip",
                10,
                "--json")
            .runSuccessfully()
            .parseJson()
            .get("rows");
    JsonNode attempts = findRow(rows, "attempts per land");
    assertThat(attempts.at("/naive/0").asDouble()).isGreaterThan(1);
    assertThat(attempts.at("/piton/0").asDouble()).isEqualTo(1);
    JsonNode roundTrips = findRow(rows, "round trips at depth 15");
    assertThat(roundTrips.at("/naive/0").asDouble()).isEqualTo(18);
    assertThat(roundTrips.at("/piton/0").asDouble()).isEqualTo(1);
    JsonNode objects = findRow(rows, "objects sent by stores");
    assertThat(objects.at("/piton/0").asDouble()).isLessThan(objects.at("/naive/0").asDouble());
  }

  private static JsonNode findRow(JsonNode rows, String measure) {
    return rows.valueStream()
        .filter(row -> row.get("measure").asString().equals(measure))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void comparesRepositorySizesAndReplacesStore() {
    JsonNode report =
        createCommand(
                "sim",
                "scale",
                scratch.getPath().resolve("scale"),
                "--small-scale",
                0.005,
                "--scale",
                0.02,
                "--samples",
                2,
                "--rounds",
                1,
                "--idle-timeout",
                0,
                "--json")
            .runSuccessfully()
            .parseJson();
    assertThat(report.get("latencies"))
        .hasSize(15)
        .allMatch(row -> row.get("large_p50_ms").asDouble() > 0);
    assertThat(report.at("/large/replacement_merges").asInt()).isPositive();
  }
}
