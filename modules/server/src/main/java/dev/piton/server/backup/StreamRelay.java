package dev.piton.server.backup;

import dev.piton.client.PitonClient;
import dev.piton.server.http.Exchange;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** Passes an administrative request to another node, with the caller's token. */
final class StreamRelay {
  private static final int BUFFER_BYTES = 64 << 10;

  private StreamRelay() {}

  static void relayResponse(
      PitonClient node, String path, Object request, Exchange exchange, String contentType)
      throws IOException {
    try (InputStream input = node.openStream(exchange.getCaller(), path, request)) {
      OutputStream output = exchange.openResponse(contentType);
      byte[] buffer = new byte[BUFFER_BYTES];
      for (int byteCount = input.read(buffer); byteCount >= 0; byteCount = input.read(buffer)) {
        output.write(buffer, 0, byteCount);
        output.flush(); // The next read may block for a long time.
      }
    }
  }
}
