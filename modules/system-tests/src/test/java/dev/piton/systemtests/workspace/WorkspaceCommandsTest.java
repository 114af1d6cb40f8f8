package dev.piton.systemtests.workspace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class WorkspaceCommandsTest {
  private static final String LINES = "1\n2\n3\n4\n5\n6\n7\n";
  @AutoClose private static final TestCluster CLUSTER = TestCluster.startSmall();

  private static Path checkOut(String path) {
    Path workspace = CLUSTER.allocatePath();
    CLUSTER.createCommand("checkout", workspace, path).runSuccessfully();
    return workspace;
  }

  private static CommandResult runIn(Path directory, int exitCode, Object... arguments) {
    return CLUSTER.createCommand(arguments).inDirectory(directory).run().assertExitCode(exitCode);
  }

  private static String readMain(String path) {
    return CLUSTER.createCommand("cat", path).runSuccessfully().getStdout();
  }

  @Test
  void writesExactNamesInTheCLocaleAndHonorsTheUmask() {
    CLUSTER.getApi().landFiles("m", Map.of("names/é \"x", "1"));
    String script =
        "umask 077; \"$0\" checkout \"$1\" names >/dev/null; cd \"$1\"; stat -c '%a %n' names/*";
    assertThat(
            TestCommand.of(
                    "sh", "-ec", script, Distribution.getExecutable(), CLUSTER.allocatePath())
                .withVariables(CLUSTER.getClientVariables())
                .withVariable("LC_ALL", "C")
                .runSuccessfully()
                .getStdout())
        .isEqualTo("600 names/é \"x\n");
  }

  @Test
  void landListsNewFilesAndLeavesOutNestedRepositories() throws IOException {
    CLUSTER.getApi().landFiles("m", Map.of("nested/.gitignore", "*.log\n"));
    Path workspace = checkOut("nested");
    runIn(workspace, 0, "checkout", "nested/inner", "nested");
    TestCommand.of("git", "init", "-q", workspace.resolve("nested/clone")).runSuccessfully();
    for (String name : List.of("clone/secret", "new", "forced.log", "other.log")) {
      Files.writeString(workspace.resolve("nested/" + name), name);
    }
    runIn(workspace, 0, "add", "-f", "nested/forced.log");

    assertThat(runIn(workspace, 0, "land", "-m", "m").stderr())
        .contains("new file: nested/new", "nested repositories", "nested/clone", "nested/inner");
    assertThat(runIn(workspace, 0, "ls", "-r", "nested").getStdout())
        .isEqualTo("nested/.gitignore\nnested/forced.log\nnested/new\n");
  }

  @Test
  void queriesWarnOnlyOfPathsThatExistAtNoRevisionInvolved() throws IOException {
    String old = CLUSTER.getApi().landFiles("m", Map.of("typo/kept", "1", "typo/gone", "2"));
    Path workspace = checkOut("typo");
    Files.delete(workspace.resolve("typo/gone"));
    for (String query : List.of("diff", "diff --from " + old, "log", "log -n 1", "grep absent")) {
      if (query.startsWith("diff --from")) {
        runIn(workspace, 0, "land", "-m", "m");
      }
      String paths = " typo/kept typo/[id].c" + (query.startsWith("grep") ? "" : " typo/gone");
      assertThat(runIn(workspace, 0, (Object[]) (query + paths).split(" ")).stderr())
          .as(query)
          .hasLineCount(1)
          .contains("warning", "typo/[id].c");
      boolean takesPatterns = query.startsWith("grep");
      assertThat(
              runIn(workspace, takesPatterns ? 0 : 2, (Object[]) (query + " typo/*.c").split(" "))
                  .stderr())
          .as(query)
          .contains("typo/*.c", takesPatterns ? "matches no file" : "not a pattern");
    }
  }

  @Test
  void commitsLandsAndDiscardsChosenPaths() throws IOException {
    CLUSTER.getApi().landFiles("m", Map.of("part/a", "1", "part/b", "1", "part/c", "1"));
    Path workspace = checkOut("part");
    for (String name : List.of("a", "b", "c")) {
      Files.writeString(workspace.resolve("part/" + name), "2");
    }
    runIn(workspace.resolve("part"), 2, "discard", ".");
    runIn(workspace.resolve("part"), 1, "discard", "c");

    runIn(workspace, 0, "commit", "-m", "a", "--", "part/a");
    runIn(workspace, 0, "land", "-m", "b", "part/b");
    assertThat(runIn(workspace, 0, "discard", ".").getStdout()).isEqualTo("modified    part/c\n");

    assertThat(readMain("part/a") + readMain("part/b") + readMain("part/c")).isEqualTo("221");
    assertThat(workspace.resolve("part/c")).hasContent("1");
  }

  @Test
  void localDiffAppliesWithGit() throws IOException {
    CLUSTER.getApi().landFiles("m", Map.of("diff/edited", LINES, "diff/moved", "content\n"));
    Path edited = checkOut("diff");
    Path patched = checkOut("diff");
    Files.writeString(edited.resolve("diff/edited"), LINES + "8");
    Files.move(edited.resolve("diff/moved"), edited.resolve("diff/renamed"));
    Files.write(edited.resolve("diff/binary"), new byte[(1 << 20) + 1]);
    TestCommand.of("git", "apply")
        .inDirectory(patched)
        .withInput(runIn(edited.resolve("diff"), 0, "diff").getStdout())
        .runSuccessfully();
    TestCommand.of("diff", "-r", edited.resolve("diff"), patched.resolve("diff")).runSuccessfully();
    assertThat(runIn(patched, 0, "status").getStdout())
        .contains("renamed     diff/renamed (from diff/moved)", "modified    diff/edited");
  }

  @Test
  void draftIsRebasedLandedAndReverted() throws IOException {
    CLUSTER.getApi().landFiles("m", Map.of("draft/x", LINES));
    Path workspace = checkOut("draft");
    Files.writeString(workspace.resolve("draft/x"), "0\n" + LINES);
    runIn(workspace, 0, "commit", "-m", "Add a first line");
    CLUSTER.getApi().landFiles("m", Map.of("draft/x", LINES + "8\n"));
    runIn(workspace, 3, "land");
    runIn(workspace, 1, "update");
    runIn(workspace, 0, "rebase");
    String landed = runIn(workspace, 0, "land").getStdout().strip();
    assertThat(readMain("draft/x")).isEqualTo("0\n" + LINES + "8\n");
    runIn(workspace, 0, "revert", landed);
    runIn(workspace, 0, "land");
    assertThat(readMain("draft/x")).isEqualTo(LINES + "8\n");
  }

  @Test
  void repeatedRevertKeepsOneOpenDraft() {
    CLUSTER.getApi().landFiles("m", Map.of("rerun/x", "1\n"));
    String reverted = CLUSTER.getApi().landFiles("m", Map.of("rerun/x", "2\n"));
    String first = CLUSTER.createCommand("revert", reverted).runSuccessfully().getStdout().strip();
    CLUSTER.getApi().landFiles("m", Map.of("rerun/y", "1\n"));
    assertThat(CLUSTER.createCommand("revert", reverted).runSuccessfully().getStdout())
        .startsWith(first);
    Path workspace = checkOut("rerun");
    runIn(workspace, 0, "revert", reverted);
    assertThat(workspace.resolve("rerun/y")).exists();
    assertThat(listOpenDrafts("rerun")).hasSize(1);
    runIn(workspace, 0, "abandon", first);
    CLUSTER.createCommand("revert", reverted).runSuccessfully();
    assertThat(listOpenDrafts("rerun")).hasSize(1);
  }

  private static List<String> listOpenDrafts(String path) {
    return CLUSTER.getApi().getJson("/v1/drafts?path=" + path).findValuesAsString("changeset");
  }

  @Test
  void conflictIsResolvedInTheWorkspace() throws IOException {
    CLUSTER.getApi().landFiles("m", Map.of("conflict/x", "base\n"));
    Path workspace = checkOut("conflict");
    Path file = Files.writeString(workspace.resolve("conflict/x"), "local\n");
    runIn(workspace, 0, "commit", "-m", "m");
    CLUSTER.getApi().landFiles("m", Map.of("conflict/x", "main\n"));
    runIn(workspace, 3, "rebase");
    assertThat(file).hasContent("local\n");
    runIn(workspace, 3, "rebase", "--merge");
    assertThat(file).content().contains("<<<<<<<", "local\n", "main\n");
    runIn(workspace, 3, "land", "-m", "m");
    Files.writeString(file, "both\n");
    runIn(workspace, 0, "land", "-m", "m", "--resolved");
    assertThat(readMain("conflict/x")).isEqualTo("both\n");
  }

  @Test
  void addingAPathKeepsTheRevision() throws IOException {
    CLUSTER.getApi().landFiles("m", Map.of("pinned/a", "1", "widened/b", "1"));
    Path workspace = checkOut("pinned");
    CLUSTER.getApi().landFiles("m", Map.of("pinned/a", "2", "widened/b", "2"));

    runIn(workspace, 0, "update", "--add", "widened");

    assertThat(workspace.resolve("pinned/a")).hasContent("1");
    assertThat(workspace.resolve("widened/b")).hasContent("1");
  }

  @Test
  void updateLeavesADraftOnceAQueueHasLandedItsRebase() throws IOException {
    CLUSTER.getApi().landFiles("m", Map.of("queued/a", "1"));
    Path workspace = checkOut("queued");
    Files.writeString(workspace.resolve("queued/a"), "2");
    String draft = runIn(workspace, 0, "commit", "-m", "m").getStdout().strip();
    assertThat(runIn(workspace, 0, "status").getStdout()).doesNotContain("landed");
    runIn(workspace, 1, "update");
    CLUSTER.getApi().landFiles("m", Map.of("queued/b", "1"));
    String rebased =
        CLUSTER.createCommand("rebase", "--draft", draft).runSuccessfully().getStdout().strip();
    String landed = runIn(workspace, 0, "land", "--draft", rebased).getStdout().strip();

    assertThat(runIn(workspace, 0, "status").getStdout()).contains("landed as " + landed);
    assertThat(runIn(workspace, 0, "update").getStdout()).contains(landed);
  }

  @Test
  void emptyPathIsAUsageError() throws IOException {
    CLUSTER.getApi().landFiles("m", Map.of("empty/a", "1"));
    Path workspace = checkOut("empty");
    Files.writeString(workspace.resolve("empty/a"), "2");

    for (String command :
        List.of(
            "discard",
            "add --force",
            "commit -m m",
            "land -m m",
            "land -m m --require-unchanged",
            "update --add",
            "checkout out",
            "ls",
            "log",
            "cat",
            "grep 1",
            "grep 1 --exclude")) {
      assertThat(runIn(workspace, 2, (Object[]) (command + " ").split(" ", -1)).stderr())
          .contains("the path is empty");
    }
    runIn(workspace, 2, "grep", "1", ":!");
    runIn(workspace, 2, "discard", "empty/a", "");
    assertThat(
            CLUSTER
                .getApi()
                .sendRequest("GET", "/v1/grep?pattern=1&exclude=", new byte[0])
                .statusCode())
        .isEqualTo(400);
    assertThat(workspace.resolve("empty/a")).hasContent("2");
  }

  @Test
  void pathThatIsOnDiskOrTrackedUnderBothReadingsIsAmbiguous() throws IOException {
    CLUSTER
        .getApi()
        .landFiles(
            "m",
            Map.of("twice/a", "1", "twice/twice/a", "2", "twice/b", "3", "twice/twice/b", "4"));
    Path workspace = checkOut("twice");
    Files.delete(workspace.resolve("twice/twice/a"));
    Files.delete(workspace.resolve("twice/b"));
    runIn(workspace.resolve("twice"), 2, "land", "-m", "m", "--require-unchanged", "a");

    for (String command :
        List.of(
            "discard",
            "add --force",
            "commit -m m",
            "land -m m",
            "land -m m --require-unchanged")) {
      for (String path : List.of(" twice/a", " twice/b")) {
        assertThat(
                runIn(workspace.resolve("twice"), 2, (Object[]) (command + path).split(" "))
                    .stderr())
            .contains("ambiguous");
      }
    }
  }

  @Test
  void commandsNameAFileThatAnUpdateStoppedIgnoring() throws IOException {
    CLUSTER.getApi().landFiles("m", Map.of("exposed/.gitignore", ".env\n"));
    Path workspace = checkOut("exposed");
    Files.writeString(workspace.resolve("exposed/.env"), "private");
    Files.writeString(workspace.resolve("exposed/new"), "1");
    CLUSTER.getApi().landFiles("m", Map.of("exposed/.gitignore", "other\n"));

    assertThat(runIn(workspace, 0, "update").stderr()).contains("exposed/.env");
    assertThat(runIn(workspace, 0, "status").getStdout()).contains("exposed     exposed/.env");
    assertThat(runIn(workspace, 0, "land", "-m", "m").stderr())
        .contains("left out", "exposed/.env");
    runIn(workspace, 1, "cat", "exposed/.env");
  }

  @Test
  void landNamesAFileThatItsUpdateStoppedIgnoring() throws IOException {
    CLUSTER.getApi().landFiles("m", Map.of("exposing/.gitignore", ".env\n"));
    Path workspace = checkOut("exposing");
    Files.writeString(workspace.resolve("exposing/.env"), "private");
    Files.writeString(workspace.resolve("exposing/new"), "1");
    CLUSTER.getApi().landFiles("m", Map.of("exposing/.gitignore", "other\n"));

    assertThat(runIn(workspace, 0, "land", "-m", "m").stderr()).contains("exposing/.env");
  }

  @Test
  void everyCommandWarnsOnceOfSavedFiles() throws IOException {
    CLUSTER.getApi().landFiles("m", Map.of("saving/a", "1"));
    Path workspace = checkOut("saving");
    Files.createDirectories(workspace.resolve(".piton/saved/1"));

    assertThat(runIn(workspace, 1, "commit", "-m", "m").stderr()).containsOnlyOnce(".piton/saved");
    assertThat(runIn(workspace, 0, "diff").stderr()).containsOnlyOnce(".piton/saved");
    assertThat(runIn(workspace, 0, "update").stderr()).containsOnlyOnce(".piton/saved");
  }

  @Test
  void ignoredFileAtAConflictOfARebaseIsNeitherDroppedNorLanded() throws IOException {
    CLUSTER.getApi().landFiles("m", Map.of("locks/.gitignore", "*.lock\n", "locks/a.lock", "base"));
    Path workspace = checkOut("locks");
    Files.delete(workspace.resolve("locks/a.lock"));
    runIn(workspace, 0, "commit", "-m", "m");
    CLUSTER.getApi().landFiles("m", Map.of("locks/a.lock", "main"));
    runIn(workspace, 3, "rebase", "--merge");
    Files.writeString(workspace.resolve("locks/a.lock"), "resolved");

    assertThat(runIn(workspace, 3, "land", "--resolved").stderr())
        .contains("locks/a.lock", "--force");
    runIn(workspace, 0, "add", "--force", "locks/a.lock");
    runIn(workspace, 0, "land", "--resolved");

    assertThat(runIn(workspace, 0, "cat", "locks/a.lock").getStdout()).isEqualTo("resolved");
  }
}
