package dev.piton.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The documented ways to resolve a conflict, in which no edit may be lost or misplaced. */
class ConflictProceduresTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.startSmall();
  private static final MergeFixture FIXTURE = new MergeFixture(CLUSTER);
  private static final HttpApi API = CLUSTER.getApi();
  private static final String TEXT =
      IntStream.rangeClosed(1, 30).mapToObj("line %d;\n"::formatted).collect(Collectors.joining());

  private static String editLine(String text, int number, String line) {
    return text.replace("line " + number + ";", line);
  }

  private static CommandResult runIn(Path workspace, int exitCode, Object... arguments) {
    return FIXTURE.runIn(workspace, arguments).assertExitCode(exitCode);
  }

  private static String readMain(String path) {
    return CLUSTER.createCommand("cat", path).runSuccessfully().getStdout();
  }

  private static String createDraft(String base, String path, String content) {
    return FIXTURE.createDraft(base, Map.of(), Map.of(path, new MergeCase.File(content, false)));
  }

  @Test
  void authorWhoseSubjectHasJsonEscapesResolvesAGuardedDraft() throws IOException {
    String token =
        CLUSTER
            .createCommand(
                "token", "issue", CLUSTER.getDirectory(), "--subject", "DOMAIN\\user", "--admin")
            .runSuccessfully()
            .getStdout()
            .strip();
    API.landFiles("m", Map.of("escaped/a", "base\n", "escaped/guard", "base\n"));
    Path local = FIXTURE.checkOut("escaped");
    Function<String, CommandResult> runAsAuthor =
        line ->
            CLUSTER
                .createCommand((Object[]) line.split(" "))
                .withVariable("PITON_TOKEN", token)
                .inDirectory(local)
                .run();
    Files.writeString(local.resolve("escaped/a"), "local\n");
    runAsAuthor.apply("commit -m m --require-unchanged escaped/guard").assertExitCode(0);
    API.landFiles("m", Map.of("escaped/a", "main\n", "escaped/guard", "main\n"));
    runAsAuthor.apply("rebase --merge").assertExitCode(3);
    Files.writeString(local.resolve("escaped/a"), "both\n");

    // Only the author may accept the change of the guarded path.
    runAsAuthor.apply("commit -m m --resolved").assertExitCode(0);

    runAsAuthor.apply("land").assertExitCode(0);
    assertThat(readMain("escaped/a")).isEqualTo("both\n");
  }

  @ParameterizedTest
  @CsvSource({"rebase,true", "rebase,false", "update,true", "update,false"})
  void markersFollowAMove(String command, boolean isMovedLocally) throws IOException {
    String directory = command + isMovedLocally;
    API.landFiles("m", Map.of(directory + "/a", TEXT));
    Path local = FIXTURE.checkOut(directory);
    Path main = FIXTURE.checkOut(directory);
    Files.writeString(local.resolve(directory + "/a"), editLine(TEXT, 2, "local"));
    Files.writeString(
        main.resolve(directory + "/a"), editLine(editLine(TEXT, 2, "main"), 25, "far"));
    Path mover = (isMovedLocally ? local : main).resolve(directory);
    Files.move(mover.resolve("a"), mover.resolve("b"));
    runIn(main, 0, "land", "-m", "m");
    if (command.equals("rebase")) {
      runIn(local, 0, "commit", "-m", "m");
    }

    runIn(local, 3, command, "--merge");

    Path moved = local.resolve(directory + "/b");
    String markers = "<<<<<<< local\nlocal\n=======\nmain\n>>>>>>> incoming";
    assertThat(moved).hasContent(editLine(editLine(TEXT, 2, markers), 25, "far"));
    assertThat(local.resolve(directory + "/a")).doesNotExist();
    Files.writeString(moved, Files.readString(moved).replace(markers, "both"));
    runIn(local, 0, "land", "-m", "m", "--resolved");
    assertThat(readMain(directory + "/b"))
        .isEqualTo(editLine(editLine(TEXT, 2, "both"), 25, "far"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"rebase", "update"})
  void markersDoNotLand(String command) throws IOException {
    String directory = "markers-" + command;
    API.landFiles("m", Map.of(directory + "/x", TEXT));
    Path workspace = FIXTURE.checkOut(directory);
    Path file = Files.writeString(workspace.resolve(directory + "/x"), editLine(TEXT, 2, "local"));
    if (command.equals("rebase")) {
      runIn(workspace, 0, "commit", "-m", "m");
    }
    String tip = API.landFiles("m", Map.of(directory + "/x", editLine(TEXT, 2, "main")));
    runIn(workspace, 3, command, "--merge");

    assertThat(runIn(workspace, 3, "land", "-m", "m", "--resolved").stderr()).contains("markers");
    Files.move(file, file.resolveSibling("y"));
    assertThat(runIn(workspace, 3, "commit", "-m", "m", "--resolved").stderr()).contains("/y");
    assertThat(API.readTip()).isEqualTo(tip);
  }

  @Test
  void previewIsNotListedAndCannotLand() throws IOException {
    API.landFiles("m", Map.of("preview/x", TEXT));
    Path workspace = FIXTURE.checkOut("preview");
    Files.writeString(workspace.resolve("preview/x"), editLine(TEXT, 2, "local"));
    String draft = runIn(workspace, 0, "commit", "-m", "m").getStdout().strip();
    String tip = API.landFiles("m", Map.of("preview/x", editLine(TEXT, 2, "main")));
    String preview =
        runIn(workspace, 3, "rebase", "--merge").getStdout().lines().findFirst().orElseThrow();

    assertThat(CLUSTER.createCommand("land", "--draft", preview).run().stderr())
        .contains("unfinished rebase");
    assertThat(API.readTip()).isEqualTo(tip);
    assertThat(runIn(workspace, 0, "drafts", "preview", "--json").getStdout())
        .contains(draft)
        .doesNotContain(preview);
  }

  @Test
  void landNamesAFileThatMovedToAnIgnoredPath() throws IOException {
    API.landFiles("m", Map.of("ignored/.gitignore", "*.log\n", "ignored/a.log", TEXT));
    Path workspace = FIXTURE.checkOut("ignored");
    Files.move(workspace.resolve("ignored/a.log"), workspace.resolve("ignored/b.log"));

    assertThat(runIn(workspace, 3, "land", "-m", "m").stderr())
        .contains("ignored/a.log", "ignored/b.log");
    assertThat(runIn(workspace, 0, "land", "-m", "m", "--resolved").stderr())
        .contains("deleted file: ignored/a.log");
  }

  @Test
  void resolutionsKeepWhatMergedCleanly() {
    String base = API.landFiles("m", Map.of("http/x", TEXT, "http/y", TEXT));
    String draft =
        createDraft(
            createDraft(base, "http/x", editLine(TEXT, 2, "draft")),
            "http/y",
            editLine(TEXT, 2, "draft"));
    String tip =
        API.landFiles(
            "m", Map.of("http/x", editLine(TEXT, 2, "main"), "http/y", editLine(TEXT, 25, "main")));
    JsonNode conflict = FIXTURE.postRebase(Map.of("draft", draft)).get("error");
    assertThat(conflict.path("onto").asString("")).isEqualTo(tip);
    List<Object> resolutions = List.of(Map.of("path", "http/x", "content", "resolved\n"));

    for (String onto : List.of("main", "1")) {
      assertThat(
              FIXTURE
                  .postRebase(Map.of("draft", draft, "onto", onto, "resolutions", resolutions))
                  .at("/error/code")
                  .asString())
          .isEqualTo("invalid_request");
    }
    FIXTURE.landDraft(
        FIXTURE.postChangeset(
            "/v1/rebase", Map.of("draft", draft, "onto", tip, "resolutions", resolutions)));

    assertThat(readMain("http/x")).isEqualTo("resolved\n");
    assertThat(readMain("http/y")).isEqualTo(editLine(editLine(TEXT, 2, "draft"), 25, "main"));
  }

  @Test
  void resolvedStackKeepsItsGuardItsMessagesAndAnIgnoredFile() throws IOException {
    String base =
        API.landFiles("m", Map.of("stack/x", TEXT, "stack/.gitignore", "*.log\n", "guard/x", "1"));
    Path workspace = FIXTURE.checkOut("stack");
    runIn(workspace, 0, "update", "--rev", createDraft(base, "stack/kept.log", "log\n"));
    Path file = Files.writeString(workspace.resolve("stack/x"), editLine(TEXT, 2, "draft"));
    runIn(workspace, 0, "commit", "-m", "second", "--require-unchanged", "guard");
    Files.writeString(file, editLine(Files.readString(file), 20, "later"));
    runIn(workspace, 0, "commit", "-m", "third");
    API.landFiles("main", Map.of("stack/x", editLine(TEXT, 2, "main")));
    runIn(workspace, 3, "rebase", "--merge");
    Files.writeString(file, MergeFixture.removeMarkers(Files.readString(file)));
    API.landFiles("m", Map.of("guard/x", "2"));

    assertThat(runIn(workspace, 3, "land", "-m", "unused", "--resolved").stderr())
        .contains("guard");
    runIn(workspace, 0, "rebase");
    runIn(workspace, 0, "land");

    assertThat(readMain("stack/kept.log")).isEqualTo("log\n");
    assertThat(readMain("stack/x"))
        .isEqualTo(editLine(editLine(TEXT, 2, "draft\nmain"), 20, "later"));
    assertThat(API.getJson("/v1/log?path=stack/x&limit=3").findValuesAsString("message"))
        .containsExactly("third", "second", "main");
  }

  @Test
  void editFollowsItsOwnFileAmongIdenticalOnes() throws IOException {
    String base =
        API.landFiles(
            "m", Map.of("twins/config/production.yaml", TEXT, "twins/config/staging.yaml", TEXT));
    String draft = createDraft(base, "twins/config/staging.yaml", editLine(TEXT, 2, "draft"));
    Path workspace = FIXTURE.checkOut("twins");
    for (String path : List.of("twins/live/production.yaml", "twins/ci/staging.yaml")) {
      Path target = workspace.resolve(path);
      Files.createDirectories(target.getParent());
      Files.move(workspace.resolve("twins/config").resolve(target.getFileName()), target);
    }
    runIn(workspace, 0, "land", "-m", "m");

    FIXTURE.landDraft(FIXTURE.postChangeset("/v1/rebase", Map.of("draft", draft)));

    assertThat(readMain("twins/live/production.yaml")).isEqualTo(TEXT);
    assertThat(readMain("twins/ci/staging.yaml")).isEqualTo(editLine(TEXT, 2, "draft"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"rebase", "update"})
  void attributesSelectTheMerge(String command) throws IOException {
    String lock = "attributes-" + command + "/a.lock";
    String notes = "attributes-" + command + "/NOTES";
    String attributes = "attributes-" + command + "/.gitattributes";
    API.landFiles(
        "m",
        Map.of(attributes, "*.lock merge=binary\nNOTES merge=union\n", lock, TEXT, notes, "1\n"));
    Path workspace = FIXTURE.checkOut(lock, notes);
    Files.writeString(workspace.resolve(lock), editLine(TEXT, 2, "local"));
    Files.writeString(workspace.resolve(notes), "1\nlocal\n");
    if (command.equals("rebase")) {
      runIn(workspace, 0, "commit", "-m", "m");
    }
    API.landFiles("m", Map.of(lock, editLine(TEXT, 25, "main"), notes, "1\nmain\n"));

    JsonNode report = runIn(workspace, 3, command, "--merge", "--json").parseJson();

    assertThat(report.get("conflicts")).map(JsonNode::asString).containsExactly(lock);
    assertThat(workspace.resolve(lock)).hasContent(editLine(TEXT, 2, "local"));
    assertThat(workspace.resolve(notes)).hasContent("1\nmain\nlocal\n");
  }

  @Test
  void revertedDraftIsAReplayUntilItIsRebased() {
    String draft = createDraft(API.landFiles("m", Map.of("again/x", "1\n")), "again/x", "2\n");
    Path directory = CLUSTER.getDirectory();
    String landed = runIn(directory, 0, "land", "--draft", draft).getStdout().strip();
    FIXTURE.landDraft(FIXTURE.postChangeset("/v1/revert", Map.of("changeset", landed)));

    CommandResult replay = runIn(directory, 0, "land", "--draft", draft, "--json");
    assertThat(replay.parseJson().path("replayed").asBoolean(false)).isTrue();
    assertThat(replay.stderr()).contains("replayed", "rebase --draft " + draft);
    String rebased = runIn(directory, 0, "rebase", "--draft", draft).getStdout().strip();
    assertThat(runIn(directory, 0, "land", "--draft", rebased).stderr()).isEmpty();
    assertThat(readMain("again/x")).isEqualTo("2\n");
  }

  @Test
  void workspaceStaysAtARevertedDraft() throws IOException {
    API.landFiles("m", Map.of("stays/x", "1\n"));
    Path workspace = FIXTURE.checkOut("stays");
    Files.writeString(workspace.resolve("stays/x"), "2\n");
    String draft = runIn(workspace, 0, "commit", "-m", "m").getStdout().strip();
    String landed = runIn(workspace, 0, "land", "--draft", draft).getStdout().strip();
    FIXTURE.landDraft(FIXTURE.postChangeset("/v1/revert", Map.of("changeset", landed)));

    assertThat(runIn(workspace, 0, "land").stderr()).contains("replayed", "reverted");
    runIn(workspace, 0, "rebase");
    runIn(workspace, 0, "land");
    assertThat(readMain("stays/x")).isEqualTo("2\n");
  }

  @Test
  void conflictingRevertIsResolvedInTheWorkspace() throws IOException {
    API.landFiles("m", Map.of("undo/x", "1\n", "undo/y", "1\n"));
    String landed = API.landFiles("m", Map.of("undo/x", "2\n", "undo/y", "2\n"));
    API.landFiles("m", Map.of("undo/x", "3\n"));
    Path workspace = FIXTURE.checkOut("undo");
    runIn(workspace, 3, "revert", landed);
    runIn(workspace, 3, "revert", landed, "--merge");
    Files.writeString(workspace.resolve("undo/x"), "resolved\n");
    runIn(workspace, 0, "commit", "--resolved");
    runIn(workspace, 0, "land");
    assertThat(readMain("undo/x") + readMain("undo/y")).isEqualTo("resolved\n1\n");
  }

  @Test
  void revertCanBeRepeatedAfterItsDraftIsAbandoned() {
    API.landFiles("m", Map.of("again/x", "1\n"));
    String landed = API.landFiles("m", Map.of("again/x", "2\n"));
    Path workspace = FIXTURE.checkOut("again");
    String first = runIn(workspace, 0, "revert", landed).getStdout().strip();
    runIn(workspace, 0, "abandon", first);
    assertThat(runIn(FIXTURE.checkOut("again"), 0, "revert", landed).getStdout())
        .doesNotContain(first);
  }
}
