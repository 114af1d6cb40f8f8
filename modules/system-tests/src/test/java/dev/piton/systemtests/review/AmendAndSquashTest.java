package dev.piton.systemtests.review;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What review removed stays off main, and history names who proposed a change. */
class AmendAndSquashTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.startSmall();

  private static final String AGENT_TOKEN = issueToken("agent", "--draft");
  private static final String QUEUE_TOKEN = issueToken("queue", "--land");

  private final HttpApi api = CLUSTER.getApi();
  private final HttpApi queue = new HttpApi(api.url(), QUEUE_TOKEN);

  @TempDir private Path workspace;
  @TempDir private Path backup;

  @Test
  void amendmentKeepsTheChangeAndItsProposerThroughAQueue() throws IOException {
    checkOut("amend");
    Files.move(workspace.resolve("amend/base"), workspace.resolve("amend/moved"));
    writeFile("amend/secret", "token");
    writeFile("amend/kept", "first");
    String first = run(AGENT_TOKEN, "commit", "-m", "Document", "--author", "Officer");
    rebaseAsQueue(first);
    Files.delete(workspace.resolve("amend/secret"));
    writeFile("amend/kept", "second");
    writeFile("amend/local", "local");

    assertThat(createCommand(QUEUE_TOKEN, "commit", "--amend").run().stderr()).contains("may not");
    String amended = run(AGENT_TOKEN, "commit", "--amend", "amend/kept", "amend/secret");

    assertThat(run(AGENT_TOKEN, "status")).contains("amend/local").doesNotContain("amend/kept");
    assertThat(readField(amended, "change")).isEqualTo(readField(first, "change"));
    assertThat(readField(first, "state")).isEqualTo("superseded");
    assertThat(run(AGENT_TOKEN, "show", "--rev", amended)).contains("state     open");
    assertThat(createCommand(QUEUE_TOKEN, "rebase", "--draft", first).run().exitCode())
        .isEqualTo(3);
    String rebased = rebaseAsQueue(amended);
    assertThat(run(AGENT_TOKEN, "drafts", "--subject", "agent")).contains(rebased);
    String landed = run(QUEUE_TOKEN, "land", "--draft", rebased);
    assertThat(run(AGENT_TOKEN, "show", "--rev", landed))
        .contains(
            "author    Officer", "proposer  agent", "Document", "amend/moved (from amend/base)")
        .doesNotContain("secret");
    assertThat(readField(rebased, "landed_as")).isEqualTo(landed);
    assertThat(run(AGENT_TOKEN, "log", "amend/kept")).contains("proposer  agent");
    assertThat(run(AGENT_TOKEN, "blame", "amend/kept")).contains("[agent] Officer 1) second");
    for (String target :
        List.of("/v1/show?", "/v1/log?path=amend/kept&", "/v1/blame?path=amend/kept&")) {
      assertThat(api.getJson(target + "rev=" + landed).findValuesAsString("proposer"))
          .containsExactly("agent");
    }
    assertThat(createCommand(AGENT_TOKEN, "commit", "--amend").run().stderr())
        .contains("has already landed");
  }

  @Test
  void squashLandsOnlyTheNetChange() throws IOException {
    checkOut("squash");
    writeFile("squash/secret", "token");
    Files.move(workspace.resolve("squash/base"), workspace.resolve("squash/middle"));
    String lower = run(AGENT_TOKEN, "commit", "-m", "Add a secret");
    Files.delete(workspace.resolve("squash/secret"));
    Files.move(workspace.resolve("squash/middle"), workspace.resolve("squash/last"));
    String upper = run(AGENT_TOKEN, "commit", "-m", "Address the review");
    String tip = api.landFiles("Move main", Map.of("other", upper));
    writeFile("squash/local", "local");

    createCommand(QUEUE_TOKEN, "land", "--squash").run().assertExitCode(2);
    Object[] command = {"land", "--squash", "-m", "Move the file", "--idempotency-key", "key"};
    String landed = run(QUEUE_TOKEN, command);

    assertThat(readField(landed, "parent")).isEqualTo(tip);
    assertThat(run(QUEUE_TOKEN, "show", "--rev", landed))
        .contains("Move the file", "squash/last (from squash/base)", "squash/local")
        .doesNotContain("secret", "middle");
    assertThat(List.of(readField(lower, "landed_as"), readField(upper, "landed_as")))
        .containsOnly(landed);
    assertThat(run(QUEUE_TOKEN, command)).isEqualTo(landed);
    createCommand(QUEUE_TOKEN, "land", "--draft", lower).run().assertExitCode(3);
    // A backup verifies the draft index.
    CLUSTER.createCommand("backup", backup.resolve("backup")).runSuccessfully();
  }

  @Test
  void squashOverHttpNeedsAMessageAndRepeatsItsResult() throws IOException {
    checkOut("http");
    writeFile("http/file", "token");
    run(AGENT_TOKEN, "commit", "-m", "Add a secret");
    writeFile("http/file", "clean");
    String draft = run(AGENT_TOKEN, "commit", "-m", "Address the review");
    Map<String, Object> request =
        new HashMap<>(Map.of("draft", draft, "idempotency_key", draft, "squash", true));
    assertThat(sendLand(request)).isEqualTo(400);
    request.put("message", "Add a file");

    JsonNode landed = queue.postJson("/v1/land", request);

    assertThat(queue.postJson("/v1/land", request)).isEqualTo(landed);
    assertThat(api.getJson("/v1/log?path=http/file").findValuesAsString("proposer"))
        .containsExactly("agent");
    request.put("message", "Another message");
    assertThat(sendLand(request)).isEqualTo(400);
  }

  @Test
  void amendedDraftCannotLandAloneOrBelowAnother() throws IOException {
    checkOut("lower");
    writeFile("lower/secret", "token");
    writeFile("lower/kept", "kept");
    String lower = run(AGENT_TOKEN, "commit", "-m", "Add a secret");
    writeFile("lower/upper", "upper");
    String upper = run(AGENT_TOKEN, "commit", "-m", "Build on it");
    run(AGENT_TOKEN, "update", "--rev", lower);
    Files.delete(workspace.resolve("lower/secret"));
    String amended = run(AGENT_TOKEN, "commit", "--amend");

    assertThat(sendLand(Map.of("draft", lower, "idempotency_key", lower))).isEqualTo(400);
    run(AGENT_TOKEN, "update", "--rev", upper);
    assertThat(createCommand(QUEUE_TOKEN, "land").run().stderr()).contains("was amended", amended);

    run(AGENT_TOKEN, "rebase", "--onto", amended);
    run(QUEUE_TOKEN, "land");
    assertThat(run(QUEUE_TOKEN, "ls", "lower")).contains("kept", "upper").doesNotContain("secret");
  }

  @Test
  void earlierDraftOfASquashedChangeCannotLand() throws IOException {
    checkOut("earlier");
    writeFile("earlier/secret", "token");
    String lower = run(AGENT_TOKEN, "commit", "-m", "Add a secret");
    Files.delete(workspace.resolve("earlier/secret"));
    writeFile("earlier/kept", "kept");
    String rebased = rebaseAsQueue(run(AGENT_TOKEN, "commit", "-m", "Address the review"));
    String landed = run(QUEUE_TOKEN, "land", "--draft", rebased, "--squash", "-m", "Add a file");

    assertThat(createCommand(QUEUE_TOKEN, "land", "--draft", lower).run().stderr())
        .contains("has already landed", landed);
    assertThat(run(QUEUE_TOKEN, "ls", "earlier")).doesNotContain("secret");
  }

  @Test
  void rerunOfAKeyedAmendmentMovesAnotherWorkspaceToIt() throws IOException {
    checkOut("rerun");
    writeFile("rerun/file", "token");
    String first = run(AGENT_TOKEN, "commit", "-m", "Add a secret");
    Object[] command = {"commit", "--amend", "--idempotency-key", "amendment"};
    writeFile("rerun/file", "clean");
    String amended = run(AGENT_TOKEN, command);
    run(AGENT_TOKEN, "checkout", workspace, "rerun", "--clean", "--rev", first);
    writeFile("rerun/file", "clean");

    assertThat(run(AGENT_TOKEN, command)).isEqualTo(amended);
    assertThat(run(AGENT_TOKEN, "status")).contains(amended).doesNotContain("rerun/file");
  }

  private int sendLand(Map<String, Object> request) {
    return queue
        .sendRequest("POST", "/v1/land", JsonMapper.shared().writeValueAsBytes(request))
        .statusCode();
  }

  private String rebaseAsQueue(String draft) {
    api.landFiles("Move main", Map.of("other", draft));
    return queue.postJson("/v1/rebase", Map.of("draft", draft)).get("changeset").asString();
  }

  private String readField(String revision, String field) {
    return api.getJson("/v1/show?rev=" + revision).get(field).asString();
  }

  private void checkOut(String directory) {
    api.landFiles("Add a file", Map.of(directory + "/base", "content of " + directory));
    CLUSTER.createCommand("checkout", workspace, directory).runSuccessfully();
  }

  private void writeFile(String path, String text) throws IOException {
    Files.writeString(workspace.resolve(path), text);
  }

  private String run(String token, Object... arguments) {
    return createCommand(token, arguments).runSuccessfully().getStdout().strip();
  }

  private TestCommand createCommand(String token, Object... arguments) {
    return CLUSTER
        .createCommand(arguments)
        .withVariable("PITON_TOKEN", token)
        .inDirectory(workspace);
  }

  private static String issueToken(String subject, String scopeOption) {
    return CLUSTER
        .createCommand(
            "token", "issue", CLUSTER.getDirectory(), "--subject", subject, scopeOption, ".")
        .runSuccessfully()
        .getStdout()
        .strip();
  }
}
