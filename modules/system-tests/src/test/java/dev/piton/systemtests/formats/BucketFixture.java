package dev.piton.systemtests.formats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.io.FileOperations;
import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.Signal;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A second repository, with what 0.7.0 introduced: packs, of which some are evicted, tags,
 * branches, Git ids and archived commits, change records, a policy, and a workspace on a branch.
 *
 * <ul>
 *   <li>{@code data}, {@code backup} and {@code bucket}: three sources of a store
 *   <li>{@code responses.json}, {@code policy.json} and {@code git-refs}: what each must serve
 *   <li>{@code workspace}: follows a branch, and has a draft
 * </ul>
 */
final class BucketFixture {
  private static final String FUNCTIONS =
      """
      set -eu -o pipefail
      piton() { "$0" "$@"; }
      git() {
        command git -c user.name=Test -c user.email=test@example.com \\
          -c http.extraHeader="Authorization: Bearer $PITON_TOKEN" "$@"
      }
      """;

  /** The key is the example of RFC 7517. A rule that has keys contacts no issuer. */
  private static final String HISTORY_SCRIPT =
      """
      git init -q -b main source; cd source
      commit_file() { echo "$2" >"$1"; git add "$1"; git commit -qm "$2"; }
      commit_file text one; git tag -am Annotated annotated
      git checkout -qb imported; commit_file side side; git checkout -qb released
      commit_file side released; git checkout -q main
      commit_file text two; git merge -qm Merge imported
      piton import . --branch main --release-branch released; cd ..

      piton checkout main; cd main
      echo secret >text; piton land -m Leak
      echo three >text; piton land -m Remove
      echo 1 >amended; piton commit -m Amended; echo 2 >amended; piton commit --amend -m Amended
      echo 1 >squashed; piton commit -m Squashed; piton land --squash -m Squash
      piton land --draft "$(piton revert main)"; cd ..
      piton tag v1 --rev 5; piton branch release --rev tag:v1
      piton land --branch release --draft "$(piton cherry-pick 6 --onto branch:release)"

      piton checkout "$1/workspace" --rev branch:release
      (cd "$1/workspace"; echo draft >text; piton commit -m Draft)

      echo '{"keys": [{"kty": "EC", "crv": "P-256", "kid": "1",
        "x": "MKBCTNIcKUSDii11ySs3526iDZ8AiTo7Tu6KPAqv7D4",
        "y": "4Etl6SRW2YiLUrN5vfvVHuhp7x8PxltmWWlbbM4IFyM"}]}' >keys.json
      piton trust add ci --issuer https://127.0.0.1:1 --jwks-file keys.json --audience piton \\
        --claim ref=main --subject ci --land docs
      piton revoke --subject leaked
      piton revoke --token-id "$(piton token issue "$2" --subject ci --json | grep -oP '"token_id": *"\\K[^"]+')"
      """;

  /** The blob of sequence 4. */
  private static final String SECRET_BLOB = "$(echo secret | sha256sum | cut -c-64)";

  private BucketFixture() {}

  /** Returns a file that configures the bucket in {@code directory}. */
  static Path writeBucketFile(Path directory) throws IOException {
    return Files.writeString(
        directory.resolve("bucket.toml"),
        "[bucket]\nurl = \"file://" + directory.resolve("bucket") + "\"\nevict = true\n");
  }

