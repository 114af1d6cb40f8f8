package dev.piton.consensus.transport;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Serves the requests of peers. */
public interface RequestHandler {
  /**
   * Returns the response body. Runs on the connection's reader thread, in arrival order. An
   * exception or a failed future fails the peer's call.
   */
  CompletableFuture<byte[]> handleRequest(MessageType type, byte[] body) throws IOException;
}
