package dev.piton.mcp;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Revision;
import dev.piton.cli.framework.AgentServer;
import dev.piton.cli.framework.Invocation;
import dev.piton.client.PitonClient;
import dev.piton.client.protocol.Json;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import io.modelcontextprotocol.json.McpJsonMapper;
import io.modelcontextprotocol.json.jackson3.JacksonMcpJsonMapper;
import io.modelcontextprotocol.server.McpServer;
import io.modelcontextprotocol.server.McpSyncServer;
import io.modelcontextprotocol.spec.McpSchema;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Serves the tools that {@code tools.json} describes. The SDK checks each call against its schema.
 */
public final class McpAgentServer implements AgentServer {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(30);

  private record Catalog(String instructions, List<McpSchema.Tool> tools) {}

  @Override
  public void serveMessages(Invocation invocation, InputStream input, String version)
      throws IOException, InterruptedException {
    Thread.currentThread().setContextClassLoader(getClass().getClassLoader());
    McpJsonMapper mapper = new JacksonMcpJsonMapper(JsonMapper.shared());
    Catalog catalog;
    try (InputStream resource = requireNonNull(getClass().getResourceAsStream("tools.json"))) {
      catalog = JsonMapper.shared().readValue(resource, Catalog.class);
    }
    Map<String, Function<Arguments, Object>> handlers = createHandlers(invocation);
    LineTransport transport = new LineTransport(mapper, invocation.getStdout());
    McpServer.SyncSpecification<?> server =
        McpServer.sync(transport)
            .serverInfo("piton", version)
            .instructions(catalog.instructions)
            .jsonMapper(mapper)
            .validateToolInputs(true)
            .capabilities(McpSchema.ServerCapabilities.builder().tools(false).build());
    for (McpSchema.Tool tool : catalog.tools) {
      Function<Arguments, Object> handler = requireNonNull(handlers.get(tool.name()));
      server.toolCall(tool, (_, request) -> callTool(handler, request));
    }
    McpSyncServer running = server.build();
    // A read of standard input ignores the interrupt with which a signal cancels the command.
    FutureTask<Boolean> reader =
        new FutureTask<>(() -> {
          transport.serveMessages(input, DRAIN_TIMEOUT);
          return true;
        });
    Thread.ofPlatform().name("mcp-input").daemon().start(reader);
    try {
      reader.get();
    } catch (ExecutionException e) {
      throw new IOException("cannot serve standard input: " + e.getCause(), e);
    } finally {
      running.close();
    }
  }

  private static Map<String, Function<Arguments, Object>> createHandlers(Invocation invocation) {
    PitonClient client = invocation.getClient();
    SearchTools searches = new SearchTools(client);
    ReadTools reads = new ReadTools(client);
    WriteTools writes =
        new WriteTools(
            client, invocation.getVariable("PITON_AUTHOR").orElse(System.getProperty("user.name")));
    return Map.of(
        "find", searches::findFiles,
        "search", searches::searchText,
        "read", reads::readFile,
        "blame", reads::blameFile,
        "log", reads::readLog,
        "diff", reads::readDiff,
        "propose", writes::proposeChange,
        "rebase", writes::rebaseDraft,
        "land", writes::landDraft);
  }

  /** A failure is a result too, so that the model can read it and react. */
  private static McpSchema.CallToolResult callTool(
      Function<Arguments, Object> handler, McpSchema.CallToolRequest request) {
    JsonNode result;
    try {
      Arguments arguments =
          new Arguments(Json.MAPPER.valueToTree(requireNonNullElse(request.arguments(), Map.of())));
      result = Json.MAPPER.valueToTree(handler.apply(arguments));
      keepBranch(arguments.getRevision("rev"), result);
    } catch (PitonException e) {
      result =
          Json.MAPPER.valueToTree(
              Failure.of(e.getCode().getWireName(), String.valueOf(e.getMessage()), Map.of()));
    }
    return McpSchema.CallToolResult.builder()
        .addTextContent(result.toString())
        .structuredContent(Json.MAPPER.treeToValue(result, Map.class))
        .isError(result.has("error"))
        .build();
  }

  /**
   * A branch's tip may be a changeset of main or of an import, so its id alone would make a later
   * proposal lose the branch.
   */
  private static void keepBranch(Revision revision, JsonNode result) {
    if (revision.findBranch() != null
        && result instanceof ObjectNode object
        && object.hasNonNull("changeset")) {
      ChangesetId id = ChangesetId.parse(object.get("changeset").asString());
      object.put("changeset", revision.pinTo(id).toString());
    }
  }
}
