package dev.piton.systemtests.access;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.RunningCommand;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class TokenRevocationTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.startSmall();

  @Test
  void revokedTokenIsRejectedOnEveryNodeAndInterface() {
    CLUSTER.getApi().landFiles("Add", Map.of("file", "text"));
    JsonNode issued = AccessChecks.issueToken(CLUSTER, "leaked", "--land", ".");
    String token = issued.get("token").asString();
    String sibling = AccessChecks.issueTokenText(CLUSTER, "leaked");
    TestCommand hosted =
        CLUSTER
            .createCommand("cat", "file")
            .withVariable("PITON_TOKEN", token)
            .withVariable("PITON_URL", requireNonNull(CLUSTER.getFirstHost().socketUrl()));
    hosted.runSuccessfully();

    AccessChecks.changePolicy(CLUSTER, "revoke", "--token-id", issued.get("token_id").asString());

    for (TestNode node : AccessChecks.listNodes(CLUSTER)) {
      for (String target :
          List.of(
              "/v1/file?path=file",
              "/v1/watch",
              "/metrics",
              "/git/repo.git/info/refs?service=git-upload-pack")) {
        assertThat(AccessChecks.readStatus(node, token, target))
            .as(node.name() + target)
            .isEqualTo(401);
      }
      for (String target : List.of("/v1/land", "/v1/fetch", "/v1/rpc/read-main")) {
        assertThat(
                new HttpApi(node.url(), token)
                    .sendRequest("POST", target, new byte[] {1})
                    .statusCode())
            .as(node.name() + target)
            .isEqualTo(401);
      }
      assertThat(AccessChecks.readStatus(node, sibling, "/v1/file?path=file")).isEqualTo(200);
    }
    assertThat(hosted.run().assertExitCode(1).stderr()).contains("is revoked");
    assertThat(CLUSTER.createCommand("revoke", "--list").runSuccessfully().getStdout())
        .contains("token-id " + issued.get("token_id").asString());
  }

  @Test
  void revokedSubjectLosesItsWatchAndCanGetANewToken() throws Exception {
    String token = AccessChecks.issueTokenText(CLUSTER, "watcher");
    try (RunningCommand watch =
        TestCommand.of(
                "curl",
                "-sN",
                "-H",
                "Authorization: Bearer " + token,
                CLUSTER.getFirstHost().url() + "/v1/watch")
            .start()) {
      Polling.waitUntil("the first heartbeat", () -> !watch.readStdout().isEmpty());
      AccessChecks.changePolicy(CLUSTER, "revoke", "--subject", "watcher");
      String later = CLUSTER.getApi().landFiles("After", Map.of("after", "text"));
      CommandResult result = watch.waitForExit();
      assertThat(result.exitCode()).isNotZero();
      assertThat(result.getStdout()).doesNotContain(later);
    }
    assertThat(AccessChecks.readStatus(CLUSTER.getFirstHost(), token, "/v1/main")).isEqualTo(401);
    assertThat(
            AccessChecks.readStatus(
                CLUSTER.getFirstHost(),
                AccessChecks.issueTokenText(CLUSTER, "watcher"),
                "/v1/main"))
        .isEqualTo(200);
  }

  @Test
  void onlyAnAdminReadsOrChangesThePolicy() {
    String token = AccessChecks.issueTokenText(CLUSTER, "lander", "--land", ".");
    for (TestCommand command :
        List.of(
            CLUSTER.createCommand("revoke", "--subject", "x"),
            CLUSTER.createCommand("revoke", "--list"))) {
      assertThat(command.withVariable("PITON_TOKEN", token).run().assertExitCode(1).stderr())
          .contains("may not administer");
    }
    assertThat(
            CLUSTER.createCommand("revoke", "--token-id", token).run().assertExitCode(1).stderr())
        .contains("jti")
        .doesNotContain(token);
  }

  @Test
  void nodeThatRestartsAloneKeepsItsRevocations() {
    // The store's database then has its history after the crash, but not the revocation.
    CLUSTER.stopNode(CLUSTER.getNodes("store").getFirst(), Signal.TERM);
    AccessChecks.startNodes(CLUSTER);
    try {
      assertRevocationSurvivesCrash(CLUSTER);
    } finally {
      AccessChecks.startNodes(CLUSTER);
    }
  }

  @Test
  void storeThatCrashesBeforeItsFirstFlushKeepsItsRevocations() {
    try (TestCluster cluster = TestCluster.startSmall()) {
      assertRevocationSurvivesCrash(cluster);
    }
  }

  private static void assertRevocationSurvivesCrash(TestCluster cluster) {
    TestNode host = cluster.getFirstHost();
    TestNode store = cluster.getNodes("store").getFirst();
    String token = AccessChecks.issueTokenText(cluster, "restarted");
    AccessChecks.changePolicy(cluster, "revoke", "--subject", "restarted");

    for (TestNode node : List.of(host, store)) {
      Path record = node.dataDirectory().resolve("policy");
      Polling.waitUntil(
          "the record of " + node.name(),
          () -> {
            String encoded = Files.readAllLines(record).get(1);
            return new String(Base64.getDecoder().decode(encoded), ISO_8859_1)
                .contains("restarted");
          });
    }
    AccessChecks.listNodes(cluster).forEach(node -> cluster.stopNode(node, Signal.KILL));
    for (TestNode node : List.of(host, store)) {
      cluster.startNode(node);
      Polling.waitUntil(
          node.name() + " to listen",
          () -> AccessChecks.readStatus(node, cluster.getToken(), "/v1/status") == 200);
      assertThat(AccessChecks.readStatus(node, token, "/v1/status")).as(node.name()).isEqualTo(401);
    }
  }
}
