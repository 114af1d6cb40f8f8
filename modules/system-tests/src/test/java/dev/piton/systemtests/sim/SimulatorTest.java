package dev.piton.systemtests.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class SimulatorTest extends SimulatorTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"sdk", "container"})
  void reportsAbsentPathsConflictsAndInvalidMerges(String preferredMode) throws IOException {
    String jobMode =
        preferredMode.equals("container") && !JobContainerTest.canCreateNamespaces()
            ? "process"
            : preferredMode;
    Path trace =
        Files.writeString(
            scratch.getPath().resolve("odd.jsonl"),
            """
            {"at_ms":0,"host":0,"op":"merge","files":[{"path":"d/-a b","action":"add","size":900,"seed":1},{"path":"d/big.bin","action":"add","size":3000000,"seed":2},{"path":"d/empty","action":"add","size":0,"seed":3}]}
            {"at_ms":0,"host":1,"op":"merge","files":[{"path":"absent","action":"delete"}]}
            {"at_ms":0,"host":2,"op":"merge","files":[{"path":"../x","action":"add","size":5,"seed":1}]}
            {"at_ms":4000,"host":0,"op":"merge","base_lag":1000000,"files":[{"path":"d/-a b","action":"edit","size":50,"seed":4}]}
            {"at_ms":4000,"host":1,"op":"checkout","paths":[]}
            {"at_ms":4000,"host":2,"op":"checkout","paths":["d","d/empty"]}
            {"at_ms":4000,"host":2,"op":"checkout","paths":["d","absent"]}
            {"at_ms":4000,"host":1,"op":"cat","path":"d"}
            {"at_ms":4000,"host":1,"op":"cat","path":"d/big.bin"}
            {"at_ms":4000,"host":0,"op":"cat","path":"d/empty","lag":1}
            {"at_ms":4000,"host":1,"op":"blame","path":"d/big.bin"}
            {"at_ms":4000,"host":1,"op":"blame","path":"d/-a b"}
            {"at_ms":4000,"host":1,"op":"blame","path":"d/empty"}
            """);
    JsonNode report = runSimulation(trace, "--jobs", jobMode);
    assertThat(report.get("operations").valueStream())
        .allMatch(latency -> latency.get("error_count").asInt() == 0);
    assertThat(report.at("/counts/merge").toString())
        .isEqualTo("{\"conflict\":1,\"invalid\":2,\"ok\":1}");
    assertThat(report.at("/counts/checkout/ok").asInt()).isEqualTo(2);
  }

  @Test
  void reportsHighestRateThatMeetsCriterion() {
    JsonNode report =
        runSimulation(scratch.getPath().resolve("busy.jsonl"), "--max-rate-p99", 60_000);
    assertThat(report.at("/setup/criterion").asString()).contains("60000 ms");
    assertThat(report.at("/setup/max_rate").asString()).contains("100.0% of the reads");
  }
}
