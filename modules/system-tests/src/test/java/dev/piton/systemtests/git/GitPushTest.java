package dev.piton.systemtests.git;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.TestCluster;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stock Git pushes to each tier. The module {@code remote} tests the protocol in depth. */
class GitPushTest {
  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1);

  @TempDir private Path directory;

  @BeforeAll
  static void landFiles() {
    CLUSTER.getApi().landFiles("Add the files", Map.of("d/a", "1", "other/b", "1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"socket", "host", "region", "central", "store"})
  void pushCreatesAmendsAndLandsAStack(String tier) {
    runScript(
        """
        git clone -q --depth 1 %s .
        head -c 1500000 /dev/urandom >d/large; head -c 400000 /dev/urandom >d/medium
        git add -A; git commit -qm Add
        echo %2$s >d/a; git commit -qam Edit -m 'Change-Id: I%2$s'
        """
            .formatted(getUrl(tier), tier));
    String review =
        "git push origin HEAD:refs/for/main 2>&1 | grep -o 'Draft [0-9a-f]*' | cut -c7-";
    String first = runScript(review);
    assertThat(first.lines()).hasSize(2);
    assertThat(runScript(review)).isEqualTo(first);

    String second = runScript("echo amended >>d/a; git commit -qa --amend --no-edit; " + review);

    assertThat(second.lines()).hasSize(2).startsWith(first.substring(0, 64));
    assertThat(runScript("piton drafts")).contains(second.substring(65, 77));
    assertThat(readState(first.substring(65))).isEqualTo("superseded");
    assertThat(
            runScript(
                "git fetch -q origin refs/drafts/%s; git diff --stat HEAD FETCH_HEAD"
                    .formatted(second.substring(65))))
        .isEmpty();

    CLUSTER.getApi().landFiles("Move main", Map.of("other/b", tier));
    String land = "git push origin HEAD:main 2>&1";
    assertThat(runScript(land)).contains("Landed");
    assertThat(runScript(land)).contains("Already landed");

    assertThat(readState(second.substring(65))).isEqualTo("landed");
    assertThat(runScript("git pull -q --rebase; git fsck --strict >&2; git rev-parse HEAD"))
        .isEqualTo(CLUSTER.getApi().getJson("/v1/show").get("git_id").asString());
    assertThat(runScript("cat d/a other/b")).isEqualTo(tier + "\namended\n" + tier);
  }

  @ParameterizedTest
  @ValueSource(strings = {"socket", "host"})
  void gitPrintsWhyAPushIsRefused(String tier) {
    runScript(
        """
        git clone -q --depth 1 %s .
        echo 1 >valid; git add -A; git commit -qm Valid
        printf '[submodule "a"]\\npath = a\\nurl = -option\\n' >.gitmodules
        git add -A; git commit -qm Rejected
        """
            .formatted(getUrl(tier)));
    String drafts = runScript("piton drafts");

    assertThat(readRefusal("HEAD:refs/for/main")).contains(".gitmodules");
    runScript("git reset -q --hard HEAD~; echo mine >d/a; git commit -qam Conflicting");
    CLUSTER.getApi().landFiles("Move main", Map.of("d/a", "theirs " + tier));
    assertThat(readRefusal("HEAD:main")).contains("conflict", "d/a");
    assertThat(readRefusal("HEAD:main")).contains("conflict", "d/a");
    runScript(
        """
        truncate -s 257M a-zeros; head -c 3000000 /dev/urandom >random
        git -c core.compression=1 add -A; git commit -qm Large
        """);
    assertThat(readRefusal("HEAD:refs/for/main")).contains("inflated pack size_bytes");

    assertThat(runScript("piton drafts")).isEqualTo(drafts);
  }

  @Test
  void viewLandsThroughTheHelperOverHttp() {
    runScript(
        """
        export PITON_URL=%s; git clone -q piton::/git/view/other .
        git mv other/b other/c; echo view >other/b; git add -A; git commit -qm Edit
        git push -q origin HEAD:main; git pull -q --rebase
        """
            .formatted(CLUSTER.getFirstHost().url()));

    assertThat(runScript("piton cat other/b")).isEqualTo("view");
    assertThat(runScript("git rev-list --count HEAD")).isEqualTo("1");
  }

  private String getUrl(String tier) {
    return new GitShell(CLUSTER, directory).getUrl(tier);
  }

  private static String readState(String draft) {
    return CLUSTER.getApi().getJson("/v1/show?rev=" + draft).get("state").asString();
  }

  private String readRefusal(String refspec) {
    return runScript("! git push origin " + refspec + " 2>&1");
  }

  private String runScript(String script) {
    return new GitShell(CLUSTER, directory).runScript(script);
  }
}
