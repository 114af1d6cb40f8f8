package dev.piton.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Blame;
import dev.piton.api.FileEdit;
import dev.piton.api.Tip;
import dev.piton.api.Want;
import dev.piton.client.HttpTransport;
import dev.piton.client.protocol.FetchProtocol;
import dev.piton.client.protocol.Headers;
import dev.piton.client.protocol.Json;
import dev.piton.cluster.ClusterShape;
import dev.piton.cluster.LocalCluster;
import dev.piton.config.NodeConfig;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.RepositoryPath;
import dev.piton.server.admission.AdmissionLimits;
import dev.piton.server.http.Route;
import dev.piton.testing.InMemoryRepository;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Holds the served OpenAPI file to the routes and to real responses. */
@Timeout(60)
class OpenApiTest {
  private final InMemoryRepository repository =
      new InMemoryRepository() {
        @Override
        public Blame readBlame(ChangesetId changeset, RepositoryPath path) {
          Blame.Origin origin = Blame.Origin.of(changeset, readChangeset(changeset));
          return new Blame(origin.point(), List.of(new Blame.Range(1, origin)));
        }
      };
  private final Set<String> calledOperations = new HashSet<>();
  private final HttpTransport transport = new HttpTransport(null);
  private StoreBackend store;
  private TestServer server;
  private JsonNode document;

  @BeforeEach
  void startServer(@TempDir Path directory) throws Exception {
    // Backup and membership need a real store.
    NodeConfig config =
        LocalCluster.create(directory.resolve("store"), ClusterShape.of(1, 0, 0, 1, 0))
            .readConfig("store-0");
    store = StoreBackend.open(config, config.dataDirectory(), transport, () -> true, _ -> {});
    server =
        new TestServer(directory, repository, AdmissionLimits.of(2, 256 << 20), store.getRoutes());
    document = new YAMLMapper().readTree(server.sendGet("/v1/openapi.yaml").body());
  }

  @AfterEach
  void stopServer() {
    server.close();
    store.close();
    transport.close();
  }

  @Test
  void describesEveryPublicRouteWithItsParameters() {
    for (Route route : server.server.getRoutes()) {
      if (!route.path().startsWith("/v1/rpc/") && !route.path().startsWith("/git/")) {
        JsonNode operation = findOperation(route.method(), route.path());
        assertThat(operation.isObject()).as(route.path()).isTrue();
        assertThat(
                operation
                    .path("parameters")
                    .valueStream()
                    .map(this::resolveReference)
                    .filter(parameter -> parameter.get("in").asString().equals("query"))
                    .map(parameter -> parameter.get("name").asString()))
            .as(route.path())
            .containsExactlyInAnyOrderElementsOf(route.parameters());
      }
    }
  }

  @Test
  void everyOperationRespondsAsDescribed() throws Exception {
    byte[] content = "one\n".getBytes(UTF_8);
    String blob = Digest.compute(content).toString();
    checkCall("PUT", "/v1/blobs/" + blob, content, 200);
    List<?> files =
        List.of(
            Map.of("path", "d/a", "blob", blob),
            Map.of("path", "d/b", "content", "two\n", "mode", "executable"));
    JsonNode landed =
        checkCall(
            "POST", "/v1/land", TestServer.createChange(Changeset.GENESIS_ID, "first", files), 200);
    checkCall(
        "POST", "/v1/land", TestServer.createChange(Changeset.GENESIS_ID, "second", files), 409);
    Tip tip = repository.readMain();
    List<?> edits =
        List.of(
            Map.of("path", "d/a", "delete", true),
            Map.of("path", "c", "content_base64", "AAE=", "copy_from", "d/a"));
    String draft =
        checkCall("POST", "/v1/drafts", TestServer.createChange(tip.changeset(), "", edits), 200)
            .get("changeset")
            .asString();
    checkCall("POST", "/v1/rebase", Map.of("draft", draft), 200);
    checkCall("POST", "/v1/revert", Map.of("changeset", landed.get("changeset")), 200);
    checkCall("POST", "/v1/cherry-pick", Map.of("changeset", draft, "onto", "main"), 200);
    checkCall("POST", "/v1/refs", Map.of("kind", "tag", "name", "v1"), 200);
    FetchProtocol.Request fetch =
        new FetchProtocol.Request(List.of(new Want.Single(tip.root())), 0);
    checkCall("POST", "/v1/fetch", FetchProtocol.Request.CODEC.encode(fetch), 200);
    for (String target :
        List.of(
            "/v1/main",
            "/v1/file?path=d/a",
            "/v1/archive",
            "/v1/blame?path=d/a",
            "/v1/list",
            "/v1/list?recursive=true&limit=1",
            "/v1/show",
            "/v1/show?rev=" + draft,
            "/v1/log",
            "/v1/refs",
            "/v1/drafts?limit=1",
            "/v1/drafts/paths?draft=" + draft,
            "/v1/log?path=c&follow=true&files=true&rev=" + draft,
            "/v1/diff?from=0",
            "/v1/diff?from=0&renames=true",
            "/v1/diff?from=0&format=patch",
            "/v1/grep?pattern=o",
            "/v1/blobs/" + blob,
            "/v1/trees/" + tip.root(),
            "/v1/changesets/" + tip.changeset(),
            "/v1/status",
            "/v1/openapi.yaml",
            "/metrics",
            "/healthz")) {
      checkCall("GET", target, new byte[0], 200);
    }
    checkCall("GET", "/v1/file?path=absent", new byte[0], 404);
    checkCall("POST", "/v1/token", "grant_type=password".getBytes(UTF_8), 400);
    checkWatch("/v1/watch", "LogEntry");
    checkWatch("/v1/drafts/watch", "DraftEntry");
    checkStoreOperations();
    repository.landFiles(FileEdit.writeText("d/a", "edited\n"));
    checkCall("POST", "/v1/rebase", Map.of("draft", draft), 409);
    checkCall("POST", "/v1/drafts/abandon", Map.of("draft", draft), 200);
    assertThat(calledOperations)
        .containsExactlyInAnyOrderElementsOf(document.findValuesAsString("operationId"));
  }

