package dev.piton.systemtests.read;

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
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  @ParameterizedTest
  @ValueSource(
      strings = {"grep 'fo\\+'", "grep 'o\\{2\\}'", "grep '\\(foo\\)'", "log --grep 'Fix\\?'"})
  void emptyResultOfABasicOperatorHasAWarning(String arguments) {
    assertThat(createScript(origin, "piton " + arguments).runSuccessfully().stderr())
        .contains("is a literal in RE2 syntax");
    assertThat(createScript(origin, "piton " + arguments + " -E").runSuccessfully().stderr())
        .isEmpty();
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

  @Test
  void grepWithoutAMatchNamesTheLocalFilesThatItSkipped() {
    Path workspace = createEditedPair("echo unique >stray").getFirst();

    assertThat(createScript(workspace, "piton grep unique").runSuccessfully().stderr())
        .contains("were not searched", "stray");
  }

  /** Git's hunk headers also name a function, and its binary patches have other bytes. */
  private static String normalizePatch(String patch) {
    return patch
        .replaceAll("(?m)^(@@ .* @@).*$", "$1")
        .replace("\"", "")
        .replace("\\303\\251", "é");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-2", "main~1", "HEAD^^ -- src", "main~3..main~1", "HEAD~2..", "--author=ann --author ^cat",
            "--grep Fix", "-i --grep fix -n 2", "-F --grep 'a bug'", "--since 2021-06-01",
            "--until=2022-06-01T00:00:00Z --after '50 years ago'",
        "-S needle", "-Sfoo -- docs", "-G needle", "-S needle --name-only", "--name-only -n1",
            "--follow -S needle src/e.java", "-1 --stat main~2", "--numstat main~2", "-p -S needle",
            "-U1 -2 src", "--follow -p src/e.java"
      })
  void logPrintsWhatGitDoes(String arguments) {
    assertThat(
            normalizePatch(
                runScript(origin, "piton log --oneline " + arguments)
                    .replaceAll("(?m)^[0-9a-f]{64} [0-9]+ ", "")))
        .isNotEmpty()
        .isEqualTo(
            normalizePatch(
                runScript(origin, "git log --oneline " + arguments)
                    .replaceAll("(?m)^[0-9a-f]{40} ", "")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "diff main~1 main",
        "diff -U0 main~4..main~2 -- src",
        "diff -U20 HEAD^ HEAD",
        "diff --stat main~4 main~2",
        "diff --name-only main~4...main",
        "diff --numstat main~1",
        "show main~4:src/deep/b.java"
      })
  void diffPrintsWhatGitDoes(String arguments) {
    assertThat(normalizePatch(runScript(origin, "piton " + arguments)))
        .isNotEmpty()
        .isEqualTo(normalizePatch(runScript(origin, "git -c diff.renames=false " + arguments)));
  }

  @Test
  void showTakesTheStartOfAnIdAndPrintsItsPatch() {
    String id = cluster.getApi().getJson("/v1/show?rev=main~2").get("changeset").asString();
    assertThat(runScript(origin, "piton show " + id.substring(0, 25)))
        .contains("sequence  3", "Describe the FIX", "-needle\n+needle moved");
    assertThat(runScript(origin, "piton grep -c needle " + id.substring(0, 24) + "^ -- src"))
        .isEqualTo("src/a.java:1\n");
    assertThat(runScript(origin, "piton show --stat HEAD~1"))
        .contains("src/a.java => src/e.java | 0")
        .doesNotContain("diff --git");
  }

  @ParameterizedTest
  @ValueSource(strings = {"4,6", "5,+2", "28", ",2", "6,-2", "7,5", "28,99"})
  void blameSelectsTheLinesThatGitDoes(String range) {
    assertThat(
            runScript(origin, "piton blame -L " + range + " src/e.java")
                .replaceAll("(?m)^.* ([0-9]+\\))", "$1"))
        .isEqualTo(
            runScript(origin, "git blame -s -L " + range + " src/e.java")
                .replaceAll("(?m)^.* ([0-9]+\\))", "$1"));
  }

  @Test
  void workspaceCommandsTakeGitsOptionsAndHead() {
    List<Path> pair =
        createEditedPair("sed -i s/foo/bar/ src/e.java && rm src/deep/b.java && echo new >src/new");
    Path workspace = pair.getFirst();
    for (String arguments :
        List.of(
            "status -s",
            "diff --stat HEAD",
            "diff -U1 HEAD -- src/e.java",
            "diff --name-only HEAD")) {
      assertThat(normalizePatch(runScript(workspace, "piton " + arguments)))
          .as(arguments)
          .isEqualTo(normalizePatch(runScript(pair.getLast(), "git " + arguments)));
    }
    assertThat(createScript(workspace, "piton diff main~1").run().assertExitCode(2).stderr())
        .contains("piton diff REV HEAD");
    runScript(
        workspace,
        "printf '\\357\\273\\277\\r\\nFirst \\r\\n\\r\\n\\r\\nBody\\r\\n' >../message && piton commit -a -F ../message");
    runScript(
        workspace,
        "echo 2 >src/new && echo Second | piton commit -aF - && echo 3 >src/new && piton commit -am Third -m Body");
    assertThat(
            createScript(workspace, "piton log --json origin/main..HEAD")
                .runSuccessfully()
                .parseJson()
                .get("changesets")
                .valueStream()
                .map(entry -> entry.get("message").asString()))
        .containsExactly("Third\n\nBody", "Second", "First\n\nBody");
    assertThat(
            runScript(
                workspace,
                "piton cat src/new --rev HEAD~1; piton show HEAD:src/new; piton diff --name-only main...HEAD~1; piton diff --numstat HEAD^"))
        .isEqualTo("2\n3\nsrc/deep/b.java\nsrc/e.java\nsrc/new\n1\t1\tsrc/new\n");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "grep -v foo # grep -v",
        "grep foo master # A revision is",
        "log --format=%H # --json",
        "log HEAD@{1} # A revision is",
        "log main^2 # A revision is",
        "log main~1...main # A..B",
        "log --since tuesday # 2 weeks ago",
        "log --grep a\\|b # write a|b",
        "grep -E \\<foo # write \\b",
        "log -E --grep o{,2} # write {0,2}",
        "diff --cached # no staging",
        "blame -L /foo/ src/e.java # line numbers",
        "blame main src/e.java # --rev",
        "show master # is not main"
      })
  void unsupportedHabitIsAUsageErrorThatNamesTheAlternative(String arguments, String expected) {
    CommandResult result =
        cluster.createCommand((Object[]) arguments.split(" ", -1)).run().assertExitCode(2);
    assertThat(result.stderr()).contains(expected);
    assertThat(result.getStdout()).isEmpty();
  }
}
