package dev.piton.systemtests.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Want;
import dev.piton.client.PitonClient;
import dev.piton.model.BlobId;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.ObjectId;
import dev.piton.model.PathSelection;
import dev.piton.systemtests.harness.CommandResult;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.TestCluster;
import dev.piton.systemtests.harness.TestCommand;
import dev.piton.systemtests.harness.TestNode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.yaml.YAMLMapper;

class RedactionTest {
  private static final String MARKER = "hunter2-marker";
  private static final String SECRET = "password=" + MARKER + "\n";
  private static final int CHUNK_BYTES = 1 << 20;

  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1);

  private static String hashText(String text) {
    return Digest.compute(text.getBytes(UTF_8)).toString();
  }

  private static HttpResponse<byte[]> sendChange(String target, Map<String, ?> file) {
    return CLUSTER
        .getApi()
        .sendRequest(
            "POST",
            target,
            JsonMapper.shared()
                .writeValueAsBytes(
                    Map.of(
                        "base",
                        CLUSTER.getApi().readTip(),
                        "idempotency_key",
                        UUID.randomUUID().toString(),
                        "author",
                        HttpApi.AUTHOR,
                        "message",
                        "Change",
                        "files",
                        List.of(file))));
  }

  private static void assertRedacted(HttpResponse<byte[]> response) {
    assertThat(response.statusCode()).as(response.uri().toString()).isEqualTo(410);
    assertThat(new String(response.body(), UTF_8))
        .contains("\"code\":\"redacted\"")
        .doesNotContain(MARKER);
  }

  private static List<String> listUrls() {
    return Stream.concat(
            AccessChecks.listNodes(CLUSTER).stream().map(TestNode::url),
            Stream.of(requireNonNull(CLUSTER.getFirstHost().socketUrl())))
        .toList();
  }

  private static CommandResult cloneWithGit(TestNode node, String... options) {
    List<Object> arguments =
        new ArrayList<>(
            List.of(
                "-c",
                "http.extraHeader=Authorization: Bearer " + CLUSTER.getToken(),
                "clone",
                node.url() + "/git/repo.git",
                CLUSTER.allocatePath()));
    arguments.addAll(List.of(options));
    return TestCommand.of("git", arguments.toArray()).run();
  }

  @Test
  void markerIsInNoResponseOfAnyTierUntilItIsUnredacted() {
    HttpApi api = CLUSTER.getApi();
    String blob = hashText(SECRET);
    String before = api.readTip();
    // The first file commits a streamed response before it reaches the secret.
    String leak =
        api.landFiles(
            "Leak",
            Map.of(
                "app/a-first", "line\n".repeat(100_000), "app/secret", SECRET, "app/z", "last\n"));
    assertThat(CLUSTER.createCommand("redact", blob).run().assertExitCode(1).stderr())
        .contains("app/secret", "land its removal first");
    String edit =
        JsonMapper.shared()
            .readTree(
                sendChange("/v1/drafts", Map.of("path", "app/secret", "content", "edited\n"))
                    .body())
            .get("changeset")
            .asString();
    String fix = api.landFiles("Fix", Map.of("app/secret", "password=\n"));
    List<String> reads =
        List.of(
            "/v1/blobs/" + blob,
            "/v1/file?path=app/secret&rev=" + leak,
            "/v1/archive?path=app&rev=" + leak,
            "/v1/archive?rev=" + leak,
            "/v1/archive?glob=**/secret&rev=" + leak,
            "/v1/blame?path=app/secret&rev=" + leak,
            "/v1/grep?pattern=password&rev=" + leak,
            "/v1/diff?format=patch&from=" + before + "&to=" + leak,
            "/v1/diff?format=patch&from=" + leak + "&to=" + fix);
    Runnable assertReadable =
        () ->
            AccessChecks.listNodes(CLUSTER)
                .forEach(node ->
                    reads.forEach(target ->
                        assertThat(
                                new String(
                                    CLUSTER
                                        .getApi(node)
                                        .sendRequest("GET", target, new byte[0])
                                        .body(),
                                    UTF_8))
                            .as(node.name() + target)
                            .contains(target.startsWith("/v1/blame") ? HttpApi.AUTHOR : MARKER)));
    assertReadable.run();

    AccessChecks.changePolicy(CLUSTER, "redact", blob);

    assertThat(CLUSTER.createCommand("redact", "--list").runSuccessfully().getStdout())
        .contains(blob);
    for (TestNode node : AccessChecks.listNodes(CLUSTER)) {
      HttpApi nodeApi = CLUSTER.getApi(node);
      reads.forEach(target -> assertRedacted(nodeApi.sendRequest("GET", target, new byte[0])));
      // A pattern that the secret lacks gets the same response.
      assertRedacted(
          nodeApi.sendRequest("GET", "/v1/grep?pattern=absent&rev=" + leak, new byte[0]));
      for (String target :
          List.of(
              "/v1/archive",
              "/v1/blame?path=app/secret",
              "/v1/log?files=true",
              "/v1/show?rev=" + leak,
              "/v1/list?recursive=true&rev=" + leak,
              "/v1/file?path=app/z&rev=" + leak,
              "/v1/grep?pattern=last&exclude=app/secret&rev=" + leak,
              "/v1/diff?renames=true&from=" + leak)) {
        HttpResponse<byte[]> response = nodeApi.sendRequest("GET", target, new byte[0]);
        assertThat(response.statusCode()).as(node.name() + target).isEqualTo(200);
        assertThat(new String(response.body(), UTF_8)).doesNotContain(MARKER);
      }
      assertThat(cloneWithGit(node).assertExitCode(128).stderr())
          .contains("is redacted", "--depth", "--filter");
      cloneWithGit(node, "--depth=1").assertExitCode(0);
      assertFetchesLackSecret(node, leak, blob);
      assertNoGetHasMarker(
          nodeApi,
          Map.of(
              "rev",
              leak,
              "from",
              leak,
              "path",
              "app/secret",
              "pattern",
              "password",
              "draft",
              edit,
              "id",
              blob));
    }
    for (String url : listUrls()) {
      Path directory = CLUSTER.allocatePath();
      for (List<?> command :
          List.of(
              List.of("cat", "app/secret", "--rev", leak),
              List.of("blame", "app/secret", "--rev", leak),
              List.of("grep", "password", "--rev", leak),
              List.of("checkout", directory, "app", "--rev", leak),
              List.of("diff", "--from", leak, "--to", fix))) {
        CommandResult result =
            CLUSTER
                .createCommand(command.toArray())
                .withVariable("PITON_URL", url)
                .run()
                .assertExitCode(1);
        assertThat(result.stderr()).as(url + command).contains("redacted");
        assertThat(result.getStdout()).doesNotContain(MARKER);
      }
      assertThat(directory).doesNotExist();
      CLUSTER
          .createCommand("checkout", directory, "app")
          .withVariable("PITON_URL", url)
          .runSuccessfully();
    }
    assertThat(CLUSTER.createCommand("export").run().assertExitCode(1).stderr())
        .contains("redacted");
    assertRedacted(sendChange("/v1/land", Map.of("path", "copy", "blob", blob)));
    assertRedacted(sendChange("/v1/land", Map.of("path", "copy", "content", SECRET)));
    assertRedacted(
        api.sendRequest(
            "POST", "/v1/revert", JsonMapper.shared().writeValueAsBytes(Map.of("changeset", fix))));

    assertRedacted(
        api.sendRequest(
            "POST", "/v1/rebase", JsonMapper.shared().writeValueAsBytes(Map.of("draft", edit))));

    AccessChecks.changePolicy(CLUSTER, "unredact", blob);
    assertReadable.run();
  }

  /**
   * Calls each GET of the OpenAPI document that ends, with those of {@code values} that it takes.
   */
  private static void assertNoGetHasMarker(HttpApi api, Map<String, String> values) {
    JsonNode document =
        new YAMLMapper().readTree(api.sendRequest("GET", "/v1/openapi.yaml", new byte[0]).body());
    List<String> targets = new ArrayList<>();
    document
        .get("paths")
        .forEachEntry((path, operations) -> {
          if (operations.has("get") && !path.endsWith("/watch")) {
            targets.add(
                path.replace("{id}", requireNonNull(values.get("id")))
                    + operations
                        .get("get")
                        .path("parameters")
                        .valueStream()
                        .map(parameter ->
                            parameter.has("$ref")
                                ? document.at(parameter.get("$ref").asString().substring(1))
                                : parameter)
                        .map(parameter -> parameter.get("name").asString())
                        .filter(name -> values.containsKey(name) && !name.equals("id"))
                        .map(name -> name + "=" + values.get(name))
                        .collect(Collectors.joining("&", "?", "")));
          }
        });
    assertThat(targets).hasSizeGreaterThan(15);
    for (String target : targets) {
      HttpResponse<byte[]> response = api.sendRequest("GET", target, new byte[0]);
      assertThat(response.statusCode()).as(target).isIn(200, 404, 410);
      assertThat(new String(response.body(), UTF_8)).as(target).doesNotContain(MARKER);
    }
  }

  /** The binary protocol is compressed, so the objects' ids are compared. */
  private static void assertFetchesLackSecret(TestNode node, String leak, String blob) {
    try (PitonClient client = PitonClient.connect(node.url(), CLUSTER.getToken())) {
      List<ObjectId> received = new ArrayList<>();
      for (Want want :
          List.of(
              new Want.Single(BlobId.parse(blob)),
              new Want.Walk(ChangesetId.parse(leak), PathSelection.ALL, Want.Depth.CONTENT))) {
        assertThatThrownBy(() -> client.fetch(List.of(want), object -> received.add(object.id())))
            .hasMessageContaining("is redacted");
      }
      long sequence = requireNonNull(client.readChangeset(ChangesetId.parse(leak)).sequence());
      if (node.role().equals("store")) {
        assertThatThrownBy(() ->
                client.streamFeed(
                    sequence - 1,
                    event -> {
                      event.objects().forEach(object -> received.add(object.id()));
                      if (!event.changesets().isEmpty()) {
                        throw new IllegalStateException("first event");
                      }
                    }))
            .hasMessage("first event");
      }
      assertThat(received).doesNotContain(BlobId.parse(blob));
    }
  }

  @Test
  void largeBlobLosesOnlyTheChunksThatNoReadableBlobShares() {
    HttpApi api = CLUSTER.getApi();
    String shared = "s".repeat(CHUNK_BYTES);
    String secretChunk = MARKER + "x".repeat(CHUNK_BYTES - MARKER.length());
    String content = shared + secretChunk + "end";
    String leak = api.landFiles("Leak", Map.of("large", content));
    api.landFiles("Fix", Map.of("large", shared + "fixed"));

    AccessChecks.changePolicy(CLUSTER, "redact", hashText(content));

    for (String target :
        List.of(
            "/v1/blobs/" + hashText(content),
            "/v1/blobs/" + hashText(secretChunk),
            "/v1/file?path=large&rev=" + leak)) {
      assertRedacted(api.sendRequest("GET", target, new byte[0]));
    }
    assertThat(api.sendRequest("GET", "/v1/file?path=large", new byte[0]).body())
        .isEqualTo((shared + "fixed").getBytes(UTF_8));
    assertRedacted(sendChange("/v1/land", Map.of("path", "other", "content", content)));
    AccessChecks.changePolicy(CLUSTER, "unredact", hashText(content));
  }

  @Test
  void tipNeverHasAChunkThatEqualsARedactedSmallBlob() {
    HttpApi api = CLUSTER.getApi();
    String secret = "chunk " + SECRET;
    String content = "p".repeat(CHUNK_BYTES) + secret;
    api.landFiles("Leak", Map.of("chunk/small", secret, "chunk/large", content));
    api.landFiles("Fix one", Map.of("chunk/small", "fixed"));
    assertThat(CLUSTER.createCommand("redact", hashText(secret)).run().assertExitCode(1).stderr())
        .contains("chunk/large", "land its removal first");
    api.landFiles("Fix the other", Map.of("chunk/large", "fixed"));

    AccessChecks.changePolicy(CLUSTER, "redact", hashText(secret));

    assertRedacted(sendChange("/v1/land", Map.of("path", "chunk/large", "content", content)));
    AccessChecks.changePolicy(CLUSTER, "unredact", hashText(secret));
  }

  @Test
  void draftFromBeforeTheRedactionDoesNotLand() {
    String text = "draft " + SECRET;
    String draft =
        JsonMapper.shared()
            .readTree(sendChange("/v1/drafts", Map.of("path", "drafted", "content", text)).body())
            .get("changeset")
            .asString();
    assertThat(
            CLUSTER
                .createCommand("redact", hashText(text), hashText(""))
                .run()
                .assertExitCode(1)
                .stderr())
        .contains("is the empty file");
    assertThat(CLUSTER.createCommand("redact", hashText("absent")).runSuccessfully().stderr())
        .contains("does not exist");
    assertRedacted(sendChange("/v1/land", Map.of("path", "absent", "content", "absent")));
    AccessChecks.changePolicy(CLUSTER, "unredact", hashText("absent"));
    assertThat(
            CLUSTER
                .createCommand("redact", hashText(text))
                .withVariable(
                    "PITON_TOKEN", AccessChecks.issueTokenText(CLUSTER, "lander", "--land", "."))
                .run()
                .assertExitCode(1)
                .stderr())
        .contains("may not administer");

    AccessChecks.changePolicy(CLUSTER, "redact", hashText(text));

    assertRedacted(
        CLUSTER
            .getApi()
            .sendRequest(
                "POST",
                "/v1/land",
                JsonMapper.shared()
                    .writeValueAsBytes(Map.of("draft", draft, "idempotency_key", "key"))));
    assertRedacted(CLUSTER.getApi().sendRequest("GET", "/v1/archive?rev=" + draft, new byte[0]));
    AccessChecks.changePolicy(CLUSTER, "unredact", hashText(text));
  }

  @Test
  void dataDirectoriesArePrivate() throws IOException {
    for (TestNode node : AccessChecks.listNodes(CLUSTER)) {
      assertThat(Files.getPosixFilePermissions(node.dataDirectory()))
          .as(node.name())
          .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }
  }

  @Test
  void redactedMessageIsReplacedInQueriesAndRefusedToGit() {
    HttpApi api = CLUSTER.getApi();
    String message = "message-marker\n" + "A line of a long description.\n".repeat(50);
    Function<String, Map<String, Object>> createChange =
        path ->
            Map.of(
                "base",
                api.readTip(),
                "idempotency_key",
                path,
                "author",
                HttpApi.AUTHOR,
                "message",
                message,
                "files",
                List.of(Map.of("path", path, "content", "text")));
    api.postJson("/v1/drafts", createChange.apply("message/draft"));
    String leak =
        api.postJson("/v1/land", createChange.apply("message/landed")).get("changeset").asString();
    assertThat(CLUSTER.createCommand("redact", hashText(message)).run().assertExitCode(1).stderr())
        .contains("main's tip");
    String commit = api.getJson("/v1/show?rev=" + leak).get("git_id").asString();
    api.landFiles("Another long message\n".repeat(60), Map.of("message/later", "text"));

    AccessChecks.changePolicy(CLUSTER, "redact", hashText(message));

    for (TestNode node : AccessChecks.listNodes(CLUSTER)) {
      for (String target : List.of("/v1/log?limit=3", "/v1/show?rev=" + leak, "/v1/drafts")) {
        assertThat(CLUSTER.getApi(node).getJson(target).toString())
            .contains("(redacted)")
            .doesNotContain("message-marker");
      }
      assertThat(
              cloneWithGit(node, "--filter=blob:none", "--no-checkout")
                  .assertExitCode(128)
                  .stderr())
          .contains("message is blob=");
      cloneWithGit(node, "--depth=1", "--filter=blob:none", "--no-checkout").assertExitCode(0);
      try (PitonClient client = PitonClient.connect(node.url(), CLUSTER.getToken())) {
        assertThatThrownBy(() -> client.getGitIndex().readCommit(ChangesetId.parse(leak)))
            .hasMessageContaining("is redacted");
      }
    }
    assertThat(
            CLUSTER
                .createCommand("cat", "message/landed", "--rev", "git:" + commit)
                .runSuccessfully()
                .getStdout())
        .isEqualTo("text");
    for (String target : List.of("/v1/land", "/v1/drafts")) {
      assertRedacted(
          api.sendRequest(
              "POST",
              target,
              JsonMapper.shared().writeValueAsBytes(createChange.apply("message/again"))));
    }
    AccessChecks.changePolicy(CLUSTER, "unredact", hashText(message));
  }
}