  private void checkStoreOperations() throws Exception {
    while (!store.getStatus().ready()) {
      checkCall("POST", "/v1/stores/init", Map.of("check_only", false), 200);
      Thread.sleep(10); // Bounded by the test's timeout.
    }
    checkCall("POST", "/v1/backup", Map.of("known_files", List.of()), 200);
    checkCall("POST", "/v1/verify", Map.of(), 200);
    checkCall("POST", "/v1/compact", Map.of(), 200);
    checkCall("POST", "/v1/stores/list", Map.of(), 200);
    checkCall("POST", "/v1/stores/add", Map.of("name", "store-0"), 200);
    checkCall("POST", "/v1/stores/handover", Map.of("name", "store-0"), 200);
    checkCall("POST", "/v1/stores/remove", Map.of("name", "store-0"), 400);
  }

  private void checkWatch(String path, String schema) throws Exception {
    var response =
        server.http.send(
            server.createRequest(path + "?after=0").build(), HttpResponse.BodyHandlers.ofLines());
    JsonNode operation = findOperation("GET", path);
    assertThat(
            operation
                .at("/responses/200/content")
                .has(response.headers().firstValue("Content-Type").orElseThrow()))
        .isTrue();
    try (Stream<String> lines = response.body()) {
      String data =
          lines
              .filter(line -> line.startsWith("data: "))
              .findFirst()
              .orElseThrow()
              .substring("data: ".length());
      assertThat(
              findViolations(
                  document.at("/components/schemas/" + schema), Json.MAPPER.readTree(data)))
          .isEmpty();
    }
    calledOperations.add(operation.get("operationId").asString());
  }

  private JsonNode checkCall(String method, String target, Object body, int expectedStatus)
      throws Exception {
    JsonNode operation =
        findOperation(
            method, target.replaceFirst("\\?.*", "").replaceFirst("[0-9a-f]{64}$", "{id}"));
    calledOperations.add(operation.get("operationId").asString());
    byte[] bytes = body instanceof byte[] array ? array : Json.MAPPER.writeValueAsBytes(body);
    if (!(body instanceof byte[])) {
      assertThat(
              findViolations(
                  operation.at("/requestBody/content/application~1json/schema"),
                  Json.MAPPER.readTree(bytes)))
          .isEmpty();
    }
    HttpResponse<byte[]> response =
        server.sendRequest(
            server
                .createRequest(target)
                .method(method, HttpRequest.BodyPublishers.ofByteArray(bytes)));
    assertThat(response.statusCode())
        .as(target + ": " + new String(response.body(), UTF_8))
        .isEqualTo(expectedStatus);
    JsonNode described =
        resolveReference(operation.get("responses").get(expectedStatus == 200 ? "200" : "default"));
    assertThat(response.headers().firstValue(Headers.CHANGESET).isPresent())
        .as(target)
        .isEqualTo(described.path("headers").has(Headers.CHANGESET));
    JsonNode media =
        described
            .get("content")
            .path(
                response
                    .headers()
                    .firstValue("Content-Type")
                    .orElseThrow()
                    .replaceFirst(";.*", ""));
    assertThat(media.isObject()).as(target).isTrue();
    if (!media.has("schema")) {
      return media;
    }
    JsonNode result = TestServer.parseJson(response);
    assertThat(findViolations(media.get("schema"), result)).as(target).isEmpty();
    return result;
  }

  private JsonNode findOperation(String method, String path) {
    return document.get("paths").path(path).path(method.toLowerCase(Locale.ROOT));
  }

  private JsonNode resolveReference(JsonNode node) {
    return node.has("$ref") ? document.requiredAt(node.get("$ref").asString().substring(1)) : node;
  }

  /** Stricter than JSON Schema: a field that the file does not describe is a violation. */
  private List<String> findViolations(JsonNode reference, JsonNode value) {
    JsonNode schema = resolveReference(reference);
    if (schema.has("oneOf")) {
      long matchCount =
          schema
              .get("oneOf")
              .valueStream()
              .filter(each -> findViolations(each, value).isEmpty())
              .count();
      return matchCount == 1
          ? List.of()
          : List.of(value + " matches " + matchCount + " alternatives");
    }
    List<String> violations = new ArrayList<>();
    String type =
        value.isIntegralNumber() ? "integer" : value.getNodeType().name().toLowerCase(Locale.ROOT);
    if (!schema.get("type").toString().contains('"' + type + '"')
        || (schema.has("enum") && schema.get("enum").valueStream().noneMatch(value::equals))
        || (value.isString()
            && !value.asString().matches(schema.path("pattern").asString("(?s).*")))) {
      violations.add(value + " does not match " + schema);
    }
    schema
        .path("required")
        .valueStream()
        .filter(name -> !value.has(name.asString()))
        .forEach(name -> violations.add(name + " is absent"));
    if (schema.has("properties")) {
      value.forEachEntry((name, field) ->
          violations.addAll(
              schema.get("properties").has(name)
                  ? findViolations(schema.get("properties").get(name), field)
                  : List.of(name + " is not described")));
    }
    if (value.isArray()) {
      value.forEach(item -> violations.addAll(findViolations(schema.get("items"), item)));
    }
    return violations;
  }
}
