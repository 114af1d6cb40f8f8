package dev.piton.systemtests.server;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Wrong wall clocks, injected with libfaketime. */
class ClockSkewTest {
  private static final Path LIBRARY =
      Path.of("/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1");

  @Test
  void hostThatStartsWithASlowClockRejectsAnExpiredToken() throws IOException {
    assumeTrue(Files.exists(LIBRARY), "libfaketime is not installed");
    try (TestCluster cluster = TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1)) {
      TestNode host = cluster.getFirstHost();
      TestNode region = cluster.getNodes("region").getFirst();
      String target =
          "/v1/file?path=a&rev=" + cluster.getApi().landFiles("Add a", Map.of("a", "text"));
      String token = issueToken(cluster, "1s");
      Polling.waitUntil("the expiry", () -> readStatus(host, token, target) == 401);
      assertThat(readStatus(host, cluster.getToken(), target)).isEqualTo(200);
      Map<String, String> variables =
          createClockVariables(Files.writeString(cluster.allocatePath(), "-600"));
      Path record = host.dataDirectory().resolve("clock");

      cluster.stopNode(host, Signal.TERM);
      Files.deleteIfExists(record);
      cluster.startNode(host, variables);
      assertThat(readStatus(host, token, target)).as("with an upstream").isEqualTo(401);

      Polling.waitUntil("the record of the time", () -> Files.exists(record));
      cluster.stopNode(region, Signal.KILL);
      cluster.stopNode(host, Signal.TERM);
      cluster.startNode(host, variables);
      assertThat(readStatus(host, token, target)).as("in an outage").isEqualTo(401);
      assertThat(readStatus(host, cluster.getToken(), target)).isEqualTo(200);
      Instant outageTime = Instant.now();
      Polling.waitUntil(
          "a record of the outage's time, for the next boot",
          () -> Instant.parse(Files.readAllLines(record).get(3)).isAfter(outageTime));
    }
  }

  /** To the host, a step of its wall clock is the same as a pause that stops its boot clock. */
  @Test
  void hostWhoseWallClockJumpsPastTheExpiryAsksItsUpstream() throws IOException {
    assumeTrue(Files.exists(LIBRARY), "libfaketime is not installed");
    try (TestCluster cluster = TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1)) {
      TestNode host = cluster.getFirstHost();
      List<TestNode> regions = cluster.getNodes("region");
      String target =
          "/v1/file?path=a&rev=" + cluster.getApi().landFiles("Add a", Map.of("a", "text"));
      String token = issueToken(cluster, "1h");
      Path offsetFile = Files.writeString(cluster.allocatePath(), "+0");
      cluster.stopNode(host, Signal.TERM);
      cluster.startNode(host, createClockVariables(offsetFile));
      assertThat(readStatus(host, token, target)).isEqualTo(200);

      regions.forEach(region -> cluster.stopNode(region, Signal.KILL));
      replaceOffset(cluster, offsetFile, "+2h");
      Polling.waitUntil("a 503 in the outage", () -> readStatus(host, token, target) == 503);
      assertThat(readStatus(host, cluster.getToken(), target)).as("a later expiry").isEqualTo(200);

      regions.forEach(cluster::startNode);
      Polling.waitUntil("the upstream's time", () -> readStatus(host, token, target) == 200);
    }
  }

  private static void replaceOffset(TestCluster cluster, Path offsetFile, String offset)
      throws IOException {
    Files.move(
        Files.writeString(cluster.allocatePath(), offset),
        offsetFile,
        StandardCopyOption.ATOMIC_MOVE);
  }

  private static int readStatus(TestNode node, String token, String target) {
    HttpApi api = new HttpApi(node.url(), token);
    return Polling.waitForValue(
        "the first response",
        Polling.DEFAULT_TIMEOUT,
        () -> Optional.of(api.sendRequest("GET", target, new byte[0]).statusCode()));
  }

  private static String issueToken(TestCluster cluster, String lifetime) {
    return cluster
        .createCommand(
            "token",
            "issue",
            cluster.getDirectory(),
            "--subject",
            "ci",
            "--land",
            ".",
            "--expires-in",
            lifetime)
        .runSuccessfully()
        .getStdout()
        .strip();
  }

  private static Map<String, String> createClockVariables(Path offsetFile) {
    return Map.of(
        "LD_PRELOAD", LIBRARY.toString(),
        "FAKETIME_TIMESTAMP_FILE", offsetFile.toString(),
        "FAKETIME_CACHE_DURATION", "1",
        "FAKETIME_DONT_FAKE_MONOTONIC", "1",
        "FAKETIME_FORCE_MONOTONIC_FIX", "0");
  }

  @Test
  void leaderWhoseClockPassesTheTokenExpiryKeepsServingAndHandsOver() throws IOException {
    assumeTrue(Files.exists(LIBRARY), "libfaketime is not installed");
    try (TestCluster cluster = TestCluster.startSmall()) {
      TestNode store = cluster.getNodes("store").getFirst();
      Path offsetFile = Files.writeString(cluster.allocatePath(), "+0");
      cluster.stopNode(store, Signal.TERM);
      cluster.startNode(store, createClockVariables(offsetFile));
      cluster.waitUntilReady(store);
      String token = issueToken(cluster, "1h");
      HttpApi host = new HttpApi(cluster.getFirstHost().url(), token);
      HttpApi skewedStore = new HttpApi(store.url(), token);
      cluster.transferLeadership(store);

      replaceOffset(cluster, offsetFile, "+40d");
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

  @Test
  void storeWithASlowClockNeitherAcceptsAnExpiredTokenNorSignsOneWhileAnotherIsDown()
      throws IOException {
    assumeTrue(Files.exists(LIBRARY), "libfaketime is not installed");
    try (TestCluster cluster = TestCluster.startSmall()) {
      TestNode slow = cluster.getNodes("store").getFirst();
      String token = issueToken(cluster, "1s");
      cluster.stopNode(slow, Signal.TERM);
      cluster.startNode(
          slow, createClockVariables(Files.writeString(cluster.allocatePath(), "-600")));
      Polling.waitUntil("the majority's time", () -> readStatus(slow, token, "/v1/status") == 401);

      cluster.stopNode(cluster.getNodes("store").getLast(), Signal.KILL);

      Polling.waitUntil(
          "the loss of the majority's time", () -> readStatus(slow, token, "/v1/status") != 401);
      assertThat(readStatus(slow, token, "/v1/status")).isEqualTo(503);
      String form =
          "grant_type=urn:ietf:params:oauth:grant-type:token-exchange"
              + "&subject_token_type=urn:ietf:params:oauth:token-type:jwt&subject_token="
              + token;
      assertThat(
              new String(
                  cluster
                      .getApi(slow)
                      .sendRequest("POST", "/v1/token", form.getBytes(UTF_8))
                      .body(),
                  UTF_8))
          .contains("confirms this node's clock");
    }
  }
}