  static void writeRepository(Path directory) throws IOException {
    Path bucketFile = writeBucketFile(Files.createDirectory(directory));
    try (TestCluster cluster =
        TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1, "--bucket", bucketFile)) {
      TestNode store = cluster.findLeader();
      HttpApi api = cluster.getApi(store);
      Path scratch = Files.createDirectory(cluster.allocatePath());
      replaceLogWithCheckpoint(cluster, store, directory.resolve("bucket"));
      runScript(api, scratch, HISTORY_SCRIPT, directory, cluster.getDirectory());
      RecordedResponses responses = recordResponses(api);
      Files.writeString(directory.resolve("git-refs"), listGitRefs(api, scratch));
      runScript(api, scratch, "piton redact " + SECRET_BLOB + "; piton store compact");
      assertThat(api.readMetric("packs_evicted_bytes")).isPositive();
      Files.writeString(directory.resolve("policy.json"), listPolicy(api, scratch));
      responses.writeTo(directory.resolve("responses.json"));
      cluster.createCommand("backup", directory.resolve("backup")).runSuccessfully();

      long startNanos = System.nanoTime();
      Polling.waitUntil(
          "a lag of the bucket below the time since the last write",
          () -> {
            double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
            double lagSeconds = api.readMetric("bucket_lag_seconds");
            return lagSeconds > 0 && lagSeconds + 0.001 < elapsedSeconds;
          });
      cluster.stopNode(store, Signal.KILL);
      Files.move(store.dataDirectory(), directory.resolve("data"));
    }
    Files.delete(bucketFile);
    FileOperations.deleteRecursively(directory.resolve("data/audit"));
  }

  /** A new leader checks the bucket's log, and uploads a checkpoint if it is damaged. */
  private static void replaceLogWithCheckpoint(TestCluster cluster, TestNode store, Path bucket)
      throws IOException {
    Polling.waitUntil("a segment in the bucket", () -> !listObjects(bucket, "log").isEmpty());
    cluster.stopNode(store, Signal.KILL);
    List<Path> segments = listObjects(bucket, "log");
    for (Path segment : segments) {
      Files.writeString(segment, "damaged");
    }
    cluster.startNode(store);
    Polling.waitUntil(
        "a checkpoint in the bucket", () -> !listObjects(bucket, "checkpoints").isEmpty());
    for (Path segment : segments) {
      Files.delete(segment);
    }
  }

  private static List<Path> listObjects(Path bucket, String kind) throws IOException {
    try (Stream<Path> paths = Files.walk(bucket)) {
      return paths
          .filter(Files::isRegularFile)
          .filter(path -> bucket.relativize(path).toString().contains("/" + kind + "/"))
          .toList();
    }
  }

  private static RecordedResponses recordResponses(HttpApi api) {
    RecordedResponses responses = new RecordedResponses("");
    responses.recordJson(api, "/v1/refs");
    for (String revision : List.of("main", "branch:release", "branch:released")) {
      for (JsonNode changeset : api.getJson("/v1/log?rev=" + revision).get("changesets")) {
        String id = changeset.get("changeset").asString();
        responses.recordShow(api, "/v1/show?rev=" + id);
        if (!changeset.get("message").asString().startsWith("Leak")) {
          responses.recordContent(api, "/v1/file?path=text&rev=" + id);
        }
      }
    }
    for (String state : ReviewFixture.STATES) {
      responses.recordJson(api, "/v1/drafts?state=" + state);
      api.getJson("/v1/drafts?state=" + state)
          .findValuesAsString("changeset")
          .forEach(id -> responses.recordShow(api, "/v1/show?rev=" + id));
    }
    return responses;
  }

  private static String listGitRefs(HttpApi api, Path scratch) {
    return runScript(api, scratch, "git ls-remote --heads --tags \"$PITON_URL/git/repo.git\"");
  }

  private static String listPolicy(HttpApi api, Path scratch) {
    return runScript(
        api,
        scratch,
        "echo [; piton revoke --list --json; echo ,; piton trust list --json; echo ,; piton redact --list --json; echo ]");
  }

  /** Changes the repository and the workspace. */
  static void assertServed(Path directory, HttpApi api) throws IOException {
    RecordedResponses.readFrom(directory.resolve("responses.json")).assertRepeatedBy(api);
    assertThat(api.sendRequest("GET", "/v1/file?path=text&rev=4", new byte[0]).statusCode())
        .isEqualTo(410);
    RecordedResponses.assertIncludes(
        JsonMapper.shared().readTree(listPolicy(api, directory)),
        JsonMapper.shared().readTree(directory.resolve("policy.json")),
        "policy");
    assertThat(listGitRefs(api, directory))
        .isEqualTo(Files.readString(directory.resolve("git-refs")));
    runScript(
        api,
        directory,
        """
        piton verify --full
        piton unredact %s
        git clone -q --bare "$PITON_URL/git/repo.git" clone.git
        git -C clone.git fsck --full
        cd workspace; piton land
        """
            .formatted(SECRET_BLOB));
    assertThat(api.getJson("/v1/show?rev=branch:release").get("message").asString())
        .startsWith("Draft");
  }

  /** The arguments of {@code script} are two paths, or absent. */
  private static String runScript(HttpApi api, Path directory, String script, Object... paths) {
    List<Object> arguments =
        new ArrayList<>(List.of("-c", FUNCTIONS + script, Distribution.getExecutable()));
    arguments.addAll(List.of(paths));
    return TestCommand.of("bash", arguments.toArray())
        .withVariables(
            Map.of(
                "PITON_URL",
                api.url(),
                "PITON_TOKEN",
                api.token(),
                "PITON_AUTHOR",
                HttpApi.AUTHOR,
                "PITON_DAEMON",
                "off",
                "GIT_CONFIG_GLOBAL",
                "/dev/null"))
        .withTimeout(Duration.ofMinutes(10))
        .inDirectory(directory)
        .runSuccessfully()
        .getStdout();
  }
}
