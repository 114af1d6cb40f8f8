package dev.piton.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of "Migrating from Git" in docs/git.md, as they are printed there. */
class GitMigrationGuideTest {
  private static final Pattern CODE_BLOCK = Pattern.compile("(?s)```\\w+\n(.*?)```");

  @AutoClose
  private final TestCluster cluster =
      TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1);

  @TempDir private Path directory;

  @Test
  void followsSwitchesAndMirrorsBack() throws Exception {
    List<String> steps = readGuideSteps();
    runScript("git init -q --bare -b main origin.git; git clone -q origin.git work");
    String firstCommit = pushCommit("1");
    runScript(steps.get(0));
    runScript(steps.get(1));
    String lastCommit = pushCommit("2");
    runScript(
        """
        cd work; release=$(git -c user.name=Test -c user.email=test@example.com commit-tree -m Release -p HEAD HEAD~^{tree})
        git push -q origin $release:refs/tags/off-main
        """);
    assertStatus("git:" + lastCommit, 404);
    runScript(steps.get(1));

    assertStatus("tag:off-main", 200);
    assertStatus("git:" + lastCommit, 200);
    assertStatus("git:" + lastCommit.substring(0, 12), 400);
    assertThat(runScript("piton cat a --rev git:" + firstCommit)).isEqualTo("1");
    assertThat(runScript("piton diff --from git:" + firstCommit + " --to git:" + lastCommit))
        .endsWith("-1\n+2");
    runScript("piton checkout old --rev git:" + firstCommit);
    assertThat(directory.resolve("old/a")).hasContent("1");

    runScript("mv origin.git unreachable.git");
    createScript(steps.get(1)).run().assertExitCode(128);
    createScript(steps.get(2)).run().assertExitCode(128);
    runScript("mv unreachable.git origin.git");

    runScript(steps.get(2));
    cluster.getApi().landFiles("First", Map.of("a", "3"));
    runScript(steps.get(2));
    cluster.getApi().landFiles("Second", Map.of("b/c", "4"));
    String tip = cluster.getApi().landFiles("Third", Map.of("a", "5"));
    runScript(steps.get(2));
    runScript(steps.get(2));

    runScript(
        "git -C work pull -q --ff-only origin main; piton checkout new; diff -r -x .git -x .piton work new");
    assertThat(runScript("git -C work rev-parse HEAD~3")).isEqualTo(lastCommit);
    assertThat(runScript("git -C work log -1 --format=%B"))
        .isEqualTo("Third\n\nPiton-Changeset: " + tip);
    cluster.createCommand("export", "--after", 2).run().assertExitCode(2);
    cluster
        .createCommand("export", "--after", 2, "--parent", "main\nreset x")
        .run()
        .assertExitCode(2);
  }

  private void assertStatus(String revision, int expectedStatus) {
    for (String role : List.of("host", "region", "central", "store")) {
      HttpApi api = cluster.getApi(cluster.getNodes(role).getFirst());
      assertThat(api.sendRequest("GET", "/v1/show?rev=" + revision, new byte[0]).statusCode())
          .as(role)
          .isEqualTo(expectedStatus);
    }
  }

  private String pushCommit(String content) {
    return runScript(
        """
        cd work; echo %s >a; git add a
        git -c user.name=Test -c user.email=test@example.com commit -qm Edit
        git push -q origin HEAD:main; git rev-parse HEAD
        """
            .formatted(content));
  }

  private String runScript(String script) {
    return createScript("set -e\n" + script).runSuccessfully().getStdout().strip();
  }

  private TestCommand createScript(String script) {
    return TestCommand.of("bash", "-c", script)
        .inDirectory(directory)
        .withVariables(cluster.getClientVariables())
        .withVariable(
            "PATH", Distribution.getExecutable().getParent() + ":" + System.getenv("PATH"))
        .withVariable("GIT_CONFIG_GLOBAL", "/dev/null")
        .withVariable("GIT_URL", directory.resolve("origin.git"));
  }

  private static List<String> readGuideSteps() throws IOException {
    String page = Files.readString(Distribution.getCheckout().resolve("docs/git.md"));
    String guide = page.substring(page.indexOf("## Migrating from Git"), page.indexOf("## Import"));
    return CODE_BLOCK.matcher(guide).results().map(block -> block.group(1)).toList();
  }
}
