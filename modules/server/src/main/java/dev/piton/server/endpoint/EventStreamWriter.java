package dev.piton.server.endpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.client.protocol.Bodies;
import dev.piton.server.http.Exchange;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * Writes a watch as server-sent events. A heartbeat has an id and no data: it dispatches no event,
 * and moves the position from which an EventSource reconnects.
 */
final class EventStreamWriter {
  private final OutputStream output;

  EventStreamWriter(OutputStream output) {
    this.output = output;
  }

  /** Returns the position after which a watch starts, if the request has one. */
  static @Nullable String findStart(Exchange exchange) {
    // An EventSource reconnects to its original URL, and says in this header what it has received.
    String lastEventId = exchange.findHeader("Last-Event-ID");
    return lastEventId != null ? lastEventId : exchange.getQuery().findText("after");
  }

  /** Streams the entry, since its JSON can be six times as large as its message. */
  void sendEvent(long id, Object entry) {
    try {
      output.write(("id: " + id + "\ndata: ").getBytes(UTF_8));
      Exchange.writeJson(output, entry);
      endMessage("");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void sendHeartbeat(long throughSequence, long id) {
    try {
      endMessage(Bodies.WATCH_HEARTBEAT_PREFIX + throughSequence + "\nid: " + id);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void endMessage(String text) throws IOException {
    output.write((text + "\n\n").getBytes(UTF_8));
    output.flush();
  }
}
