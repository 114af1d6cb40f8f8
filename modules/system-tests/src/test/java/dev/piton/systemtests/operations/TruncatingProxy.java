package dev.piton.systemtests.operations;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.piton.systemtests.harness.HttpApi;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;

/** Relays a request to a node, and withholds the last quarter of the response. */
final class TruncatingProxy implements AutoCloseable {
  private final HttpApi node;
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final CompletableFuture<Void> abortRequest = new CompletableFuture<>();

  TruncatingProxy(HttpApi node) throws IOException {
    this.node = node;
    server.createContext("/", this::relayRequest);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /** Closes the client's connection in mid-response. */
  void abortResponse() {
    abortRequest.complete(null);
  }

  private void relayRequest(HttpExchange exchange) throws IOException {
    byte[] request = exchange.getRequestBody().readAllBytes();
    // As a store does. The client's timeout for headers does not cover a checkpoint on a busy
    // machine.
    exchange.sendResponseHeaders(200, 0);
    exchange.getResponseBody().flush();
    HttpResponse<byte[]> response =
        node.sendRequest(exchange.getRequestMethod(), exchange.getRequestURI().toString(), request);
    byte[] body = response.body();

    exchange.getResponseBody().write(body, 0, body.length / 4 * 3);
    exchange.getResponseBody().flush();
    abortRequest.join();
    throw new IOException("the response is aborted"); // The server closes the connection.
  }

  @Override
  public void close() {
    abortResponse();
    server.stop(0);
  }
}
