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
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import reactor.core.publisher.Mono;

/**
 * The protocol's stdio transport. The SDK's own ends silently at a malformed line, drops the
 * responses that are pending when its input ends, and does not report that end.
 */
final class LineTransport implements McpServerTransportProvider {
  private static final int MAX_MESSAGE_BYTES = 32 << 20;
  private static final int MAX_RUNNING_COUNT = 16;
  private static final String PARSE_ERROR =
      "{\"jsonrpc\":\"2.0\",\"id\":null,\"error\":{\"code\":-32700,\"message\":\"the line is no JSON-RPC message of at most 32 MiB\"}}";

  private final McpJsonMapper mapper;
  private final Output output;
  private final Semaphore permits = new Semaphore(MAX_RUNNING_COUNT);
  private @Nullable McpServerSession session;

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
                return Mono.fromCallable(() -> mapper.writeValueAsString(message))
                    .doOnNext(LineTransport.this::writeLine)
                    .then();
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
    McpSchema.JSONRPCMessage message;
    try {
      message =
          McpSchema.deserializeJsonRpcMessage(
              mapper, line.startsWith("\ufeff") ? line.substring(1) : line);
    } catch (IOException | RuntimeException _) {
      writeLine(PARSE_ERROR);
      return;
    }
    // A request may wait for the notification that completes the handshake, which therefore needs
    // no permit.
    int permitCount = message instanceof McpSchema.JSONRPCRequest ? 1 : 0;
    permits.acquire(permitCount);
    requireNonNull(session)
        .handle(message)
        .onErrorComplete()
        .doFinally(_ -> permits.release(permitCount))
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
