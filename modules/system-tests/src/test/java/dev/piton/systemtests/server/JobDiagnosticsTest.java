package dev.piton.systemtests.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a host's log says about a job's reads, and what a job learns in an outage. */
class JobDiagnosticsTest {
  @Test
  void logNamesWhatWasReadAndErrorNamesTheLastKnownTip() throws IOException {
    try (TestCluster cluster = TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1)) {
      TestNode host = cluster.getFirstHost();
      String tip = cluster.getApi().landFiles("add", Map.of("secrets/key", "text"));
      cluster.stopNode(host, Signal.KILL);
      cluster.startNode(host, Map.of("PITON_DEBUG", "1"));
      cluster.waitUntilReady(host);
      Path log = cluster.getDirectory().resolve("logs/" + host.name() + ".log");
      List<String> urls = List.of(host.socketUrl(), host.url());

      for (String url : urls) {
        for (String command :
            List.of(
                "cat secrets/key",
                "cat secrets/key --rev 1",
                "grep text secrets",
                "checkout " + cluster.allocatePath() + " secrets")) {
          int lineCount = Files.readAllLines(log).size();
          cluster
              .createCommand((Object[]) command.split(" "))
              .withVariable("PITON_URL", url)
              .runSuccessfully();
          Polling.waitUntil(
              "a log line of " + command + " through " + url,
              () ->
                  Files.readAllLines(log).stream()
                      .skip(lineCount)
                      .anyMatch(line -> line.contains(tip) && line.contains("secrets")));
        }
      }

      cluster.stopNode(cluster.getNodes("store").getFirst(), Signal.KILL);
      assertThat(
              urls.parallelStream()
                  .map(url ->
                      cluster
                          .createCommand("checkout", cluster.allocatePath())
                          .withVariable("PITON_URL", url)
                          .run()
                          .assertExitCode(4)
                          .stderr()))
          .allMatch(error -> error.contains("last_known=" + tip));
      Polling.waitUntil(
          "a log line of the checkout's wait for main",
          () ->
              Files.readAllLines(log).stream()
                  .anyMatch(
                      line -> line.contains("\"status\":503") && line.contains("main_wait_ms")));
    }
  }
}
