package dev.piton.client;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.piton.client.protocol.Headers;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** An HTTP server on loopback whose health check fails by default, so that it stays suspect. */
final class MockNode implements AutoCloseable {
  interface Handler {
    /** The connection is dropped if this throws, and left open if it sends nothing. */
    void handleRequest(byte[] body, HttpExchange exchange) throws IOException;
  }

  final AtomicInteger probeCount = new AtomicInteger();
  final Set<Integer> probingPorts = ConcurrentHashMap.newKeySet();
  volatile boolean isReady;
  volatile boolean isLeader;
  volatile boolean isIsolated;

  private final HttpServer server;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<byte[]> requestBodies = new CopyOnWriteArrayList<>();

  MockNode(Handler handler) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 4096);
    server.setExecutor(executor);
    server.createContext(
        "/healthz",
        exchange -> {
          probeCount.incrementAndGet();
          probingPorts.add(exchange.getRemoteAddress().getPort());
          if (isLeader) {
            exchange.getResponseHeaders().set(Headers.LEADER, "true");
          }
          if (isIsolated) {
            exchange.getResponseHeaders().set(Headers.ISOLATED, "true");
          }
          sendResponse(exchange, isReady ? 200 : 503, new byte[1]);
        });
    server.createContext(
        "/v1/",
        exchange -> {
          byte[] body = exchange.getRequestBody().readAllBytes();
          requestBodies.add(body);
          handler.handleRequest(body, exchange);
        });
    server.start();
  }

  static void sendResponse(HttpExchange exchange, int status, byte[] body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  List<byte[]> getRequestBodies() {
    return requestBodies;
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }
}
