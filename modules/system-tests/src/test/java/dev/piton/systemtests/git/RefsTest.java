package dev.piton.systemtests.git;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Tags and release branches, through the commands, the HTTP API and stock Git. */
class RefsTest {
  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1);

  /** Defines {@code fails CODE COMMAND}, which prints the error, and {@code same A B}. */
  private static final String FUNCTIONS =
      """
      trap 'echo "failed at line $LINENO: $BASH_COMMAND" >&2' ERR
      fails() { local code=0; "${@:2}" 2>&1 || code=$?; same "$1" $code; }
      same() { [ "$1" = "$2" ] || { echo "'$1' is not '$2'" >&2; return 1; }; }
      """;

  @TempDir private static Path source;
  @TempDir private Path directory;

  /** Main merges a tagged side branch, and two branches share commits that it lacks. */
  @BeforeAll
  static void importRepository() {
    new GitShell(CLUSTER, source)
        .runScript(
            FUNCTIONS
                + """
                edit() { echo "$2" >>"$1"; git add -A; git commit -qm "$2"; }
                git init -q -b main .; seq 20 >lines; edit a one; git tag light; git tag -am Annotated v1
                git switch -qc side; edit s side; git tag -am Side on-side; git branch merged
                git switch -q main; edit a two; git merge -q --no-ff -m Merge side
                git switch -qc old v1; for n in 1 2 3 4 5 6; do edit o old$n; done; git tag -am Old v1.1
                git switch -qc older HEAD~2; edit o older; git switch -qc unchosen; edit u u; git tag loose
                git switch -q main; git tag tree HEAD^{tree}; git tag -am Nested nested v1 2>/dev/null
                piton import . --release-branch old --release-branch older --release-branch merged --json |
                  grep -F '"not_carried":{"tags":2,"branches":2,'
                git tag -d tree nested; git branch -D side unchosen
                git switch -q old; edit o followed; git tag v1.2; git switch -q main
                piton import . --release-branch old; piton import . --release-branch old
                """);
  }

  @ParameterizedTest
  @CsvSource({"socket, 2", "host, 0", "region, 2", "store, 2"})
  void importedRefsKeepTheirIds(String tier, int protocol) {
    runScript(
        """
        export GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0=protocol.version GIT_CONFIG_VALUE_0=%d
        url=%s source=%s
        git ls-remote $url >listed
        same "" "$(git ls-remote $source | grep -v 'HEAD$\\|/main$' | grep -vxFf listed || true)"
        git clone -q $url full; git -C full fsck --strict
        same "$(git -C $source describe old~1)" "$(git -C full describe origin/old~1)"
        git clone -q --depth 1 --branch v1.1 $url tag 2>/dev/null; same old6 "$(tail -1 tag/o)"
        git clone -q --single-branch --branch older $url one; same "$(git -C one tag)" "$(echo light; echo v1)"
        git clone -q --depth 1 --branch merged $url shallow; cd shallow
        git fetch -q origin main; git fetch -q --unshallow origin main merged; git fsck --strict
        same old6 "$(piton cat o --rev tag:v1.1 | tail -1)"; same followed "$(piton cat o --rev branch:old | tail -1)"
        same u "$(piton cat u --rev tag:loose)"; same side "$(piton cat s --rev git:$(git rev-parse origin/merged))"
        """
            .formatted(protocol, getShell().getUrl(tier), source));
  }

  @Test
  void commitThatMainImportsAfterATagResolvesToMainAlsoInACache() {
    runScript(
        """
        cp -a %s copy; cd copy; git switch -qc ahead; echo 1 >ahead; git add -A; git commit -qm Ahead
        git tag ahead; commit=$(git rev-parse HEAD); piton import . --branch main
        git clone -q --depth 1 --branch ahead %s ../served 2>/dev/null
        piton show git:$commit --json | grep '"sequence":null'
        git switch -q main; git merge -q --ff-only $commit; piton import . --branch main
        piton show git:$commit --json | grep '"sequence":[1-9]'
        """
            .formatted(source, getShell().getUrl("host")));
  }

  @Test
  void commitWithSeveralImportsStaysUsableInACache() {
    try (TestCluster cluster = TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1)) {
      GitShell shell = new GitShell(cluster, directory);
      shell.runScript(
          FUNCTIONS
              + """
              url=%s; edit() { echo "$1" >"$1"; git add -A; git commit -qm "$1"; }
              git init -q -b main source; cd source; edit one; git branch stable
              git switch -qc side; edit side; git switch -q main; git merge -q --no-ff -m Merge side
              git switch -qc ahead; edit ahead; git tag v1; git switch -q main
              piton import . --release-branch stable; git clone -q $url ../first
              git merge -q --ff-only v1; edit later; git branch -f stable main
              piton import . --release-branch stable --release-branch side; cd ..
              git clone -q --depth 2 $url shallow; git -C shallow fetch -q --unshallow; same 5 $(git -C shallow rev-list --count HEAD)
              for name in stable side; do git clone -q --branch $name $url $name; (cd $name; edit fix; git push -q); done
              """
                  .formatted(shell.getUrl("host")));
    }
  }

  @Test
  void logOfAChangesetWithManyMatchingFilesHasThemAll() {
    runScript(
        """
        piton checkout main; cd main; piton branch many; piton update --rev branch:many; mkdir many
        for n in $(seq 1200); do echo needle >many/a-file-with-a-rather-long-name-$n; done; piton land -m Many; cd ..
        PITON_URL=%s piton log branch:many -S needle --stat many | grep '1200 files changed'
        """
            .formatted(CLUSTER.getApi().url()));
  }

  @Test
  void workspaceOfABranchLandsThere() {
    runScript(
        """
        start=$(piton branch w/1); same $start $(piton branch w/1 --rev $start)
        fails 3 piton branch w/1 --rev 1; fails 1 piton checkout none --rev branch:absent
        piton checkout one; piton checkout one --rev branch:w/1; piton checkout two --rev branch:w/1
        piton checkout two; cd two; piton status | fails 1 grep 'on branch'; piton update --rev branch:w/1; cd ../one
        echo 1 >w1; draft=$(piton commit -m First); fails 1 piton land --draft $draft | grep 'is for branch'
        first=$(piton land); same $first $(piton land); piton status | grep 'on branch w/1'
        sed -i 2s/.*/one/ lines; piton land -m Second --json | grep '"sequence":null'
        fails 1 piton cat w1; same 1 $(piton cat w1 --rev branch:w/1)
        cd ../two; sed -i 19s/.*/two/ lines; fails 3 piton land -m Third | grep 'branch="w/1" has touched'
        piton commit -m Third; sed -i 18s/.*/two/ lines; piton commit --amend; piton rebase; third=$(piton land)
        piton blame lines --rev branch:w/1 | grep -c '^branch' | grep -x 3
        same "Third Second First" "$(piton log --rev branch:w/1 -n 3 --json | grep -o '"message":"[^"]*' | cut -c12- | xargs)"
        piton diff --from $start --to branch:w/1 --name-status | wc -l | grep -x 2
        cd ../one; sed -i 19s/.*/other/ lines; piton commit -m Fourth; fails 3 piton rebase --merge
        piton cat lines --rev branch:w/1 >lines; echo 4 >>lines; piton land --resolved -m Fourth
        piton revert $first; piton land; fails 1 piton cat w1 --rev branch:w/1
        cd ../two; piton update; same 4 $(tail -1 lines); fails 1 piton land --branch main -m No
        piton update --rev main; echo main >w2; piton land -m Main; same main $(piton cat w2)
        echo late >w3; fails 1 piton land --branch w/1 -m Late | grep 'is not on branch'
        piton rebase --onto branch:w/1; piton land -m Late; same late $(piton cat w3 --rev branch:w/1)
        """);
  }

  /** A new branch's tip is a changeset of main, so only the revision can name the branch. */
  @Test
  void everyFormOfABranchRevisionSelectsTheBranch() {
    runScript(
        """
        piton branch forms
        piton checkout glob --glob 'l*' --rev branch:forms; piton checkout parent --rev branch:forms~1
        piton checkout updated; (cd updated; piton update --rev branch:forms~0)
        piton checkout tip --rev branch:forms; (cd tip; piton checkout ../head --rev HEAD)
        for name in glob parent updated head; do (cd $name; piton status | grep 'on branch forms'); done
        cd tip; echo 1 >forms; draft=$(piton commit -m Forms); piton checkout . --rev HEAD; piton diff HEAD
        for onto in HEAD~1 branch:forms~0; do
          fails 1 piton land --draft $(piton cherry-pick $draft --onto $onto) | grep 'is for branch'
        done
        """);
  }

  @Test
  void cherryPickCopiesInBothDirections() {
    runScript(
        """
        piton checkout main; cd main; seq 30 >picked; piton land -m Add; piton branch c
        mv picked moved; piton land -m Move; sed -i 3s/.*/fix/ moved; fix=$(piton land -m Fix --author 'F <f@example.com>')
        draft=$(piton cherry-pick $fix --onto branch:c)
        fails 1 piton land --draft $draft; fails 1 piton rebase --draft $draft --onto main | grep cherry-pick
        same $draft $(piton rebase --draft $draft)
        landed=$(piton land --draft $draft --branch c); same $landed $(piton land --draft $draft --branch c)
        same fix $(piton cat picked --rev branch:c | sed -n 3p)
        piton show --rev branch:c >../shown; grep -F 'F <f@example.com>' ../shown; grep "cherry picked from changeset $fix" ../shown
        fails 1 piton cherry-pick $fix --onto branch:c | grep 'changes nothing'
        piton checkout ../c --rev branch:c; cd ../c; sed -i 20s/.*/hotfix/ picked; piton land -m Hotfix
        piton land --draft $(piton cherry-pick branch:c --onto main); same hotfix $(piton cat moved | sed -n 20p)
        sed -i 10s/.*/branch/ picked; piton land -m Diverge
        cd ../main; piton update; sed -i 10s/.*/main/ moved; echo new >beside; other=$(piton land -m Other)
        fails 3 piton cherry-pick $other --onto branch:c
        fails 3 piton cherry-pick $other --onto branch:c --merge; grep '^<<<<<<<' picked; fails 3 piton land -m Early
        sed -i '/^[<=|>]\\{7\\}/d' picked; piton land --resolved -m Resolved; same new $(piton cat beside --rev branch:c)
        """);
  }

  @Test
  void resolvedCherryPickKeepsItsDescriptionAndItsIgnoredFiles() {
    runScript(
        """
        piton checkout main; cd main; mkdir p; echo '*.jar' >p/.gitignore; echo 1 >p/v; piton land -m Start; piton branch p
        echo 2 >p/v; piton land -m Diverge; echo 3 >p/v; echo jar >p/a.jar; piton add --force p/a.jar
        fix=$(piton land -m 'The fix' --author 'F <f@example.com>')
        fails 3 piton cherry-pick $fix --onto branch:p --merge
        fails 3 piton cherry-pick $fix --onto branch:p --merge | grep 'cherry-pick is in progress'
        piton update --merge --rev branch:p; same 1 $(cat p/v)
        fails 3 piton cherry-pick $fix --onto branch:p --merge
        echo 3 >p/v; echo extra >p/extra; piton land --resolved
        same jar $(piton cat p/a.jar --rev branch:p); same 1 $(piton cat p/v --rev branch:p~1)
        piton show --rev branch:p >../shown; grep -F 'F <f@example.com>' ../shown; grep 'The fix' ../shown; grep p/extra ../shown
        """);
  }

  @Test
  void repeatedCherryPickLeavesOneOpenDraft() {
    runScript(
        """
        piton branch again; piton checkout main; cd main; echo 1 >again; fix=$(piton land -m Fix)
        first=$(piton cherry-pick $fix --onto branch:again); same $first $(piton cherry-pick $fix --onto branch:again)
        piton update --rev branch:again; echo 1 >again-other; piton land -m Other
        second=$(piton cherry-pick $fix --onto branch:again); piton show --rev $first --json | grep '"state":"superseded"'
        piton abandon $second; piton land --branch again --draft $(piton cherry-pick $fix --onto branch:again)
        """);
  }

  @Test
  void workspaceKeepsItsTarget() {
    runScript(
        """
        piton branch t; piton checkout main; piton checkout t --rev branch:t
        cd main; echo 1 >t1; draft=$(piton commit -m Keyed --idempotency-key t)
        cd ../t; echo 1 >t1; piton commit -m Keyed --idempotency-key t; piton status | grep 'on branch t'
        piton land --branch t --draft $(piton rebase --draft $draft --onto branch:t)
        cd ../main; piton status | fails 1 grep 'has landed'; fails 1 piton update; same 1 $(cat t1)
        piton rebase; landed=$(piton land)
        echo 1 >t2; piton commit -m Lower; echo 1 >t3; fails 1 piton land --branch t -m Refused
        piton drafts | fails 1 grep Refused
        cd ..; piton checkout r; cd r; piton revert $landed; echo 1 >t4; amended=$(piton commit --amend)
        cd ..; fails 1 piton revert $landed | grep "draft=$amended, which was amended"
        """);
  }

  @Test
  void draftForMainThatLandsOnABranchStaysInItsWorkspace() {
    runScript(
        """
        piton branch u; piton checkout main; cd main; echo 1 >u1; piton land --branch u --draft $(piton commit -m Hotfix)
        fails 1 piton update; piton rebase; piton land; same 1 $(piton cat u1 --rev main)
        """);
  }

  @Test
  void conflictNamesAnOntoThatKeepsItsBranch() {
    runScript(
        """
        piton checkout main; cd main; echo 1 >h; piton land -m Start; fork=$(piton branch h)
        echo 2 >h; piton land -m Diverge; echo 3 >h; fix=$(piton land -m Fix)
        pick() { curl -s -H "Authorization: Bearer $PITON_TOKEN" -d '{"changeset": "'$fix'", "onto": "branch:h"}' "$@" %s/v1/cherry-pick; }
        pick | grep -F '"onto":"branch:h:'$fork'"'
        # The SDK of release 0.7.0 parses only an id.
        pick -H User-Agent: -H 'Piton-Timeout: 30000' -H 'Piton-Draft-Key: key' | grep -F '"onto":"'$fork'"'
        """
            .formatted(CLUSTER.getApi().url()));
  }

  @Test
  void gitCreatesRefsAndLandsOnABranch() {
    runScript(
        """
        git clone -q %s .; git tag -am Pushed pushed; git tag pushed-light
        git push -q origin HEAD:refs/heads/g --tags; git push -q origin HEAD:refs/heads/g --tags
        same $(git rev-parse pushed) $(git ls-remote origin refs/tags/pushed | cut -f1)
        git tag -f pushed-light HEAD~; fails 1 git push -f origin pushed-light | grep 'already exists'
        fails 1 git push origin :refs/tags/pushed
        git fetch -q origin g; git switch -qc g --track origin/g; main=$(git rev-parse origin/main)
        for n in 1 2; do echo $n >g$n; git add -A; git commit -qm G$n; done
        fails 1 git push origin HEAD:feature | grep 'only at a commit that has landed'
        draft=$(git push origin HEAD:refs/for/g 2>&1 | grep -o 'Draft [0-9a-f]*' | tail -1 | cut -c7-)
        fails 1 piton land --draft $draft
        git push 2>&1 | grep Landed; git push 2>&1 | grep 'Already landed'; git pull -q --rebase
        same $(git rev-parse HEAD) $(git ls-remote origin refs/heads/g | cut -f1); same $main $(git rev-parse HEAD~2)
        echo 3 >g1; git commit -qam G3; fails 1 git push origin HEAD:main | grep 'release branch'
        git push -q; git reset -q --hard HEAD~; echo 4 >g1; git commit -qam G4; fails 1 git push | grep conflict
        git fsck --strict
        """
            .formatted(getShell().getUrl("host")));
  }

  /** Git does the same cherry-picks in a clone, and must get the same trees and conflicts. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void cherryPicksMatchGit(int seed) {
    Random random = new Random(seed);
    HttpApi api = CLUSTER.getApi();
    List<String> lines =
        new ArrayList<>(IntStream.range(0, 40).mapToObj(index -> "line " + index).toList());
    String path = "random-" + seed;
    api.landFiles("Add", Map.of(path, String.join("\n", lines) + "\n"));
    api.postJson("/v1/refs", Map.of("kind", "branch", "name", path));
    List<String> picks = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      lines.set(4 * random.nextInt(8), "edit " + index);
      picks.add(api.landFiles("Edit", Map.of(path, String.join("\n", lines) + "\n")));
    }
    Collections.shuffle(picks, random);
    String outcomes =
        runScript(
            """
            branch=%s; git clone -q --branch $branch %s .
            for id in %s; do
              if git cherry-pick $(git log --format=%%H --grep $id origin/main) >/dev/null 2>&1; then
                piton land --branch $branch --draft $(piton cherry-pick $id --onto branch:$branch) >/dev/null; echo landed
              else
                git cherry-pick --abort; fails 3 piton cherry-pick $id --onto branch:$branch >/dev/null; echo conflict
              fi
              git fetch -q; same $(git rev-parse HEAD^{tree}) $(git rev-parse origin/$branch^{tree})
            done
            git fsck --strict --no-dangling
            """
                .formatted(path, getShell().getUrl("region"), String.join(" ", picks)));
    assertThat(outcomes).contains("landed", "conflict");
  }

  @Test
  void everyTierSeesAnAcknowledgedLand() {
    HttpApi store = CLUSTER.getApi(CLUSTER.findLeader());
    String tip =
        store
            .postJson("/v1/refs", Map.of("kind", "branch", "name", "fresh"))
            .get("changeset")
            .asString();
    for (int index = 0; index < 30; index++) {
      tip =
          store
              .postJson("/v1/land", createLand(tip, "fresh", "" + index))
              .get("changeset")
              .asString();
      HttpApi reader =
          CLUSTER.getApi(
              CLUSTER.getNodes(List.of("host", "region", "central").get(index % 3)).getFirst());
      assertThat(reader.getJson("/v1/list?rev=branch:fresh").get("changeset").asString())
          .isEqualTo(tip);
    }
  }

  @Test
  void pagesListEveryRefAndTheStoreVerifies() {
    HttpApi api = CLUSTER.getApi();
    List<JsonNode> refs = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      JsonNode page = api.getJson("/v1/refs?limit=2" + cursor);
      page.get("refs").forEach(refs::add);
      cursor = page.get("next").isNull() ? null : "&cursor=" + page.get("next").asString();
    }

    assertThat(refs)
        .hasSizeGreaterThan(8)
        .containsExactlyElementsOf(
            CLUSTER.createCommand("refs", "--json").runSuccessfully().parseJson().get("refs"));
    CLUSTER.createCommand("verify").runSuccessfully();
  }

  private static Map<String, Object> createLand(String base, String branch, String content) {
    return Map.of(
        "base",
        base,
        "branch",
        branch,
        "idempotency_key",
        branch + content,
        "author",
        HttpApi.AUTHOR,
        "message",
        "Edit",
        "files",
        List.of(Map.of("path", "on-branch", "content", content)));
  }

  private GitShell getShell() {
    return new GitShell(CLUSTER, directory);
  }

  private String runScript(String script) {
    return getShell().runScript(FUNCTIONS + script);
  }
}
