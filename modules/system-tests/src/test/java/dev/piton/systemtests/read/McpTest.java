package dev.piton.systemtests.read;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.systemtests.harness.Distribution;
import dev.piton.systemtests.harness.HttpApi;
import dev.piton.systemtests.harness.Polling;
import dev.piton.systemtests.harness.TestCluster;
import io.modelcontextprotocol.client.McpClient;
import io.modelcontextprotocol.client.McpSyncClient;
import io.modelcontextprotocol.client.transport.ServerParameters;
import io.modelcontextprotocol.client.transport.StdioClientTransport;
import io.modelcontextprotocol.json.jackson3.JacksonMcpJsonMapper;
import io.modelcontextprotocol.spec.McpSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Drives {@code piton mcp} with the protocol's official client. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class McpTest {
  private static final JsonMapper MAPPER = JsonMapper.shared();
  private static final Pattern GUIDE_CALL =
      Pattern.compile("(?m)^([a-z]+) +(\\{.*\\})(?: -> (.*))?$");

  @AutoClose
  private final TestCluster cluster =
      TestCluster.start("--stores", 1, "--regions", 1, "--hosts", 1);

  private final McpSyncClient client =
      McpClient.sync(
              new StdioClientTransport(
                  ServerParameters.builder(Distribution.getExecutable().toString())
                      .args("mcp")
                      .env(cluster.getClientVariables())
                      .build(),
                  new JacksonMcpJsonMapper(MAPPER)))
          .initializationTimeout(Polling.DEFAULT_TIMEOUT)
          .requestTimeout(Polling.DEFAULT_TIMEOUT)
          .build();

  @AfterAll
  void closeClient() {
    client.closeGracefully();
  }

  private McpSchema.CallToolResult callRaw(String name, String arguments) {
    return client.callTool(
        McpSchema.CallToolRequest.builder(name)
            .arguments(new JacksonMcpJsonMapper(MAPPER), arguments)
            .build());
  }

  private JsonNode callTool(String name, String arguments) {
    McpSchema.CallToolResult result = callRaw(name, arguments);
    JsonNode json = MAPPER.readTree(((McpSchema.TextContent) result.content().getFirst()).text());
    assertThat(result.isError()).isEqualTo(json.has("error"));
    assertThat(json.has("error") || json.has("changeset")).as("%s", json).isTrue();
    return json;
  }

  @Test
  void agentGuidesTaskLandsThroughAConflict() throws IOException {
    cluster.getApi().landFiles("Add the limits", Map.of("libs/core/limits.txt", "timeout = 30\n"));
    Map<String, String> variables = new HashMap<>();
    List<String> results = new ArrayList<>();
    Set<String> usedTools = new HashSet<>();
    for (MatchResult call :
        GUIDE_CALL
            .matcher(Files.readString(Distribution.getCheckout().resolve("docs/agent-guide.md")))
            .results()
            .toList()) {
      JsonNode result =
          callTool(
              call.group(1),
              Pattern.compile("[A-Z]{4,}")
                  .matcher(call.group(2))
                  .replaceAll(name -> variables.get(name.group())));
      for (String binding : call.group(3) == null ? new String[0] : call.group(3).split(", ", -1)) {
        String[] parts = binding.split(" ", -1);
        variables.put(parts[0], result.at("/" + parts[1].replace('.', '/')).asString());
      }
      if (usedTools.add(call.group(1)) && call.group(1).equals("propose")) {
        cluster
            .getApi()
            .landFiles("Allow slow starts", Map.of("libs/core/limits.txt", "timeout = 45\n"));
      }
      results.add(result.toString());
    }
    assertThat(client.listTools().tools())
        .extracting(McpSchema.Tool::name)
        .containsExactlyInAnyOrderElementsOf(usedTools);
    assertThat(results)
        .zipSatisfy(
            List.of(
                "libs/core/limits.txt",
                "\"line\":1",
                "timeout = 30",
                "\"start_line\":1",
                "Add the limits",
                "changeset",
                "call rebase",
                "\"reason\":\"content\"",
                "<<<<<<<",
                "changeset",
                "-timeout = 45\\n+timeout = 60",
                "\"replayed\":false"),
            (result, expected) -> assertThat(result).contains(expected));
    assertThat(
            callTool("land", "{\"draft\": \"" + variables.get("REBASED") + "\"}")
                .get("replayed")
                .asBoolean())
        .isTrue();
    assertThat(cluster.createCommand("cat", "libs/core/limits.txt").runSuccessfully().getStdout())
        .isEqualTo("timeout = 60\n");
  }

  @Test
  void proposalAtANewBranchLandsThere() {
    cluster.getApi().landFiles("Add a file", Map.of("backport/a", "1\n"));
    cluster.createCommand("branch", "release").runSuccessfully();
    String base =
        callTool("read", "{\"path\": \"backport/a\", \"rev\": \"branch:release\"}")
            .get("changeset")
            .asString();
    String draft =
        callTool(
                "propose",
                """
                {"base": "%s", "message": "Fix", "files": [{"path": "backport/a", "content": "2"}]}\
                """
                    .formatted(base))
            .get("changeset")
            .asString();
    cluster.getApi().landFiles("Move main", Map.of("backport/b", "1\n"));
    callTool(
        "land",
        "{\"draft\": "
            + callTool("rebase", "{\"draft\": \"" + draft + "\"}").get("changeset")
            + "}");
    assertThat(
            cluster
                .createCommand("cat", "backport/a", "--rev", "branch:release")
                .runSuccessfully()
                .getStdout())
        .isEqualTo("2");
    assertThat(cluster.createCommand("cat", "backport/a").runSuccessfully().getStdout())
        .isEqualTo("1\n");
  }

  @Test
  void globsHaveAlternativesAndCanExclude() {
    cluster
        .getApi()
        .landFiles(
            "Add files", Map.of("web/a.ts", "needle", "web/b.tsx", "needle", "web/c.js", "needle"));
    assertThat(
            callTool("find", "{\"globs\": [\"{web,x}/*.{ts,{tsx,y}}\"]}")
                .get("entries")
                .findValuesAsString("path"))
        .containsExactly("web/a.ts", "web/b.tsx");
    assertThat(
            callTool(
                    "search",
                    "{\"pattern\": \"needle\", \"paths\": [\"web\"], \"exclude\": [\"**/*.{ts,tsx}\"]}")
                .get("matches")
                .findValuesAsString("path"))
        .containsExactly("web/c.js");
    // The node reports this, for every client.
    assertThat(
            callTool("find", "{\"path\": \"wbe\", \"globs\": [\"**/*.ts\"]}")
                .at("/error/code")
                .asString())
        .isEqualTo("not_found");
  }

  @Test
  void boundsResultsAndContinuesThem() {
    String text =
        IntStream.range(0, 900)
            .mapToObj(line -> "é(" + line + ")" + "x".repeat(400) + "\n")
            .collect(Collectors.joining());
    cluster
        .getApi()
        .landFiles(
            "Add long files", Map.of("long/many", text, "long/one", "y".repeat(100_000) + "\nend"));
    StringBuilder joined = new StringBuilder();
    for (JsonNode next = MAPPER.readTree("1"); !next.isNull(); ) {
      JsonNode result = callTool("read", "{\"path\": \"long/many\", \"start_line\": " + next + "}");
      assertThat(result.toString().length()).isLessThan(50_000);
      joined.append(result.get("text").asString());
      next = result.get("next_line");
    }
    assertThat(joined.toString()).isEqualTo(text);
    assertThat(callTool("read", "{\"path\": \"long/one\"}").get("truncated").asBoolean()).isTrue();
    assertThat(
            callTool("read", "{\"path\": \"long/one\", \"start_line\": 2}").get("text").asString())
        .isEqualTo("end");

    JsonNode first =
        callTool("search", "{\"pattern\": \"É(\", \"literal\": true, \"ignore_case\": true}");
    assertThat(first.get("matches").valueStream())
        .hasSize(100)
        .allMatch(match ->
            match.get("text").asString().length() == 300 && match.get("truncated").asBoolean());
    assertThat(
            callTool("search", "{\"pattern\": \"é\", \"cursor\": " + first.get("next") + "}")
                .at("/matches/0/line")
                .asInt())
        .isEqualTo(101);
  }

  @Test
  void reportsBadCallsAndKeepsServing() {
    String base = cluster.getApi().landFiles("Add a file", Map.of("bad/twice", "a a\r\n"));
    assertThat(callTool("search", "{\"pattern\": \"(\"}").at("/error/code").asString())
        .isEqualTo("invalid_request");
    assertThat(
            callTool("search", "{\"pattern\": \"a\", \"paths\": [\"absent\"]}")
                .at("/error/code")
                .asString())
        .isEqualTo("not_found");
    assertThat(callRaw("search", "{\"pattern\": \"a\", \"path\": \"bad\"}").isError()).isTrue();
    assertThat(callRaw("find", "{\"limit\": 100000}").isError()).isTrue();
    String change =
        "{\"base\": \"%s\", \"message\": \"Edit\", \"files\": [{\"path\": \"bad/twice\", \"replace\": [{\"old\": \"a\", \"new\": \"b\"}]}]}";
    assertThat(callTool("propose", change.formatted(base)).at("/error/message").asString())
        .contains("more than one");
    assertThat(callTool("propose", change.formatted("main")).at("/error/code").asString())
        .isEqualTo("invalid_request");
  }

  private String landFile(String path, String mode, byte[] content) {
    Map<String, String> file =
        Map.of(
            "path",
            path,
            "mode",
            mode,
            "content_base64",
            Base64.getEncoder().encodeToString(content));
    return cluster
        .getApi()
        .postJson(
            "/v1/land",
            Map.of(
                "base", cluster.getApi().readTip(),
                "idempotency_key", UUID.randomUUID().toString(),
                "author", HttpApi.AUTHOR,
                "message", "Add " + path,
                "files", List.of(file)))
        .get("changeset")
        .asString();
  }

  private JsonNode proposeFiles(String base, Map<?, ?>... files) {
    return callTool(
        "propose",
        MAPPER.writeValueAsString(Map.of("base", base, "message", "Edit", "files", files)));
  }

  private static Map<String, Object> createReplacement(
      String path, String oldText, String newText) {
    return new HashMap<>(
        Map.of("path", path, "replace", List.of(Map.of("old", oldText, "new", newText))));
  }

  private JsonNode readFile(JsonNode draft, String path) {
    return callTool(
        "read", MAPPER.writeValueAsString(Map.of("rev", draft.get("changeset"), "path", path)));
  }

  @Test
  void textThatIsNotUtf8CannotBeWrittenBackDamaged() {
    String base = landFile("latin/a", "file", "caf\u00e9=1\n".getBytes(ISO_8859_1));
    JsonNode result = callTool("read", "{\"path\": \"latin/a\"}");
    String text = result.get("text").asString();
    assertThat(result.get("lossy").asBoolean()).isTrue();

    for (Map<?, ?> edit :
        List.of(
            Map.of("path", "latin/a", "content", text),
            Map.of("path", "latin/copy", "content", text),
            createReplacement("latin/a", "=1\n", "=1\n" + text))) {
      assertThat(proposeFiles(base, edit).at("/error/message").asString()).contains("U+FFFD");
    }
    JsonNode draft = proposeFiles(base, createReplacement("latin/a", "=1", "=2"));
    assertThat(readFile(draft, "latin/a").get("size").asInt()).isEqualTo(7);
  }

  @Test
  void exactTextIsNotLossyAndCanBeWrittenBack() {
    landFile("exact/long", "file", ("x" + "\u00e9".repeat(30_000)).getBytes(UTF_8));
    String base = landFile("exact/a", "file", "\ufffd\n".getBytes(UTF_8));

    JsonNode draft = proposeFiles(base, Map.of("path", "exact/a", "content", "\ufffd\nmore\n"));

    assertThat(readFile(draft, "exact/a").get("lossy").asBoolean()).isFalse();
    assertThat(readFile(draft, "exact/long").get("lossy").asBoolean()).isFalse();
    assertThat(readFile(draft, "exact/long").get("text").asString()).endsWith("\u00e9");
  }

  @Test
  void textBecomesNoSymlinkTarget() {
    String base = landFile("link/a", "symlink", "docs/a.md".getBytes(UTF_8));
    assertThat(callTool("read", "{\"path\": \"link/a\"}").get("mode").asString())
        .isEqualTo("symlink");
    Map<String, String> write = Map.of("path", "link/a", "content", "Text");

    for (Map<?, ?> edit :
        List.of(
            write,
            Map.of("path", "link/b", "copy_from", "link/a", "content", "Text"),
            createReplacement("link/a", ".md", ".md\nText"))) {
      assertThat(proposeFiles(base, edit).at("/error/message").asString()).contains("symlink");
    }
    JsonNode regular =
        proposeFiles(base, Map.of("path", "link/a", "content", "Text", "executable", false));
    assertThat(readFile(regular, "link/a").get("mode").asString()).isEqualTo("file");
    JsonNode retargeted = proposeFiles(base, createReplacement("link/a", "a.md", "b.md"));
    assertThat(readFile(retargeted, "link/a").get("text").asString()).isEqualTo("docs/b.md");

    landFile("link/a", "symlink", "docs/c.md".getBytes(UTF_8));
    String rebase =
        MAPPER.writeValueAsString(
            Map.of("draft", retargeted.get("changeset"), "resolutions", List.of(write)));
    assertThat(callTool("rebase", rebase).at("/error/message").asString()).contains("symlink");
  }

  @Test
  void replaceEditsTheCopySource() {
    String base =
        cluster.getApi().landFiles("Add", Map.of("move/new", "new = 1", "move/old", "old = 1"));

    for (String path : List.of("move/old", "move/absent")) {
      Map<String, Object> edit = createReplacement(path, "1", "2");
      edit.put("copy_from", "move/new");
      JsonNode draft = proposeFiles(base, edit, Map.of("path", "move/new", "delete", true));
      assertThat(readFile(draft, path).get("text").asString()).isEqualTo("new = 2");
    }
  }

  @Test
  void answersEarlyRequestsAndBatchesWithoutTheNotification() {
    String input =
        """
        {"jsonrpc":"2.0","id":"a","method":"ping"}
        {"jsonrpc":"2.0","id":1,"method":"tools/list"}
        {"jsonrpc":"2.0","id":2,"method":"initialize","params":{"protocolVersion":"2025-03-26","capabilities":{},"clientInfo":{"name":"sh","version":"1"}}}
        [{"jsonrpc":"2.0","id":3,"method":"ping"},{"jsonrpc":"2.0","id":4,"method":"tools/call","params":{"name":"log"}}]
        """;

    List<JsonNode> responses =
        cluster
            .createCommand("mcp")
            .withInput(input)
            .runSuccessfully()
            .getStdout()
            .lines()
            .map(MAPPER::readTree)
            .toList();

    assertThat(responses).hasSize(4);
    assertThat(responses.get(0).toString()).contains("\"id\":\"a\",\"result\":{}");
    assertThat(responses.get(1).at("/error/code").asInt()).isEqualTo(-32600);
    assertThat(responses.get(3).at("/0/id").asInt()).isEqualTo(3);
    assertThat(responses.get(3).at("/1/result/structuredContent").has("changesets")).isTrue();
  }

  @Test
  void respondsToEveryLineBeforeItExits() {
    String input =
        """
        not JSON
        {"jsonrpc":"2.0","id":1,"method":"initialize","params":{"protocolVersion":"2025-06-18","capabilities":{},"clientInfo":{"name":"sh","version":"1"}}}\r
        {"jsonrpc":"2.0","method":"notifications/initialized"}

        {"jsonrpc":"2.0","id":2,"method":"tools/call","params":{"name":"log"}}\
        """;
    List<JsonNode> responses =
        cluster
            .createCommand("mcp")
            .withInput(input)
            .runSuccessfully()
            .getStdout()
            .lines()
            .map(MAPPER::readTree)
            .toList();
    assertThat(responses).hasSize(3);
    assertThat(responses.getFirst().at("/error/code").asInt()).isEqualTo(-32700);
    assertThat(responses)
        .anyMatch(response -> response.at("/result/structuredContent").has("changesets"));
  }
}
