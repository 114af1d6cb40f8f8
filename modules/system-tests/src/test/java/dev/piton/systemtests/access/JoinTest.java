package dev.piton.systemtests.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.ServiceCall;
import dev.piton.client.protocol.ServiceRpcs;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class JoinTest {
  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.start("--stores", 1, "--regions", 1, "--region-caches", 2, "--hosts", 1);

  private static Optional<String> findState(String name) {
    return CLUSTER
        .runClusterCommand("status", "--json")
        .parseJson()
        .get("nodes")
        .valueStream()
        .filter(node -> node.get("name").asString().equals(name))
        .map(node -> node.get("state").asString())
        .findFirst();
  }

  @Test
  void joinedHostReadsWritesAndLeaves() throws IOException {
    CLUSTER.getApi().landFiles("Add", Map.of("src/a", "first"));
    // No certificate has this name, as with a load balancer.
    String urls = JoinedHost.listTlsUrls(CLUSTER, "region").replace("127.0.0.1", "localhost");
    try (JoinedHost host =
        new JoinedHost(
            CLUSTER, "worker", AccessChecks.issueTokenText(CLUSTER, "pool", "--host"), urls)) {
      host.waitForHealth(200);
      Path workspace = CLUSTER.allocatePath();
      host.createCommand("checkout", workspace, "src").runSuccessfully();
      assertThat(workspace.resolve("src/a")).hasContent("first");
      Files.writeString(workspace.resolve("src/a"), "second");
      Object[] land = {"land", "-m", "Edit", "--author", HttpApi.AUTHOR};
      host.createCommand(land)
          .inDirectory(workspace)
          .withVariable("PITON_TOKEN", AccessChecks.issueTokenText(CLUSTER, "reader"))
          .run()
          .assertExitCode(1);
      host.createCommand(land).inDirectory(workspace).runSuccessfully();
      assertThat(CLUSTER.createCommand("cat", "src/a").runSuccessfully().getStdout())
          .isEqualTo("second");
      Polling.waitUntil(
          "the host to be listed", () -> findState("worker").equals(Optional.of("ready")));

      CLUSTER.createCommand("token", "rotate", CLUSTER.getDirectory()).runSuccessfully();
      String token = AccessChecks.issueTokenText(CLUSTER, "job");
      Polling.waitUntil("the new key", () -> host.readStatus("/v1/main", token) == 200);
      CLUSTER.createCommand("revoke", "--subject", "job").runSuccessfully();
      Polling.waitUntil("the revocation", () -> host.readStatus("/v1/status", token) == 401);

      Signal.TERM.sendTo(host.getProcess().getHandle());
      host.getProcess().waitForExit();
      Polling.waitUntil("the host to be unlisted", () -> findState("worker").isEmpty());
    }
  }

  @Test
  void revokedHostServesNothingUntilItsFileHasANewToken() throws IOException {
    String target =
        "/v1/file?path=cached&rev=" + CLUSTER.getApi().landFiles("Add", Map.of("cached", "text"));
    String hostToken = AccessChecks.issueTokenText(CLUSTER, "stolen", "--host");
    try (JoinedHost host = new JoinedHost(CLUSTER, "victim", hostToken)) {
      host.waitForHealth(200);
      assertThat(host.readStatus(target, CLUSTER.getToken())).isEqualTo(200);
      AccessChecks.changePolicy(CLUSTER, "revoke", "--subject", "stolen");
      host.waitForHealth(503);
      assertThat(host.readStatus(target, CLUSTER.getToken())).isEqualTo(503);
      assertThat(
              TestCommand.of(
                      "curl",
                      "-s",
                      "-H",
                      "Piton-Host-Token: " + hostToken,
                      CLUSTER.getNodes("region").getFirst().url() + target)
                  .runSuccessfully()
                  .getStdout())
          .contains("is revoked");
      Polling.waitUntil(
          "a problem",
          () ->
              CLUSTER
                  .runClusterCommand("status")
                  .getStdout()
                  .contains("revoked tokens of joined hosts"));

      host.writeToken(AccessChecks.issueTokenText(CLUSTER, "stolen", "--host"));
      host.waitForHealth(200);
      assertThat(host.readStatus("/v1/main", CLUSTER.getToken())).isEqualTo(200);
      Polling.waitUntil("the host to be listed", () -> findState("victim").isPresent());
    }
    Polling.waitUntil("the killed host to be unlisted", () -> findState("victim").isEmpty());
  }

  @Test
  void hostThatRestartsWithoutItsRegionServesItsCache() throws IOException {
    String target =
        "/v1/file?path=kept&rev=" + CLUSTER.getApi().landFiles("Add", Map.of("kept", "text"));
    try (JoinedHost host =
        new JoinedHost(
            CLUSTER, "restarted", AccessChecks.issueTokenText(CLUSTER, "pool", "--host"))) {
      host.waitForHealth(200);
      assertThat(host.readStatus(target, CLUSTER.getToken())).isEqualTo(200);
      CLUSTER.getNodes("region").forEach(region -> CLUSTER.stopNode(region, Signal.KILL));
      Signal.TERM.sendTo(host.getProcess().getHandle());
      host.getProcess().waitForExit();
      host.restart();
      host.waitForHealth(200);
      assertThat(host.readStatus(target, CLUSTER.getToken())).isEqualTo(200);
    } finally {
      AccessChecks.startNodes(CLUSTER);
    }
  }

  @Test
  void wrongCredentialOrServerEndsTheStart() throws IOException {
    String regions = JoinedHost.listTlsUrls(CLUSTER, "region");
    assertRefusal(CLUSTER.getToken(), regions, "may not join as a host");
    assertRefusal("not a token", regions, "expected one token");
    assertRefusal(
        AccessChecks.issueTokenText(CLUSTER, "pool", "--host"),
        JoinedHost.listTlsUrls(CLUSTER, "host"),
        "has role=host, expected a region cache");
  }

  private static void assertRefusal(String token, String urls, String expected) throws IOException {
    try (JoinedHost host = new JoinedHost(CLUSTER, "refused", token, urls)) {
      assertThat(host.getProcess().waitForExit().assertExitCode(1).stderr()).contains(expected);
    }
  }

  @Test
  void hostLearnsARevocationWhileEitherRegionCacheIsPaused() {
    for (TestNode region : CLUSTER.getNodes("region")) {
      String token = AccessChecks.issueTokenText(CLUSTER, region.name());
      Signal.STOP.sendTo(CLUSTER.getProcess(region));
      try {
        CLUSTER
            .createCommand("revoke", "--subject", region.name())
            .withVariable("PITON_URL", CLUSTER.getNodes("store").getFirst().url())
            .runSuccessfully();
        Polling.waitUntil(
            "the revocation",
            () -> AccessChecks.readStatus(CLUSTER.getFirstHost(), token, "/v1/status") == 401);
      } finally {
        Signal.CONT.sendTo(CLUSTER.getProcess(region));
      }
    }
  }

  /**
   * A poll of a node that fails silently ends only at its timeout, so two others must be waiting.
   */
  @Test
  void hostPollsThreeRegionCachesForThePolicy() {
    try (TestCluster cluster =
        TestCluster.start("--stores", 1, "--regions", 1, "--region-caches", 3, "--hosts", 1)) {
      String endpoint =
          "endpoint=\"POST " + ServiceRpcs.getRpc(ServiceCall.Kind.LONG_POLL).path() + "\"";
      List<HttpApi> regions = cluster.getNodes("region").stream().map(cluster::getApi).toList();
      for (HttpApi region : regions) {
        Polling.waitUntil(
            "a poll of " + region.url(),
            () ->
                new String(region.sendRequest("GET", "/metrics", new byte[0]).body(), UTF_8)
                    .contains(endpoint));
      }
    }
  }
}
