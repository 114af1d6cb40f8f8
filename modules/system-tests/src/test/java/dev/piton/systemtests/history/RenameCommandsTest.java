package dev.piton.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The options of log and diff that show renames and files, from the command line. */
class RenameCommandsTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.startSmall();

  @Test
  void aMoveIsARenameInEveryView() throws Exception {
    String base = CLUSTER.getApi().landFiles("Add", Map.of("move/old", "text\n"));
    Path workspace = CLUSTER.allocatePath();
    CLUSTER.createCommand("checkout", workspace, "move").runSuccessfully();
    Files.move(workspace.resolve("move/old"), workspace.resolve("move/new"));
    String expectedPatch =
        """
        diff --git a/move/old b/move/new
        similarity index 100%
        rename from move/old
        rename to move/new
        """;

    assertThat(runCommand(workspace, "diff", "-M")).isEqualTo(expectedPatch);
    runCommand(workspace, "land", "-m", "Move");
    assertThat(runCommand(workspace, "diff", "--from", base, "--find-renames"))
        .isEqualTo(expectedPatch);
    assertThat(runCommand(workspace, "diff", "--from", base)).doesNotContain("rename");
    assertThat(runCommand(workspace, "diff", "--from", base, "-M", "--name-status"))
        .isEqualTo("renamed     move/new (from move/old)\n");
    assertThat(runCommand(workspace, "log", "--oneline", "--follow", "--name-status", "move/new"))
        .matches(
            ".* Move\nrenamed     move/new \\(from move/old\\)\n.* Add\nadded       move/old\n");
    assertThat(runCommand(workspace, "log", "--json", "move")).doesNotContain("files");
    CLUSTER.createCommand("log", "--follow").run().assertExitCode(2);
    for (String target : List.of("log?follow=true", "log?files=yes", "diff?from=0&renames=yes")) {
      assertThat(CLUSTER.getApi().sendRequest("GET", "/v1/" + target, new byte[0]).statusCode())
          .as(target)
          .isEqualTo(400);
    }
  }

  @Test
  void logPrintsAListThatIsLongerThanAPage() {
    HttpApi api = CLUSTER.getApi();
    String directory = "long/" + ("d".repeat(250) + "/").repeat(15);
    api.landFiles(
        "Add many",
        IntStream.range(0, 600)
            .boxed()
            .collect(Collectors.toMap(index -> directory + index, _ -> "x")));

    assertThat(
            api.getJson("/v1/log?files=true&path=long").at("/changesets/0/files_next").isString())
        .isTrue();
    assertThat(
            runCommand(CLUSTER.getDirectory(), "log", "--oneline", "--name-status", "long")
                .lines()
                .skip(1))
        .hasSize(600)
        .doesNotHaveDuplicates();
  }

  private static String runCommand(Path directory, Object... arguments) {
    return CLUSTER.createCommand(arguments).inDirectory(directory).runSuccessfully().getStdout();
  }
}
