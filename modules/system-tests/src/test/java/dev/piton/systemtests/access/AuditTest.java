package dev.piton.systemtests.access;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.RunningCommand;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class AuditTest {
  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1);

  /** Waits for a line of {@code node} that has all of {@code texts}. */
  private static void waitForLine(TestNode node, String... texts) {
    Polling.waitUntil(
        node.name() + " to log " + List.of(texts),
        () -> readLog(node).lines().anyMatch(line -> Stream.of(texts).allMatch(line::contains)));
  }

  private static String readLog(TestNode node) throws IOException {
    return Files.readString(node.dataDirectory().resolve("audit/audit.log"));
  }

  @Test
  void eachInterfaceIsLoggedWithItsSubjectChangesetPathsAndOutcome() throws IOException {
    TestNode host = CLUSTER.getFirstHost();
    JsonNode issued = AccessChecks.issueToken(CLUSTER, "agent", "--land", "src");
    String token = issued.get("token").asString();
    String sender = "\"subject\":\"agent\",\"token_id\":" + issued.get("token_id");
    HttpApi api = new HttpApi(host.url(), token);
    String changeset = api.landFiles("Add", Map.of("src/a", "file-content"));
    for (TestNode node : AccessChecks.listNodes(CLUSTER)) {
      waitForLine(node, sender, "land", changeset, "\"paths\":[\"src/a\"]", "\"outcome\":\"ok\"");
    }
    assertThatThrownBy(() -> api.landFiles("Add", Map.of("outside", "text")))
        .hasMessageContaining("status=403");
    waitForLine(host, sender, "\"paths\":[\"outside\"]", "\"outcome\":\"forbidden\"");

    AccessChecks.readStatus(host, token, "/v1/file?path=src/a");
    waitForLine(host, sender, "GET /v1/file", changeset, "\"paths\":[\"src/a\"]");
    for (String url : List.of(host.url(), requireNonNull(host.socketUrl()))) {
      CLUSTER
          .createCommand("checkout", CLUSTER.allocatePath(), "src", "--rev", changeset)
          .withVariable("PITON_URL", url)
          .withVariable("PITON_TOKEN", token)
          .runSuccessfully();
    }
    waitForLine(host, sender, "POST /v1/fetch", changeset, "\"paths\":[\"src\"]");
    waitForLine(
        host,
        sender,
        "\"client\":\"socket\"",
        "\"changesets\":[\"" + changeset,
        "\"checkout\"",
        "\"src\"");
    CLUSTER
        .createCommand("cat", "absent")
        .withVariable("PITON_URL", requireNonNull(host.socketUrl()))
        .withVariable("PITON_TOKEN", token)
        .run()
        .assertExitCode(1);
    waitForLine(host, sender, "[\"cat\",\"absent\"]", "\"outcome\":\"not_found\"");
    TestCommand.of(
            "git",
            "-c",
            "http.extraHeader=Authorization: Bearer " + token,
            "clone",
            host.url() + "/git/repo.git",
            CLUSTER.allocatePath())
        .runSuccessfully();
    waitForLine(
        host, sender, "git-upload-pack", "git:" + api.getJson("/v1/show").get("git_id").asString());

    AccessChecks.changePolicy(CLUSTER, "revoke", "--token-id", issued.get("token_id").asString());
    AccessChecks.readStatus(host, token, "/v1/main");
    waitForLine(host, "policy.revoke-token", "\"outcome\":\"ok\"");
    waitForLine(host, issued.get("token_id").asString(), "\"outcome\":\"unauthenticated\"");
    for (TestNode node : AccessChecks.listNodes(CLUSTER)) {
      assertThat(readLog(node)).doesNotContain(token, "file-content", "node:");
    }
  }

  @Test
  void targetsAndRunningResponsesAreLoggedAndAMisplacedTokenIsNot() throws IOException {
    TestNode host = CLUSTER.getFirstHost();
    CLUSTER.getApi().landFiles("Add", Map.of("targets/file", "text"));
    CLUSTER.createCommand("branch", "audited-branch").runSuccessfully();
    waitForLine(host, "refs.create", "audited-branch");
    CLUSTER
        .getApi()
        .postJson(
            "/v1/land",
            Map.of(
                "base",
                CLUSTER.getApi().readTip(),
                "branch",
                "audited-branch",
                "idempotency_key",
                "branch",
                "author",
                HttpApi.AUTHOR,
                "message",
                "Fix",
                "files",
                List.of(Map.of("path", "targets/fix", "content", "text"))));
    waitForLine(host, "branch=audited-branch", "targets/fix");

    JsonNode issued = AccessChecks.issueToken(CLUSTER, "departed");
    String token = issued.get("token").asString();
    try (RunningCommand _ =
        TestCommand.of(
                "curl", "-sN", "-H", "Authorization: Bearer " + token, host.url() + "/v1/watch")
            .start()) {
      waitForLine(host, "\"subject\":\"departed\"", "/v1/watch", "\"outcome\":\"running\"");
    }
    TestCommand.of(
            "curl",
            "-s",
            "-H",
            "Authorization: Bearer " + token,
            "-H",
            "Content-Length: 100000000",
            "-d",
            "{}",
            host.url() + "/v1/land?access_token=" + token)
        .run();
    waitForLine(host, "\"subject\":\"departed\"", "\"status\":413");
    AccessChecks.changePolicy(CLUSTER, "revoke", "--subject", "departed");
    waitForLine(host, "policy.revoke-subject", "subject=departed");
    AccessChecks.readStatus(host, token, "/v1/main");
    waitForLine(host, "\"token_id\":" + issued.get("token_id"), "\"status\":401");

    assertThat(readLog(host)).doesNotContain(token);
  }
}
