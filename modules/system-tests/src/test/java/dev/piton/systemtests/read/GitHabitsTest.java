package dev.piton.systemtests.read;

import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the same arguments with Git and with Piton, on the same history. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class GitHabitsTest {
  @AutoClose
  private final TestCluster cluster =
      TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1);

  private final Path origin = cluster.allocatePath();

  GitHabitsTest() throws IOException {
    runScript(
        Files.createDirectory(origin),
        """
        git init -q -b main . && mkdir -p src/deep docs
        commit() { git add -A && GIT_COMMITTER_DATE=$1T12:00:00Z git commit -q --author "$2 <$2@example.com>" -m "$3"; }
        seq -f 'line %g' 30 >src/a.java && printf 'foo(x)\\nfoobar\\nFoo last' >src/deep/b.java && echo foo >docs/c.md
        commit 2020-01-01 ann 'Add the files'
        sed -i 's/line 5$/foo five/; s/line 12$/needle/' src/a.java && printf '\\0\\1' >docs/image && commit 2021-01-01 bob 'Fix a bug'
        sed -i 's/needle/needle moved/' src/a.java && echo 'needle é' >'docs/é d.md' && commit 2022-01-01 ann 'Describe the FIX'
        git mv src/a.java src/e.java && commit 2023-01-01 bob 'Rename a file'
        sed -i '/needle/d' src/e.java && git rm -q docs/c.md && commit 2024-01-01 cat 'Fix the rest'
        """);
    cluster.createCommand("import", origin).runSuccessfully();
  }

  private TestCommand createScript(Path directory, String script) {
    return TestCommand.of("bash", "-euo", "pipefail", "-c", script)
        .inDirectory(directory)
        .withVariables(cluster.getClientVariables())
        .withVariables(
            Map.of(
                "GIT_COMMITTER_NAME",
                "Test",
                "GIT_COMMITTER_EMAIL",
                "test@example.com",
                "GIT_CONFIG_PARAMETERS",
                "'core.quotePath=false' 'core.abbrev=40'"))
        .withVariable(
            "PATH", Distribution.getExecutable().getParent() + ":" + System.getenv("PATH"));
  }

  private String runScript(Path directory, String script) {
    return createScript(directory, script).runSuccessfully().getStdout();
  }

  /** Returns a workspace and a clone, each after {@code script}. */
  private List<Path> createEditedPair(String script) {
    List<Path> pair = List.of(cluster.allocatePath(), cluster.allocatePath());
    cluster.createCommand("checkout", pair.getFirst(), "src").runSuccessfully();
    runScript(origin, "git clone -q . " + pair.getLast());
    pair.forEach(directory -> runScript(directory, script));
    runScript(pair.getLast(), "git add -A");
    return pair;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-n foo",
        "-nw foo",
        "-ni -e FOO -e needle",
        "-nF 'foo(x)'",
        "-il foo",
        "-c line",
        "-nE 'foo(bar| five)'",
        "-n -C2 -e foo -e 'line 9'",
        "-n -A1 -i foo",
        "-n -B3 'line 2'",
        "-n foo -- '*.java'",
        "-n e -- ':!*.java' ':/'",
        "-n foo -- ':(glob)src/*.java'"
      })
  void grepPrintsWhatGitDoes(String arguments) {
    assertThat(runScript(origin, "piton grep " + arguments))
        .isNotEmpty()
        .isEqualTo(runScript(origin, "git grep -I " + arguments));
  }

  @Test
  void grepInAWorkspaceSeesItsEditsAndTheRestOfItsBase() {
    List<Path> pair =
        createEditedPair(
            """
            sed -i s/foo/needle/ src/e.java && rm src/deep/b.java && echo foo >src/ignored && echo ignored >src/.gitignore
            (seq 400000 && echo 'foo needle') >src/large && printf 'foo\\0' >src/binary && ln -s foo src/link
            """);
    for (String arguments :
        List.of(
            "-n -e foo -e needle",
            "-l needle",
            "-n -C1 needle",
            "-c '^[0-9]*7$' src/large",
            "-n needle -- '*.java'")) {
      assertThat(runScript(pair.getFirst().resolve("src"), "piton grep " + arguments))
          .as(arguments)
          .isNotEmpty()
          .isEqualTo(runScript(pair.getLast(), "git grep -I " + arguments));
    }
    assertThat(runScript(pair.getFirst(), "piton grep -l foo --rev main"))
        .isEqualTo("src/deep/b.java\nsrc/e.java\n");
  }
}
