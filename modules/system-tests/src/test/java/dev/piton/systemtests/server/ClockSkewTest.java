package dev.piton.systemtests.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A step of the leader's wall clock, injected with libfaketime. */
class ClockSkewTest {
  private static final Path LIBRARY =
      Path.of("/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1");

  @Test
  void leaderWhoseClockPassesTheTokenExpiryKeepsServingAndHandsOver() throws IOException {
    assumeTrue(Files.exists(LIBRARY), "libfaketime is not installed");
    try (TestCluster cluster = TestCluster.startSmall()) {
      TestNode store = cluster.getNodes("store").getFirst();
      Path offsetFile = Files.writeString(cluster.allocatePath(), "+0");
      cluster.stopNode(store, Signal.TERM);
      cluster.startNode(
          store,
          Map.of(
              "LD_PRELOAD", LIBRARY.toString(),
              "FAKETIME_TIMESTAMP_FILE", offsetFile.toString(),
              "FAKETIME_CACHE_DURATION", "1",
              "FAKETIME_DONT_FAKE_MONOTONIC", "1",
              "FAKETIME_FORCE_MONOTONIC_FIX", "0"));
      cluster.waitUntilReady(store);
      cluster.createCommand("store", "handover", store.name()).runSuccessfully();

      String token =
          cluster
              .createCommand(
                  "token",
                  "issue",
                  cluster.getDirectory(),
                  "--subject",
                  "ci",
                  "--land",
                  ".",
                  "--expires-in",
                  "1h")
              .runSuccessfully()
              .getStdout()
              .strip();
      HttpApi host = new HttpApi(cluster.getFirstHost().url(), token);
      HttpApi skewedStore = new HttpApi(store.url(), token);
      assertThat(cluster.findLeader()).isEqualTo(store);

      Files.move(
          Files.writeString(cluster.allocatePath(), "+40d"),
          offsetFile,
          StandardCopyOption.ATOMIC_MOVE);
      String tip = host.readTip();
      long deadlineNanos = System.nanoTime() + Polling.DEFAULT_TIMEOUT.toNanos();
      while (skewedStore.getJson("/v1/status").get("leader").asBoolean()) {
        assertThat(System.nanoTime() - deadlineNanos).as("timeout of the handover").isNegative();
        List<?> files = List.of(Map.of("path", "file", "content", tip));
        tip = CheckedLoad.landUntilSettled(host, Changes.createChange(tip, files));
      }

      cluster.waitForLogMessage(store, "disagrees with a majority of the stores; handing");
      assertThat(cluster.findLeader()).isNotEqualTo(store);
      assertThat(skewedStore.readMetric("clock_skew_seconds"))
          .isCloseTo((double) Duration.ofDays(40).toSeconds(), within(10.0));
      assertThat(host.getJson("/v1/log?limit=1000").get("changesets"))
          .isNotEmpty()
          .allSatisfy(changeset ->
              assertThat(OffsetDateTime.parse(changeset.get("time").asString()).toInstant())
                  .isBefore(Instant.now().plusSeconds(60)));
    }
  }
}
