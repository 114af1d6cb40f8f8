package dev.piton.systemtests.git;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stock Git against each tier. The module {@code remote} tests the protocol in depth. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class GitRemoteTest {
  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1);

  @TempDir private Path directory;

  @BeforeAll
  static void landFiles() {
    CLUSTER
        .getApi()
        .landFiles(
            "Add the files",
            Map.of(
                "services/api/a",
                "1",
                "libs/core/b",
                "1",
                "other/x/c",
                "1",
                "100%,@ \u00e9/d",
                "1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"host", "region", "central", "store"})
  void fetchAfterALandIncludesIt(String role) {
    HttpApi api = CLUSTER.getApi(CLUSTER.getNodes(role).getFirst());
    String base = api.url().replace("://", "://any:" + api.token() + "@") + "/git/";
    for (int version : List.of(0, 2)) {
      String git = "git -c protocol.version=" + version;
      runScript("rm -rf full view; %s clone -q %srepo.git full".formatted(git, base));
      String landed = CLUSTER.getApi().landFiles("Edit", Map.of("libs/core/b", role + version));

      runScript(git + " -C full pull -q --ff-only; git -C full fsck --strict");
      runScript(
          "%s clone -q '%sview/libs/core,100%%25%%2C%%40%%20%%C3%%A9' view".formatted(git, base));

      String id = runScript("git -C full rev-parse HEAD");
      assertThat(api.getJson("/v1/show?rev=" + landed).get("git_id").asString()).isEqualTo(id);
      assertThat(api.getJson("/v1/show?rev=git:" + id).get("changeset").asString())
          .isEqualTo(landed);
      assertThat(runScript("cat view/libs/core/b view/100*/d")).isEqualTo(role + version + "1");
    }
    runScript("piton checkout files; diff -r -x .git -x .piton files full");
  }

  @Test
  void gitPrintsWhyARequestIsRefused() {
    String url = CLUSTER.getFirstHost().url() + "/git/repo.git";
    String basicUrl = url.replace("://", "://any:" + CLUSTER.getToken() + "@");
    runScript("git clone -q " + basicUrl + " clone");

    assertThat(readFailure("git ls-remote " + url.replace("://", "://any:wrong@")))
        .contains("remote: piton: ", "Authentication failed");
    assertThat(readFailure("git -C clone push origin HEAD:refs/notes/other"))
        .contains("refs/for/main");
    assertThat(readFailure("git -C clone fetch origin " + "1".repeat(40))).contains("not our ref");
    assertThat(readFailure("git ls-remote piton::/git/view/absent")).contains("does not exist");
    assertThat(readFailure("PITON_TOKEN=wrong git ls-remote piton::/git/repo")).contains("piton: ");
    assertThat(readFailure("git -C clone push piton::/git/repo HEAD:refs/notes/x"))
        .contains("refs/for/main");
    assertThat(
            readFailure(
                "curl -fsS -u any:$PITON_TOKEN " + CLUSTER.getFirstHost().url() + "/v1/main"))
        .contains("401");
    assertThat(
            runScript(
                "head -c 70000000 /dev/zero | tr '\\0' 0 | sed 's/0000/0004/g' | gzip -1 | curl -sS"
                    + " --data-binary @- -H 'Content-Encoding: gzip' -H 'Git-Protocol: version=2' "
                    + basicUrl
                    + "/git-upload-pack"))
        .contains("ERR piton: inflated body size_bytes");
  }

  @Test
  void helperFetchesADraftThroughTheSocketAndThroughHttp() {
    String draft = runScript("piton checkout w >&2; cd w; echo new >new; piton commit -m Draft");

    for (String url : List.of(getSocketUrl(), CLUSTER.getFirstHost().url())) {
      assertThat(
              runScript(
                  """
                  export PITON_URL=%s; rm -rf a; git clone -q --depth 1 piton::/git/repo.git a
                  git -C a fetch -q origin refs/drafts/%s; git -C a show FETCH_HEAD:new
                  """
                      .formatted(url, draft)))
          .isEqualTo("new");
    }
  }

  @Test
  void helperUsesTheFirstUrlThatResponds() throws IOException {
    // A socket that is bound but does not listen refuses connections, and keeps its port.
    try (Socket unused = new Socket()) {
      unused.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      String closed = "http://127.0.0.1:" + unused.getLocalPort();
      String http = CLUSTER.getFirstHost().url();
      for (String urls :
          List.of(
              closed + "," + http,
              closed + "," + getSocketUrl(),
              "unix://$PWD/absent," + http,
              getSocketUrl() + "," + closed)) {
        assertThat(runScript("PITON_URL=%s git ls-remote piton::/git/repo.git".formatted(urls)))
            .contains("refs/heads/main");
      }
    }
  }

  /** The commits alone exceed a quarter of the host's heap. */
  @Test
  void hostRelaysAFetchThatItCannotPlan() {
    HttpApi api = CLUSTER.getApi(CLUSTER.findLeader());
    String top = api.readTip();
    for (int index = 0; index < 70; index++) {
      Map<String, Object> change =
          Map.of(
              "base",
              top,
              "author",
              HttpApi.AUTHOR,
              "message",
              "m".repeat(1_000_000),
              "files",
              List.of(Map.of("path", "relayed", "content", "" + index)));
      top = api.postJson("/v1/drafts", change).get("changeset").asString();
    }

    String fetch = "git init -q; git fetch -q --depth 70 piton::/git/repo.git refs/drafts/" + top;
    assertThat(runScript(fetch + "; git fsck --strict >&2; git rev-list --count FETCH_HEAD"))
        .isEqualTo("70");
  }

  /** Each runner's own Git commands are replayed with the settings of the guide. */
  @Test
  void recipesOfTheCiGuideCheckOutOnlyTheirPaths() throws IOException {
    String guide = Files.readString(Distribution.getCheckout().resolve("docs/ci-guide.md"));
    String id = CLUSTER.getApi().getJson("/v1/show").get("git_id").asString();
    String actions =
        findAll(guide, "(?m)^  (GIT_CONFIG_\\w+): \"?(.*?)\"?$", "export $1='$2'\n")
            + """
            git init -q; git remote add origin https://github.com/example/monorepo
            git -c protocol.version=2 fetch --no-tags --prune --no-recurse-submodules \
              --filter=blob:none --depth=1 origin +$COMMIT:refs/remotes/origin/main
            git sparse-checkout set services/api libs/core
            git checkout --force -B main refs/remotes/origin/main
            """;
    String gitlab = "CI_COMMIT_SHA=$COMMIT\n" + findAll(guide, "(?m)^    - (git .*)$", "$1\n");
    String buildkite =
        findAll(guide, "(?m)^(export (BUILDKITE|GIT_CONFIG)_.*)$", "$1\n")
            + """
            git clone $BUILDKITE_GIT_CLONE_FLAGS --sparse --filter=blob:none -- $BUILDKITE_REPO .
            git sparse-checkout set --cone ${BUILDKITE_GIT_SPARSE_CHECKOUT_PATHS//,/ }
            git clean -ffxdq; git fetch $BUILDKITE_GIT_FETCH_FLAGS -- origin $COMMIT
            git checkout -f $COMMIT
            """;
    String jenkins =
        findAll(guide, "url: 'https://[^/]+(/git/.*?)'", "url=\\$HOST$1\n")
            + """
            printf '#!/bin/sh\\necho "$PITON_TOKEN"' >../askpass; chmod +x ../askpass
            git init -q; export GIT_ASKPASS=$PWD/../askpass
            git fetch --tags --force --progress -- $url '+refs/heads/*:refs/remotes/origin/*'
            git checkout -f $(git rev-parse 'refs/remotes/origin/main^{commit}')
            """;

    for (String recipe : List.of(actions, gitlab, buildkite, jenkins)) {
      String files =
          runScript(
              """
              COMMIT=%s HOST=%s; rm -rf job; mkdir job; cd job
              { %s
              } >&2
              find * -type f | sort; git cat-file --batch-all-objects --batch-check | grep -c blob
              """
                  .formatted(id, CLUSTER.getFirstHost().url(), recipe));
      assertThat(files.lines().limit(2))
          .as(recipe)
          .containsExactly("libs/core/b", "services/api/a");
      assertThat(files.lines().skip(2)).as(recipe).singleElement().isIn("1", "2");
    }
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void cachesServeAKnownCommitWithoutTheStores() {
    String landed = CLUSTER.getApi().landFiles("Edit", Map.of("libs/core/b", "outage"));
    String id = CLUSTER.getApi().getJson("/v1/show?rev=" + landed).get("git_id").asString();
    String fetch =
        "git init -q $d; git -C $d fetch -q --no-tags --depth 1 piton::/git/repo.git " + id;
    runScript("d=first; " + fetch);
    HttpApi host = CLUSTER.getApi();
    double requestCount = host.readMetric("upstream_requests_total");
    TestNode store = CLUSTER.getNodes("store").getFirst();
    CLUSTER.stopNode(store, Signal.KILL);

    runScript("for d in 1 2 3 4 5 6 7 8; do (%s) & done; wait".formatted(fetch));

    assertThat(runScript("for d in 1 8; do git -C $d show FETCH_HEAD:libs/core/b; done"))
        .isEqualTo("outageoutage");
    assertThat(host.getJson("/v1/show?rev=git:" + id).get("git_id").asString()).isEqualTo(id);
    assertThat(host.readMetric("upstream_requests_total")).isEqualTo(requestCount);
  }

  private static String findAll(String text, String regex, String replacement) {
    Pattern pattern = Pattern.compile(regex);
    Matcher matcher = pattern.matcher(text);
    String script =
        matcher
            .results()
            .map(match -> pattern.matcher(match.group()).replaceFirst(replacement))
            .collect(Collectors.joining());
    assertThat(script).as(regex).isNotEmpty();
    return script;
  }

  private static String getSocketUrl() {
    return String.valueOf(CLUSTER.getFirstHost().socketUrl());
  }

  private String readFailure(String script) {
    var result = createScript(script).run();
    assertThat(result.exitCode()).as(script).isNotZero();
    return result.stderr();
  }

  private String runScript(String script) {
    return createScript(script).runSuccessfully().getStdout().strip();
  }

  private TestCommand createScript(String script) {
    return TestCommand.of("bash", "-ec", script)
        .inDirectory(directory)
        .withVariables(CLUSTER.getClientVariables())
        .withVariable("PITON_URL", getSocketUrl())
        .withVariable(
            "PATH", Distribution.getExecutable().getParent() + ":" + System.getenv("PATH"))
        .withVariable("GIT_CONFIG_GLOBAL", "/dev/null")
        .withVariable("GIT_TERMINAL_PROMPT", "0")
        .withVariable("GIT_ALLOW_PROTOCOL", "http:piton")
        .withVariable("no_proxy", "*");
  }
}
