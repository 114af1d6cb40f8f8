package dev.piton.systemtests.workspace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each workspace stands for another machine. */
class IdempotencyKeyTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.startSmall();

  private static Path createEditedWorkspace(String directory, String content) throws IOException {
    Path workspace = CLUSTER.allocatePath();
    CLUSTER.createCommand("checkout", workspace, directory).runSuccessfully();
    Files.writeString(workspace.resolve(directory + "/a"), content);
    return workspace;
  }

  private static CommandResult runIn(Path directory, String command) {
    return CLUSTER
        .createCommand((Object[]) command.split(" "))
        .inDirectory(directory)
        .runSuccessfully();
  }

  private static List<String> listOpenDrafts(String path) {
    return CLUSTER.getApi().getJson("/v1/drafts?path=" + path).findValuesAsString("changeset");
  }

  @ParameterizedTest
  @ValueSource(strings = {"land", "commit"})
  void rerunPrintsTheFirstIdWhateverItsFilesAndAuthor(String name) throws IOException {
    CLUSTER.getApi().landFiles("m", Map.of(name + "/a", "0"));
    Path first = createEditedWorkspace(name, "1");
    Path equal = createEditedWorkspace(name, "1");
    Path other = createEditedWorkspace(name, "2");
    String command = name + " -m m --idempotency-key job-1";
    String id = runIn(first, command).getStdout();
    assertThat(runIn(first, command).getStdout()).isEqualTo(id);
    Files.writeString(first.resolve(name + "/later"), "later");

    for (Path workspace : List.of(first, equal, other)) {
      CommandResult rerun = runIn(workspace, command + " --author other");
      assertThat(rerun.getStdout()).isEqualTo(id);
      assertThat(rerun.stderr()).contains("replayed");
    }

    assertThat(runIn(equal, "status").getStdout().lines())
        .singleElement()
        .asString()
        .contains(id.strip());
    assertThat(other.resolve(name + "/a")).hasContent("2");
    assertThat(runIn(first, "status").getStdout()).contains(name + "/later");
    assertThat(listOpenDrafts(name)).hasSize(name.equals("commit") ? 1 : 0);
    assertThat(runIn(first, name + " -m m --idempotency-key job-2").getStdout()).isNotEqualTo(id);
  }

  @ParameterizedTest
  @ValueSource(strings = {"land", "commit"})
  void concurrentRunsHaveOneEffect(String name) throws IOException {
    String directory = "race-" + name;
    CLUSTER.getApi().landFiles("m", Map.of(directory + "/a", "0"));
    List<Path> workspaces = new ArrayList<>();
    for (int index : IntStream.range(1, 7).toArray()) {
      workspaces.add(createEditedWorkspace(directory, "edit " + index));
    }

    assertThat(
            workspaces.parallelStream()
                .map(workspace ->
                    runIn(workspace, name + " -m m --idempotency-key race").getStdout())
                .distinct())
        .hasSize(1);
  }

  @Test
  void concurrentLandsFromOneDraftLeaveNoOpenDraft() throws IOException {
    CLUSTER.getApi().landFiles("m", Map.of("stack/a", "0"));
    String draft = runIn(createEditedWorkspace("stack", "1"), "commit -m m").getStdout().strip();
    List<Path> workspaces = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      Path workspace = createEditedWorkspace("stack", "0");
      runIn(workspace, "update --rev " + draft);
      Files.writeString(workspace.resolve("stack/new" + index), "new");
      workspaces.add(workspace);
    }

    assertThat(
            workspaces.parallelStream()
                .map(workspace -> runIn(workspace, "land -m m --idempotency-key stack").getStdout())
                .distinct())
        .hasSize(1);
    assertThat(listOpenDrafts("stack")).isEmpty();
  }

  @Test
  void keyStaysFreeAfterAConflict() throws IOException {
    CLUSTER.getApi().landFiles("m", Map.of("free/a", "0"));
    Path workspace = createEditedWorkspace("free", "1");
    CLUSTER.getApi().landFiles("m", Map.of("free/a", "1"));
    Object[] command = {"land", "-m", "m", "--idempotency-key", "free"};
    CLUSTER.createCommand(command).inDirectory(workspace).run().assertExitCode(3);
    runIn(workspace, "update");
    Files.writeString(workspace.resolve("free/a"), "2");

    CLUSTER.createCommand(command).inDirectory(workspace).runSuccessfully();

    assertThat(runIn(workspace, "cat free/a").getStdout()).isEqualTo("2");
  }

  @Test
  void rerunOfAnAbandonedRevertListsNothing() throws IOException {
    CLUSTER.getApi().landFiles("m", Map.of("revert/a", "0"));
    String command =
        "revert --idempotency-key undo " + CLUSTER.getApi().landFiles("m", Map.of("revert/a", "1"));
    Path workspace = createEditedWorkspace("revert", "1");
    String id = runIn(workspace, command).getStdout();
    assertThat(workspace.resolve("revert/a")).hasContent("0");
    runIn(workspace, "abandon " + id.strip());

    CommandResult rerun = runIn(Files.createDirectories(CLUSTER.allocatePath()), command);

    assertThat(rerun.getStdout()).isEqualTo(id);
    assertThat(rerun.stderr()).contains("abandoned");
    assertThat(listOpenDrafts("revert")).isEmpty();
  }

  @Test
  void conflictingRevertLeavesItsKeyFree() throws IOException {
    String reverted = CLUSTER.getApi().landFiles("m", Map.of("conflict/a", "0"));
    CLUSTER.getApi().landFiles("m", Map.of("conflict/a", "1"));
    Path workspace = createEditedWorkspace("conflict", "1");

    for (int run = 0; run < 2; run++) {
      CLUSTER
          .createCommand("revert", reverted, "--idempotency-key", "conflict", "--merge")
          .inDirectory(workspace)
          .run()
          .assertExitCode(2);
      CLUSTER
          .createCommand("revert", reverted, "--idempotency-key", "conflict")
          .inDirectory(workspace)
          .run()
          .assertExitCode(3);
    }
    assertThat(listOpenDrafts("conflict")).isEmpty();
  }
}
