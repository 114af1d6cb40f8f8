package dev.piton.systemtests.git;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestNode;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Refs that change in Git between imports. Every test uses its own names in one repository. */
class ChangedRefsTest {
  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1);

  private static final String FUNCTIONS =
      """
      edit() { echo "$1" >>file; git add -A; git commit -qm "$1" "${@:2}"; }
      """;

  @TempDir private static Path source;

  @BeforeAll
  static void importRepository() {
    runScript("git init -q -b main .; edit Subject -m Body; piton import .");
  }

  private static String runScript(String script) {
    return new GitShell(CLUSTER, source).runScript(FUNCTIONS + script);
  }

  @Test
  void importStopsAtARewoundBranch() {
    assertThat(
            runScript(
                """
                git switch -qc rewound; edit one; edit two; git switch -q main
                piton import . --release-branch rewound >/dev/null; git branch -f rewound rewound~
                piton import . --release-branch rewound >/dev/null || echo "exit $?"
                """))
        .isEqualTo("exit 3");
  }

  @Test
  void importCountsANewAnnotationAndANameThatIsNotUtf8() {
    assertThat(
            runScript(
                """
                git tag -am One annotated; git tag light; piton import . >/dev/null
                git tag -fam Two annotated; git tag -fam Two light; git tag $'caf\\xe9'; git pack-refs --all
                piton import . --json; git tag -d annotated light $'caf\\xe9' >/dev/null; piton refs
                """))
        .contains("\"tags\":3")
        .doesNotContain("caf\ufffd");
  }

  @Test
  void deletionThroughTheSocketIsRefused() {
    String url = new GitShell(CLUSTER, source).getUrl("socket");

    assertThat(
            runScript(
                "piton tag kept >/dev/null; ! git push %s :refs/tags/kept 2>&1".formatted(url)))
        .contains("a ref cannot be deleted");
  }

  @Test
  void logMatchesAMessageLineByLine() {
    assertThat(runScript("piton log --oneline --grep '^Body'")).contains("Subject");
    assertThat(runScript("piton log --oneline --grep '[^a-z ]Body'")).isEmpty();
  }

  @Test
  void outageDoesNotChangeTheChangesetOfACommit(@TempDir Path clone) {
    String commit =
        runScript(
            """
            git switch -qc ahead; edit ahead; git tag early; git switch -q main; piton import . >/dev/null
            git clone -q --depth 1 --branch early %s %s 2>/dev/null
            git merge -q --ff-only ahead; piton import . >/dev/null; git rev-parse HEAD
            """
                .formatted(new GitShell(CLUSTER, source).getUrl("host"), clone));
    TestNode store = CLUSTER.getNodes("store").getFirst();

    CLUSTER.stopNode(store, Signal.TERM);
    int status =
        CLUSTER
            .getApi()
            .sendRequest("GET", "/v1/file?path=file&rev=git:" + commit, new byte[0])
            .statusCode();
    CLUSTER.startNode(store);
    CLUSTER.waitUntilReady(store);
    Polling.waitUntil(
        "a read of main",
        () -> CLUSTER.getApi().sendRequest("GET", "/v1/main", new byte[0]).statusCode() == 200);

    assertThat(status).isEqualTo(503);
  }
}
