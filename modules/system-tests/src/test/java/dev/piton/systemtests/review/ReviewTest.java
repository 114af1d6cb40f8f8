package dev.piton.systemtests.review;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.RunningCommand;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The draft index, the draft scope and the example merge queue, through every tier. */
class ReviewTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.startSmall();

  private static final String AGENT_TOKEN = issueToken("agent", "--draft", "app", "--draft", "lib");
  private static final String QUEUE_TOKEN = issueToken("queue", "--land", ".");

  private final HttpApi api = CLUSTER.getApi();
  private final HttpApi agent = new HttpApi(api.url(), AGENT_TOKEN);
  private final HttpApi queue = new HttpApi(api.url(), QUEUE_TOKEN);

  /** A queue would check the drafts of other tests. */
  @AfterEach
  void abandonOpenDrafts() {
    api.getJson("/v1/drafts")
        .findValuesAsString("changeset")
        .forEach(draft -> api.postJson("/v1/drafts/abandon", Map.of("draft", draft)));
  }

  @Test
  void followsDraftsThroughFailover() throws Exception {
    String after = api.getJson("/v1/drafts").get("after").asString();
    String first = createDraft("lib/a");
    String second = createDraft("lib/b");
    assertThat(sendPost(agent, "/v1/land", Map.of("draft", first, "idempotency_key", "key")))
        .isEqualTo(403);
    assertThat(sendPost(queue, "/v1/drafts/abandon", Map.of("draft", first))).isEqualTo(403);
    assertThat(sendPost(agent, "/v1/drafts/abandon", Map.of("draft", "0".repeat(64))))
        .isEqualTo(404);
    for (String query :
        List.of(
            "?state=closed",
            "?cursor=x",
            "?cursor=" + "0".repeat(64),
            "?limit=0",
            "/paths?draft=x",
            "/watch?after=-1")) {
      assertThat(api.sendRequest("GET", "/v1/drafts" + query, new byte[0]).statusCode())
          .as(query)
          .isEqualTo(400);
    }

    try (RunningCommand watch =
        CLUSTER.createCommand("drafts", "--watch", "--json", "--after", after, "lib").start()) {
      Polling.waitUntil("two events", () -> watch.readStdout().lines().count() == 2);
      TestNode leader = CLUSTER.findLeader();
      CLUSTER.stopNode(leader, Signal.KILL);
      CLUSTER.findLeader();
      Polling.waitUntil(
          "the abandon",
          () -> sendPost(agent, "/v1/drafts/abandon", Map.of("draft", second)) == 200);
      CLUSTER.startNode(leader);
      api.landFiles("move main", Map.of("docs/note", "1"));
      assertThat(sendPost(queue, "/v1/land", Map.of("draft", second, "idempotency_key", "key")))
          .isEqualTo(400);
      assertThat(
              sendPost(
                  queue,
                  "/v1/land",
                  Map.of(
                      "draft",
                      first,
                      "idempotency_key",
                      "key",
                      "require_unchanged",
                      List.of("docs"))))
          .isEqualTo(409);
      String rebased =
          agent.postJson("/v1/rebase", Map.of("draft", first)).get("changeset").asString();
      String landed =
          queue
              .postJson("/v1/land", Map.of("draft", rebased, "idempotency_key", "key"))
              .get("changeset")
              .asString();

      Polling.waitUntil("six events", () -> watch.readStdout().lines().count() >= 6);
      assertThat(
              watch
                  .readStdout()
                  .lines()
                  .map(line -> describeEntry(JsonMapper.shared().readTree(line).get("draft"))))
          .containsExactly(
              List.of(first, first, "open", ""),
              List.of(second, second, "open", ""),
              List.of(second, second, "abandoned", ""),
              List.of(rebased, first, "open", ""),
              List.of(first, first, "superseded", ""),
              List.of(rebased, first, "landed", landed));
      assertThat(
              CLUSTER
                  .createCommand("drafts", "lib/a", "--subject", "agent", "--state", "landed")
                  .runSuccessfully()
                  .getStdout())
          .isEqualTo(rebased + " landed agent Add lib/a\n");
      CLUSTER.waitUntilReady(leader);
    }
    CLUSTER.createCommand("verify").runSuccessfully();
  }

  /** The copy has the state that a commit leaves if its response is lost. */
  @Test
  void commitThatIsRunAgainFindsItsDraft() throws Exception {
    String script =
        """
        "$0" checkout first >/dev/null; mkdir -p first/tools; echo 1 >first/tools/new; cp -a first second
        for directory in first second; do (cd $directory; "$0" commit -m Add); done
        """;
    List<String> drafts =
        TestCommand.of("bash", "-ec", script, Distribution.getExecutable())
            .inDirectory(Files.createDirectory(CLUSTER.allocatePath()))
            .withVariables(CLUSTER.getClientVariables())
            .runSuccessfully()
            .getStdout()
            .lines()
            .toList();
    api.postJson("/v1/drafts/abandon", Map.of("draft", drafts.getFirst()));

    assertThat(drafts).containsExactly(drafts.getFirst(), drafts.getFirst());
    assertThat(api.getJson("/v1/drafts?path=tools").get("drafts")).isEmpty();
  }

  @Test
  void revertThatIsRunAgainFindsItsDraft() {
    api.landFiles("Add a file", Map.of("reverted/file", "1"));
    TestCommand revert = CLUSTER.createCommand("revert", api.readTip());
    String first = revert.runSuccessfully().getStdout().strip();
    String second = revert.runSuccessfully().getStdout().strip();
    api.postJson("/v1/drafts/abandon", Map.of("draft", first));

    assertThat(second).isEqualTo(first);
    assertThat(api.getJson("/v1/drafts?path=reverted").get("drafts")).isEmpty();
  }

  @Test
  void revertThatConflictsWithALocalEditListsNothing() throws Exception {
    api.landFiles("Add a limit", Map.of("limits/file", "30"));
    api.landFiles("Raise the limit", Map.of("limits/file", "60"));
    Path workspace = CLUSTER.allocatePath();
    CLUSTER.createCommand("checkout", workspace, "limits").runSuccessfully();
    Files.writeString(workspace.resolve("limits/file"), "90");

    CLUSTER.createCommand("revert", api.readTip()).inDirectory(workspace).run().assertExitCode(3);

    assertThat(api.getJson("/v1/drafts?path=limits").get("drafts")).isEmpty();
  }

  @Test
  void queueNeverLandsBothOfTwoDraftsThatFailTogether() throws Exception {
    api.landFiles("create the project", Map.of("app/main", "1"));
    List<String> changes = List.of(createDraft("app/left"), createDraft("app/right"));
    Path barrier = Files.createDirectory(CLUSTER.allocatePath());
    // A check fails if it can read a token, or write where the queue's programs are.
    // Each draft's first check waits for the other's, so both pass before either lands.
    // The last check fails by a signal, which the sandbox must neither ignore nor drop.
    String check =
        """
        ! grep -qs "PITON_TOKE[N]=" /proc/[0-9]*/environ || exit 1
        ! touch "$1/planted" 2>/dev/null || exit 1
        mktemp -p "$0" >/dev/null
        until [ "$(ls "$0" | wc -l)" -ge 2 ]; do sleep 0.05; done
        if test -e app/left && test -e app/right; then kill -PIPE $$; fi\
        """;

    assertThat(
            runQueue(
                2,
                "--share",
                barrier,
                "--",
                "sh",
                "-c",
                check,
                barrier,
                Distribution.getCheckout().resolve("target")))
        .contains(changes)
        .containsOnlyOnce(" landed ")
        .containsOnlyOnce(" failed");
    assertThat(barrier.toFile().list())
        .as("two passes, and one failure on top of the other draft")
        .hasSize(3);
    assertThat(api.getJson("/v1/list?path=app").findValuesAsString("path")).hasSize(2);
  }

  @Test
  void queueAppliesARevertedChangeAgainOnlyForItsAuthor() {
    api.landFiles("Leave the empty changeset", Map.of("docs/stack", "1"));
    String lower = createDraft("app/stack/lower");
    Map<String, Object> change = new HashMap<>(createChange("app/stack/upper"));
    change.put("base", lower);
    JsonNode upper = agent.postJson("/v1/drafts", change).get("changeset");
    JsonNode landed =
        api.postJson("/v1/land", Map.of("draft", lower, "idempotency_key", "lower"))
            .get("changeset");
    JsonNode revert = api.postJson("/v1/revert", Map.of("changeset", landed)).get("changeset");
    api.postJson("/v1/land", Map.of("draft", revert, "idempotency_key", "revert"));
    // A rebase onto a base before the land is listed as superseded, and is no request.
    agent.postJson("/v1/rebase", Map.of("draft", lower, "onto", 0));

    assertThat(runQueue(1, "true")).endsWith(" reverted\n");
    // Nor is the rebase of another queue.
    api.landFiles("Move main", Map.of("docs/stack", "2"));
    api.postJson("/v1/rebase", Map.of("draft", lower));
    assertThat(runQueue(2, "true").lines()).allMatch(line -> line.endsWith(" reverted"));
    agent.postJson("/v1/rebase", Map.of("draft", lower));
    agent.postJson("/v1/drafts/abandon", Map.of("draft", upper));
    assertThat(runQueue(1, "false")).isEqualTo(lower + " failed\n");
  }

  /** A node before release 0.5.0 ignores the marker, and leaves the decision to the queue. */
  @Test
  void queueDoesNotTakeADropMarkerForARequest() {
    String path = "app/dropped/file";
    String draft = createDraft(path);
    JsonNode landed =
        api.postJson("/v1/land", Map.of("draft", draft, "idempotency_key", draft)).get("changeset");
    JsonNode revert = api.postJson("/v1/revert", Map.of("changeset", landed)).get("changeset");
    api.postJson("/v1/land", Map.of("draft", revert, "idempotency_key", revert));
    api.landFiles("Conflict", Map.of(path, "main"));
    JsonNode onto = api.getJson("/v1/main").get("changeset");
    Map<String, String> resolution = Map.of("path", path, "content", "main");
    assertThatThrownBy(() ->
            agent.postJson(
                "/v1/rebase",
                Map.of("draft", draft, "onto", onto, "resolutions", List.of(resolution))))
        .hasMessageContaining("changes nothing");

    assertThat(evaluateIsRequested(draft, api.readTip())).isEqualTo("False\n");
  }

  private static String evaluateIsRequested(String change, String base) {
    String program =
        "import runpy, sys; print(runpy.run_path(sys.argv[1])['is_requested'](*sys.argv[2:], 'queue'))";
    return TestCommand.of(
            Path.of("python3"),
            "-c",
            program,
            Distribution.getCheckout().resolve("examples/merge_queue.py"),
            change,
            base)
        .withVariables(CLUSTER.getClientVariables())
        .withVariable(
            "PATH", Distribution.getExecutable().getParent() + ":" + System.getenv("PATH"))
        .runSuccessfully()
        .getStdout();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queueLandsADraftThatWasSupersededDuringItsCheckOnlyWithTheSameFiles(boolean isResolved)
      throws Exception {
    String path = "app/replaced/" + isResolved;
    api.landFiles("Add the file", Map.of(path, "conflicting"));
    String conflicting = api.readTip();
    api.landFiles("Edit the file", Map.of(path, "base"));
    String first = createDraft(path);
    Path barrier = Files.createDirectory(CLUSTER.allocatePath());
    String check = "touch \"$0/started\"; until test -e \"$0/released\"; do sleep 0.05; done";
    CompletableFuture<String> outcome =
        CompletableFuture.supplyAsync(
            () -> runQueue(2, "--share", barrier, "--", "sh", "-c", check, barrier),
            Thread::startVirtualThread);
    Polling.waitUntil("the check", () -> Files.exists(barrier.resolve("started")));
    api.landFiles("Change another project", Map.of("unchecked/file", path));
    agent.postJson(
        "/v1/rebase",
        isResolved
            ? Map.of(
                "draft",
                first,
                "onto",
                conflicting,
                "resolutions",
                List.of(Map.of("path", path, "content", "resolved")))
            : Map.of("draft", first));
    Files.createFile(barrier.resolve("released"));

    assertThat(outcome.get()).contains(isResolved ? " refused " : " landed ");
    assertThat(
            api.getJson("/v1/drafts?state=landed&change=" + first).findValuesAsString("changeset"))
        .isEqualTo(isResolved ? List.of() : List.of(first));
  }

  @Test
  void queueWithTheAuthorsSubjectDoesNotReopenADiscardedDraft() throws Exception {
    String path = "lib/discarded/file";
    api.landFiles("Add the file", Map.of(path, "base"));
    String draft = queue.postJson("/v1/drafts", createChange(path)).get("changeset").asString();

    String outcome =
        runQueueWithPause(
            "rebase",
            () -> {
              api.landFiles("Conflict", Map.of(path, "main"));
              Map<String, String> resolution = Map.of("path", path, "content", "main");
              assertThat(
                      sendPost(
                          queue,
                          "/v1/rebase",
                          Map.of(
                              "draft",
                              draft,
                              "onto",
                              api.readTip(),
                              "resolutions",
                              List.of(resolution))))
                  .isEqualTo(400);
              api.landFiles("Restore the file", Map.of(path, "base"));
            });

    assertThat(outcome).contains(" refused ", "is closed");
  }

  @Test
  void queueGuardsEveryProjectThatItChecksForADeletedOne() throws Exception {
    api.landFiles("Add a project", Map.of("deleted/file", "1"));
    Map<String, Object> change = new HashMap<>(createChange("deleted/file"));
    change.put("files", List.of(Map.of("path", "deleted/file", "delete", true)));
    String draft = api.postJson("/v1/drafts", change).get("changeset").asString();

    assertThat(
            runQueueWithPause(
                "land", () -> api.landFiles("Edit a checked file", Map.of("docs/checked", "1"))))
        .contains(" landed ");
    assertThat(
            api.getJson("/v1/drafts?state=superseded&change=" + draft)
                .findValuesAsString("changeset"))
        .as("the queue rebased the draft, to check it again")
        .containsExactly(draft);
  }

  @Test
  void queueDoesNotTakeALandAfterItsRebaseForARevertedOne() {
    String base = api.readTip();
    String draft = createDraft("lib/overtaken/file");
    api.postJson("/v1/land", Map.of("draft", draft, "idempotency_key", draft));

    assertThat(evaluateIsRequested(draft, base)).isEqualTo("True\n");
  }

  /**
   * The replacement follows the queue's last read, and has a resolution, a new parent or neither.
   */
  @ParameterizedTest
  @ValueSource(strings = {"resolution", "parent", "clean"})
  void queueLandsADraftWhoseReplacementRacesItsLandOnlyWithTheSameStack(String replacement)
      throws Exception {
    String path = "lib/raced/" + replacement;
    api.landFiles("Add the file", Map.of(path, "conflicting"));
    String conflicting = api.readTip();
    api.landFiles("Edit the file", Map.of(path, "base"));
    String draft = createDraft(path);

    String outcome =
        runQueueWithPause(
            "land",
            () -> {
              api.landFiles("Change another project", Map.of("unchecked/file", path));
              Map<String, Object> request = new HashMap<>(Map.of("draft", draft));
              if (replacement.equals("resolution")) {
                request.put("onto", conflicting);
                request.put("resolutions", List.of(Map.of("path", path, "content", "resolved")));
              } else if (replacement.equals("parent")) {
                // The queue ignores new drafts of its own subject.
                request.put(
                    "onto",
                    queue.postJson("/v1/drafts", createChange("lib/raced/lower")).get("changeset"));
              }
              queue.postJson("/v1/rebase", request);
            });

    assertThat(outcome).contains(replacement.equals("resolution") ? " refused " : " landed ");
    assertThat(
            api.getJson("/v1/drafts?state=landed&change=" + draft)
                .findValuesAsString("changeset")
                .contains(draft))
        .as("the first draft has landed")
        .isEqualTo(replacement.equals("clean"));
  }

  /**
   * Runs {@code action} just before the queue's first {@code subcommand}, and returns one outcome.
   */
  private static String runQueueWithPause(String subcommand, Runnable action) throws Exception {
    Path directory = Files.createDirectory(CLUSTER.allocatePath());
    Path wrapper =
        Files.writeString(
            directory.resolve("piton"),
            """
            #!/bin/sh
            if test "$1" = %1$s; then touch '%2$s/paused'; until test -e '%2$s/resumed'; do sleep 0.05; done; fi
            exec '%3$s' "$@"
            """
                .formatted(subcommand, directory, Distribution.getExecutable()));
    assertThat(wrapper.toFile().setExecutable(true)).isTrue();
    CompletableFuture<String> outcome =
        CompletableFuture.supplyAsync(
            () -> runQueueWithExecutable(wrapper, 1, "true"), Thread::startVirtualThread);
    try {
      Polling.waitUntil("the pause", () -> Files.exists(directory.resolve("paused")));
      action.run();
    } finally {
      Files.createFile(directory.resolve("resumed"));
    }
    return outcome.get();
  }

  private static String runQueue(int outcomeCount, Object... arguments) {
    return runQueueWithExecutable(Distribution.getExecutable(), outcomeCount, arguments);
  }

  private static String runQueueWithExecutable(
      Path executable, int outcomeCount, Object... arguments) {
    try (RunningCommand running =
        TestCommand.of(
                Distribution.getCheckout().resolve("examples/merge_queue.py"),
                Stream.concat(Stream.of("--subject", "queue"), Stream.of(arguments)).toArray())
            .withVariables(CLUSTER.getClientVariables())
            .withVariable("PITON_TOKEN", QUEUE_TOKEN)
            .withVariable("PATH", executable.getParent() + ":" + System.getenv("PATH"))
            .start()) {
      try {
        Polling.waitUntil(
            "the outcomes", () -> running.readStdout().lines().count() == outcomeCount);
      } finally {
        running.getHandle().descendants().forEach(ProcessHandle::destroyForcibly);
      }
      return running.readStdout();
    }
  }

  private static List<String> describeEntry(JsonNode entry) {
    return Stream.of("changeset", "change", "state", "landed_as")
        .map(field -> entry.get(field).isNull() ? "" : entry.get(field).asString())
        .toList();
  }

  private String createDraft(String path) {
    return agent.postJson("/v1/drafts", createChange(path)).get("changeset").asString();
  }

  private Map<String, Object> createChange(String path) {
    return Map.of(
        "base",
        api.readTip(),
        "author",
        HttpApi.AUTHOR,
        "message",
        "Add " + path,
        "files",
        List.of(Map.of("path", path, "content", path)));
  }

  private static int sendPost(HttpApi client, String target, Object body) {
    return client
        .sendRequest("POST", target, JsonMapper.shared().writeValueAsBytes(body))
        .statusCode();
  }

  private static String issueToken(String subject, String... options) {
    Object[] arguments =
        Stream.concat(
                Stream.of("token", "issue", CLUSTER.getDirectory(), "--subject", subject),
                Stream.of(options))
            .toArray();
    return CLUSTER.createCommand(arguments).runSuccessfully().getStdout().strip();
  }
}
