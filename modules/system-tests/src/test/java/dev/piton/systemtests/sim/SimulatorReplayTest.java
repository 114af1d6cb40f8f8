package dev.piton.systemtests.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.RunningCommand;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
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
      List<String> lines =
          new ArrayList<>(Files.readAllLines(scratch.getPath().resolve("busy.jsonl")));
      int middle = lines.size() / 2;
      lines.add(middle, lines.get(middle).split(",", 2)[0] + ",\"host\":2,\"op\":\"replace\"}");
      Path trace = Files.write(scratch.getPath().resolve("replaced.jsonl"), lines);
      TestNode replaced = cluster.getNodes("host").getLast();
      String replaceCommand =
          "kill -KILL %d; rm -rf '%s'; until '%s' cluster start '%s' host-2; do sleep 0.1; done"
              .formatted(
                  cluster.getProcess(replaced).pid(),
                  replaced.dataDirectory(),
                  Distribution.getExecutable(),
                  cluster.getDirectory());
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
                          "--replace-command",
                          replaceCommand,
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
        // The test cluster does not know the process that the replace command started.
        cluster.runClusterCommand("down");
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
    assertThat(report.at("/counts/replacement").toString()).isEqualTo("{\"ok\":1}");
    assertThat(report.at("/groups/new_host/checkout/count").asInt(0)).isPositive();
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
