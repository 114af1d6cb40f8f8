package dev.piton.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.history.MergeCase.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * Merges each {@link MergeCase} with Git and with Piton, resolves the conflicts as the guides say,
 * and lands. {@code -Dpiton.merge.firstSeed} and {@code -Dpiton.merge.seedCount} select the cases.
 */
class MergePropertyTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.startSmall();
  private static final MergeFixture FIXTURE = new MergeFixture(CLUSTER);
  private static final Map<String, Integer> OUTCOME_COUNTS = new TreeMap<>();

  private enum Procedure {
    HTTP,
    REBASE,
    UPDATE
  }

  static LongStream listSeeds() {
    long first = Long.getLong("piton.merge.firstSeed", 0);
    return LongStream.range(first, first + Long.getLong("piton.merge.seedCount", 12));
  }

  @AfterAll
  static void printOutcomes() {
    System.out.println("merge outcomes: " + OUTCOME_COUNTS);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noEditVanishesWithoutAConflict(long seed) throws IOException {
    String directory = "s" + seed;
    MergeCase merge = new MergeCase(directory, seed);
    Procedure procedure = Procedure.values()[(int) (seed % 3)];
    String base = FIXTURE.landFiles(Map.of(), merge.getBase());
    Path workspace = FIXTURE.checkOut(directory);
    landMainSteps(merge, directory, seed / 3 % 2 == 0);

    Set<String> conflictPaths =
        procedure == Procedure.HTTP
            ? mergeThroughHttp(merge, base)
            : mergeInWorkspace(merge, workspace, procedure);

    boolean isStack = procedure != Procedure.UPDATE;
    Map<String, File> result = FIXTURE.readFiles("main", directory);
    merge.checkNoEditVanished(result, conflictPaths, isStack);
    if (procedure != Procedure.HTTP) {
      assertThat(readFiles(workspace, directory)).isEqualTo(result);
    }
    Map<String, File> gitResult = rebaseWithGit(merge, directory, isStack);
    if (gitResult != null && conflictPaths.isEmpty()) {
      assertThat(result).isEqualTo(gitResult);
    }
    OUTCOME_COUNTS.merge(
        "git_conflicts=" + (gitResult == null) + " piton_conflicts=" + !conflictPaths.isEmpty(),
        1,
        Integer::sum);
  }

  /** A workspace's land records renames, and a plain change does not. */
  private static void landMainSteps(MergeCase merge, String directory, boolean recordsRenames)
      throws IOException {
    Path workspace = recordsRenames ? FIXTURE.checkOut(directory) : null;
    Map<String, File> previous = merge.getBase();
    for (Map<String, File> step : merge.getMainSteps()) {
      if (workspace != null) {
        MergeFixture.writeFiles(workspace, previous, step);
        FIXTURE.runIn(workspace, "land", "-m", "main").assertExitCode(0);
      } else {
        FIXTURE.landFiles(previous, step);
      }
      previous = step;
    }
  }

  private static Set<String> mergeThroughHttp(MergeCase merge, String base) {
    String draft = base;
    Map<String, File> previous = merge.getBase();
    for (Map<String, File> step : merge.getDraftSteps()) {
      draft = FIXTURE.createDraft(draft, previous, step);
      previous = step;
    }
    JsonNode response = FIXTURE.postRebase(Map.of("draft", draft));
    Set<String> conflictPaths = new TreeSet<>();
    if (response.has("error")) {
      assertThat(response.at("/error/code").asString()).as("%s", response).isEqualTo("conflict");
      List<Map<String, Object>> resolutions = new ArrayList<>();
      for (JsonNode conflict : response.at("/error/conflicts")) {
        String path = conflict.get("path").asString();
        conflictPaths.add(path);
        JsonNode merged = conflict.get("merged");
        resolutions.add(
            merged.isNull()
                ? Map.of("path", path, "delete", true)
                : Map.of(
                    "path",
                    path,
                    "content",
                    MergeFixture.removeMarkers(FIXTURE.readBlob(merged.asString()))));
      }
      String onto = response.at("/error/onto").asString();
      response =
          FIXTURE.postRebase(Map.of("draft", draft, "onto", onto, "resolutions", resolutions));
    }
    assertThat(response.has("changeset")).as("%s", response).isTrue();
    FIXTURE.landDraft(response.get("changeset").asString());
    return conflictPaths;
  }

  private static Set<String> mergeInWorkspace(MergeCase merge, Path workspace, Procedure procedure)
      throws IOException {
    Map<String, File> previous = merge.getBase();
    for (Map<String, File> step : merge.getDraftSteps()) {
      MergeFixture.writeFiles(workspace, previous, step);
      if (procedure == Procedure.REBASE) {
        FIXTURE.runIn(workspace, "commit", "-m", "draft").assertExitCode(0);
      }
      previous = step;
    }
    CommandResult result =
        FIXTURE.runIn(
            workspace, procedure == Procedure.REBASE ? "rebase" : "update", "--merge", "--json");
    assertThat(result.exitCode()).as(result.stderr()).isIn(0, 3);
    Set<String> conflictPaths = new TreeSet<>();
    result.parseJson().get("conflicts").forEach(path -> conflictPaths.add(path.asString()));
    result.assertExitCode(conflictPaths.isEmpty() ? 0 : 3);
    for (String path : conflictPaths) {
      Path file = workspace.resolve(path);
      if (Files.isRegularFile(file)) {
        Files.writeString(file, MergeFixture.removeMarkers(Files.readString(file)));
      }
    }
    FIXTURE.runIn(workspace, "land", "-m", "draft", "--resolved").assertExitCode(0);
    return conflictPaths;
  }

  /** Returns null if Git reports a conflict. */
  private static @Nullable Map<String, File> rebaseWithGit(
      MergeCase merge, String directory, boolean isStack) throws IOException {
    Path root = Files.createDirectory(CLUSTER.allocatePath());
    String commit = "git add -A && git commit -qm m";
    MergeFixture.writeFiles(root, Map.of(), merge.getBase());
    runGit(root, "git init -q && " + commit + " && git branch draft").assertExitCode(0);
    MergeFixture.writeFiles(root, merge.getBase(), merge.getMainSteps().getLast());
    runGit(root, commit + " && git branch ours && git checkout -q draft").assertExitCode(0);
    List<Map<String, File>> steps = merge.getDraftSteps();
    Map<String, File> previous = merge.getBase();
    for (Map<String, File> step : isStack ? steps : List.of(steps.getLast())) {
      MergeFixture.writeFiles(root, previous, step);
      runGit(root, commit).assertExitCode(0);
      previous = step;
    }
    CommandResult result = runGit(root, "git rebase ours 2>&1");
    if (result.getStdout().contains("CONFLICT")) {
      return null;
    }
    result.assertExitCode(0);
    return readFiles(root, directory);
  }

  private static CommandResult runGit(Path root, String script) {
    Map<String, String> variables = new HashMap<>();
    for (String role : List.of("AUTHOR", "COMMITTER")) {
      variables.put("GIT_" + role + "_NAME", "Test");
      variables.put("GIT_" + role + "_EMAIL", "test@example.com");
    }
    return TestCommand.of("sh", "-c", script)
        .inDirectory(root)
        .withVariables(variables)
        .withVariable("GIT_CONFIG_GLOBAL", "/dev/null")
        .withVariable("LC_ALL", "C")
        .run();
  }

  private static Map<String, File> readFiles(Path root, String directory) throws IOException {
    Map<String, File> files = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(root.resolve(directory))) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        files.put(
            root.relativize(path).toString(),
            new File(Files.readString(path), Files.isExecutable(path)));
      }
    }
    return files;
  }
}
