package dev.piton.systemtests.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.MountSupport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class LargeJobSimulationTest extends SimulatorTestBase {
  private static final List<String> PATTERNS = List.of("all", "tenth", "chain");
  private static final List<String> ACCESSES = List.of("checkout", "mount", "lazy-mount");
  private static final List<String> GIT_ACCESSES = List.of("git-hint", "git-view", "git-plain");

  @Test
  void gitJobsWithoutProcessesAreRefusedBeforeTheRun() throws IOException {
    Path trace =
        Files.writeString(
            scratch.getPath().resolve("git.jsonl"),
            "{\"at_ms\":0,\"host\":0,\"op\":\"checkout\",\"paths\":[],\"via\":\"git-plain\"}");

    assertThat(
            createCommand("sim", "run", "--repository", repository, "--trace", trace)
                .run()
                .assertExitCode(1)
                .stderr())
        .contains("has Git jobs, which need --jobs process");
  }

  @Test
  void everyKindOfLargeJobAgreesWithTheModel() throws IOException {
    MountSupport.assumeMountsAreAvailable();
    // The sizes cover every padding of SHA-1, and the name every length of a UTF-8 sequence.
    String files =
        IntStream.rangeClosed(0, 130)
            .mapToObj(size ->
                "{\"path\":\"é/€/😀%d.bin\",\"action\":\"add\",\"size\":%d,\"seed\":1}"
                    .formatted(size, size))
            .collect(Collectors.joining(","));
    List<String> lines = new ArrayList<>();
    lines.add("{\"at_ms\":0,\"host\":0,\"op\":\"merge\",\"files\":[" + files + "]}");
    for (String reads : PATTERNS) {
      for (String via : ACCESSES) {
        for (String paths : List.of("", "\"é\",\"é/€\",\"third_party\"", "\"absent\"")) {
          lines.add(
              "{\"at_ms\":%d,\"host\":%d,\"op\":\"large\",\"paths\":[%s],\"reads\":\"%s\",\"via\":\"%s\",\"sample\":%d}"
                  .formatted(
                      2000 + 100 * lines.size(),
                      lines.size() / 3 % 3,
                      paths,
                      reads,
                      via,
                      lines.size() % 10));
        }
      }
    }

    // Host 0 has jobs in flight when it is replaced, and the next are due before it is back.
    lines.add("{\"at_ms\":5000,\"host\":0,\"op\":\"replace\"}");
    for (String via : GIT_ACCESSES) {
      for (String paths : List.of("", "\"third_party\"")) {
        lines.add(
            "{\"at_ms\":5100,\"host\":0,\"op\":\"checkout\",\"paths\":[%s],\"via\":\"%s\"}"
                .formatted(paths, via));
      }
    }

    JsonNode report =
        runSimulation(
            Files.write(scratch.getPath().resolve("large.jsonl"), lines),
            "--jobs",
            "container",
            "--tar-peer",
            6,
            "--host-cache",
            64);

    assertThat(report.at("/counts/large/ok").asInt(0)).isGreaterThanOrEqualTo(9);
    assertThat(report.at("/counts/large/rejected").asInt(0)).isGreaterThanOrEqualTo(9);
    assertThat(report.at("/counts/replacement").toString()).isEqualTo("{\"ok\":1}");
    assertThat(report.at("/groups/new_host/checkout/count").asInt(0)).isEqualTo(6);
    assertThat(report.at("/counts/checkout/ok").asInt(0)).isEqualTo(6);
    assertThat(report.get("tar_ratios")).isNotEmpty();
    assertThat(report.get("warnings").toString()).doesNotContain("other files");
    for (String reads : PATTERNS) {
      for (String via : ACCESSES) {
        assertThat(
                report.get("groups").path("large/" + reads + "/" + via).at("/large/count").asInt(0))
            .isEqualTo(3);
      }
    }
  }
}
