package dev.piton.mcp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.cli.framework.Output;
import io.modelcontextprotocol.json.McpJsonMapper;
import io.modelcontextprotocol.json.TypeRef;
import io.modelcontextprotocol.spec.McpSchema;
import io.modelcontextprotocol.spec.McpServerSession;
import io.modelcontextprotocol.spec.McpServerTransport;
import io.modelcontextprotocol.spec.McpServerTransportProvider;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The protocol's stdio transport. The SDK's own ends silently at a malformed line, drops the
 * responses that are pending when its input ends, and does not report that end.
 */
final class LineTransport implements McpServerTransportProvider {
  private static final int MAX_MESSAGE_BYTES = 32 << 20;
  private static final int MAX_RUNNING_COUNT = 16;
  private static final String PARSE_ERROR =
      "{\"jsonrpc\":\"2.0\",\"id\":null,\"error\":{\"code\":-32700,\"message\":\"the line is no JSON-RPC message of at most 32 MiB\"}}";

  private record Batch(Queue<String> responses) {}

  private final McpJsonMapper mapper;
  private final Output output;
  private final Semaphore permits = new Semaphore(MAX_RUNNING_COUNT);
  private @Nullable McpServerSession session;
  private boolean isInitialized;

  LineTransport(McpJsonMapper mapper, Output output) {
    this.mapper = mapper;
    this.output = output;
  }

  @Override
  public void setSessionFactory(McpServerSession.Factory factory) {
    session =
        factory.create(
            new McpServerTransport() {
              @Override
              public Mono<Void> sendMessage(McpSchema.JSONRPCMessage message) {
                return Mono.deferContextual(context ->
                    Mono.fromCallable(() -> mapper.writeValueAsString(message))
                        .doOnNext(
                            context.hasKey(Batch.class)
                                ? context.get(Batch.class).responses()::add
                                : LineTransport.this::writeLine)
                        .then());
              }

              @Override
              public <T> T unmarshalFrom(Object data, TypeRef<T> type) {
                return mapper.convertValue(data, type);
              }

              @Override
              public Mono<Void> closeGracefully() {
                return Mono.empty();
              }
            });
  }

  private synchronized void writeLine(String json) {
    output.printLine(json);
    output.flush();
  }

  /**
   * Returns when {@code input} has ended and its requests have their responses, or after a timeout
   * for those.
   */
  void serveMessages(InputStream input, Duration drainTimeout)
      throws IOException, InterruptedException {
    InputStream buffered = new BufferedInputStream(input);
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    int value;
    do {
      value = buffered.read();
      if (value == '\n' || value < 0) {
        handleLine(line.size() < MAX_MESSAGE_BYTES ? line.toString(UTF_8) : "too long");
        line = new ByteArrayOutputStream();
      } else if (line.size() < MAX_MESSAGE_BYTES) {
        line.write(value);
      }
    } while (value >= 0);
    var _ = permits.tryAcquire(MAX_RUNNING_COUNT, drainTimeout.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void handleLine(String line) throws InterruptedException {
    if (line.isBlank()) {
      return;
    }
    String json = line.startsWith("\ufeff") ? line.substring(1) : line;
    boolean isBatch = isInitialized && json.stripLeading().startsWith("[");
    List<McpSchema.JSONRPCMessage> messages = new ArrayList<>();
    try {
      for (String text :
          isBatch
              ? JsonMapper.shared().readTree(json).valueStream().map(JsonNode::toString).toList()
              : List.of(json)) {
        messages.add(McpSchema.deserializeJsonRpcMessage(mapper, text));
      }
    } catch (IOException | RuntimeException _) {
      messages.clear();
    }
    if (messages.isEmpty()) {
      writeLine(PARSE_ERROR);
    } else if (isBatch) {
      dispatchBatch(messages);
    } else {
      handleMessage(messages.getFirst());
    }
  }

  private void handleMessage(McpSchema.JSONRPCMessage message) throws InterruptedException {
    // The SDK holds every request until the client's notification, which some never send.
    if (message instanceof McpSchema.JSONRPCRequest request && !isInitialized) {
      handleEarlyRequest(request);
    } else if (!(message instanceof McpSchema.JSONRPCNotification notification
        && notification.method().equals(McpSchema.METHOD_NOTIFICATION_INITIALIZED))) {
      dispatchMessage(message);
    }
  }

  private void handleEarlyRequest(McpSchema.JSONRPCRequest request) throws InterruptedException {
    if (request.method().equals(McpSchema.METHOD_INITIALIZE)) {
      requireNonNull(session).handle(request).onErrorComplete().block();
      dispatchMessage(new McpSchema.JSONRPCNotification(McpSchema.METHOD_NOTIFICATION_INITIALIZED));
      isInitialized = true;
      return;
    }
    ObjectNode response = JsonMapper.shared().createObjectNode().put("jsonrpc", "2.0");
    response.putPOJO("id", request.id());
    if (request.method().equals(McpSchema.METHOD_PING)) {
      response.putObject("result");
    } else {
      response
          .putObject("error")
          .put("code", McpSchema.ErrorCodes.INVALID_REQUEST)
          .put("message", "the first request must be initialize");
    }
    writeLine(response.toString());
  }

  private void dispatchMessage(McpSchema.JSONRPCMessage message) throws InterruptedException {
    int permitCount = message instanceof McpSchema.JSONRPCRequest ? 1 : 0;
    permits.acquire(permitCount);
    requireNonNull(session)
        .handle(message)
        .onErrorComplete()
        .doFinally(_ -> permits.release(permitCount))
        .subscribe();
  }

  /** Revision 2025-03-26 requires batches. Their responses form one array. */
  private void dispatchBatch(List<McpSchema.JSONRPCMessage> messages) throws InterruptedException {
    var batch = new Batch(new ConcurrentLinkedQueue<>());
    permits.acquire();
    Flux.fromIterable(messages)
        .concatMap(message -> requireNonNull(session).handle(message).onErrorComplete())
        .contextWrite(context -> context.put(Batch.class, batch))
        .doFinally(_ -> {
          if (!batch.responses().isEmpty()) {
            writeLine("[" + String.join(",", batch.responses()) + "]");
          }
          permits.release();
        })
        .subscribe();
  }

  @Override
  public Mono<Void> notifyClients(String method, Object parameters) {
    return requireNonNull(session).sendNotification(method, parameters);
  }

  @Override
  public Mono<Void> closeGracefully() {
    return Mono.empty();
  }
}
