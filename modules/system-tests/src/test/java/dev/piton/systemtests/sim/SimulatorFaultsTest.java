package dev.piton.systemtests.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class SimulatorFaultsTest extends SimulatorTestBase {
  @Test
  void keepsPromisesUnderSuccessiveFaults() throws IOException {
    Path directory = scratch.getPath().resolve("faults");
    createCommand(
            "sim",
            "generate",
            directory,
            "--repository",
            repository,
            "--hosts",
            6,
            "--job-rate",
            10,
            "--duration",
            50,
            "--traces",
            "faults")
        .runSuccessfully();
    List<String> faults =
        List.of(
            "pause store-leader",
            "partition store-leader",
            "partition region:1",
            "slow central-cache",
            "kill host:2",
            "hang-disk store-leader",
            "wipe region-cache:1",
            "rollback store-follower",
            "kill central-cache",
            "corrupt store-leader");
    Deque<String> lines = new ArrayDeque<>(Files.readAllLines(directory.resolve("faults.jsonl")));
    lines.removeIf(line -> line.contains("\"op\":\"fault\""));
    List<String> merged = new ArrayList<>();
    for (int index = 0; index < faults.size(); index++) {
      int atMillis = 2000 + 5000 * index;
      while (Integer.parseInt(lines.getFirst().split("[:,]", -1)[1]) < atMillis) {
        merged.add(lines.removeFirst());
      }
      String[] fault = faults.get(index).split(" ", -1);
      merged.add(
          "{\"at_ms\":%d,\"op\":\"fault\",\"action\":\"%s\",\"target\":\"%s\",\"duration_ms\":1500,\"delay_ms\":50}"
              .formatted(atMillis, fault[0], fault[1]));
    }
    merged.addAll(lines);
    JsonNode report = runSimulation(Files.write(directory.resolve("faults.jsonl"), merged));
    assertThat(report.get("faults")).hasSameSizeAs(faults);
    assertThat(report.get("warnings").toString()).doesNotContain("fault ");
    assertThat(
            List.of(
                "/groups/stack/merge/count",
                "/counts/draft_read/ok",
                "/counts/watch/ok",
                "/counts/watch_event/changeset"))
        .allSatisfy(pointer -> assertThat(report.at(pointer).asInt(0)).isGreaterThan(20));
  }

  /** These faults last until the nodes have recovered, so they overlap on separate nodes. */
  @Test
  void keepsPromisesUnderMissedVoterChangeAndFailedWriteback() throws IOException {
    String faults =
        """
        {"at_ms":5000,"op":"fault","action":"change-voters","target":"store-follower","absence":"partition","add":1,"remove":1,"aftermath":"kill"}
        {"at_ms":5000,"op":"fault","action":"fail-writeback","target":"region-cache:1"}
        """;
    String jobs = Files.readString(scratch.getPath().resolve("busy.jsonl"));
    JsonNode report =
        runSimulation(Files.writeString(scratch.getPath().resolve("voters.jsonl"), jobs + faults));
    assertThat(report.get("faults")).hasSize(2);
    assertThat(report.get("warnings").toString()).doesNotContain("fault ");
  }
}
