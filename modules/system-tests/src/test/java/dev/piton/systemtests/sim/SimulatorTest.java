package dev.piton.systemtests.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.RunningCommand;
import dev.piton.systemtests.harness.ScratchDirectory;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class SimulatorTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(6);

  private static ScratchDirectory scratch;
  private static Path repository;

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

  @ParameterizedTest
  @ValueSource(strings = {"sdk", "container"})
  void answersAbsentPathsConflictsAndInvalidMerges(String preferredMode) throws IOException {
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

  @Test
  void checksHistoriesOfSeveralMachines() throws IOException {
    Path histories = Files.createDirectory(scratch.getPath().resolve("histories"));
    try (TestCluster cluster = TestCluster.start("--stores", 1, "--regions", 3, "--hosts", 1)) {
      cluster.createCommand("import", repository).runSuccessfully();
      Path trace = scratch.getPath().resolve("busy.jsonl");
      Path shares = scratch.getPath().resolve("shares");
      createCommand(
              "sim", "split", shares, "--deployment", cluster.getDirectory(), "--trace", trace)
          .runSuccessfully();
      String reference = findUnusedUdpAddress();
      long start = Instant.now().getEpochSecond() + 30;
      List<RunningCommand> replays =
          Stream.of("host-0", "host-1", "host-2")
              .map(node ->
                  cluster
                      .createCommand(
                          "sim",
                          "replay",
                          "--deployment",
                          cluster.getDirectory(),
                          "--node",
                          node,
                          "--trace",
                          node.equals("host-1") ? trace : shares,
                          "--clock-reference",
                          reference,
                          "--clock-listen",
                          node.equals("host-0") ? reference : findUnusedUdpAddress(),
                          "--start",
                          start,
                          "--warm-up",
                          1,
                          "--history",
                          histories.resolve(node + ".jsonl.gz"))
                      .start())
              .toList();
      try {
        replays.forEach(replay -> replay.waitForExit().assertExitCode(0));
      } finally {
        replays.forEach(RunningCommand::close);
      }
    }
    JsonNode report =
        createCommand("sim", "check", histories, "--repository", repository, "--json")
            .runSuccessfully()
            .parseJson();
    assertThat(report.get("regions")).hasSize(3);
    assertThat(report.at("/counts/clock_probe")).hasSize(1);
    assertThat(report.get("warnings").toString()).doesNotContain("clock");
    assertThat(report.get("clock_offsets"))
        .hasSize(4)
        .allMatch(offset -> offset.get("min_ms").asDouble() <= offset.get("max_ms").asDouble());
    Files.delete(histories.resolve("host-1.jsonl.gz"));
    assertThat(
            createCommand("sim", "check", histories, "--repository", repository)
                .run()
                .assertExitCode(1)
                .stderr())
        .contains("but the trace has");
  }

  private static String findUnusedUdpAddress() {
    try (DatagramSocket socket = new DatagramSocket(0, InetAddress.ofLiteral("127.0.0.1"))) {
      return "127.0.0.1:" + socket.getLocalPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static JsonNode runSimulation(Path trace, Object... options) {
    Stream<Object> arguments =
        Stream.of(
            "sim",
            "run",
            "--repository",
            repository,
            "--trace",
            trace,
            "--json",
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
    JsonNode report = result.parseJson();
    assertThat(result.exitCode())
        .as(
            "exit code, with promises=%s, failures=%s and stderr: %s",
            report.path("promises"), report.path("failures"), result.stderr())
        .isZero();
    return report;
  }

  private static TestCommand createCommand(Object... arguments) {
    return TestCommand.of(Distribution.getExecutable(), arguments).withTimeout(TIMEOUT);
  }
}
