package dev.piton.systemtests.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.RunningCommand;
import dev.piton.systemtests.harness.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class SimulatorReplayTest extends SimulatorTestBase {
  @Test
  void checksHistoriesOfSeveralMachines() throws IOException {
    Path histories = Files.createDirectory(scratch.getPath().resolve("histories"));
    Path shares = scratch.getPath().resolve("shares");
    try (TestCluster cluster = TestCluster.start("--stores", 1, "--regions", 3, "--hosts", 1)) {
      cluster.createCommand("import", repository).runSuccessfully();
      Path trace = scratch.getPath().resolve("busy.jsonl");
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
    Path packed = histories.resolve("host-2.packed");
    createCommand("sim", "pack", histories.resolve("host-2.jsonl.gz"), packed, "--trace", shares)
        .runSuccessfully();
    Files.delete(histories.resolve("host-2.jsonl.gz"));
    createCommand("sim", "check", histories, "--repository", repository).run().assertExitCode(2);
    JsonNode report =
        createCommand(
                "sim", "check", histories, "--repository", repository, "--trace", shares, "--json")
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
}
