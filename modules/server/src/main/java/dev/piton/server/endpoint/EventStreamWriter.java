package dev.piton.server.endpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.query.LogEntry;
import dev.piton.api.query.WatchListener;
import dev.piton.client.wire.Bodies;
import dev.piton.client.wire.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/**
 * Writes a watch as server-sent events. A heartbeat has an id and no data: it dispatches no event,
 * and moves the position from which an EventSource reconnects.
 */
final class EventStreamWriter implements WatchListener {
  private final OutputStream output;

  EventStreamWriter(OutputStream output) {
    this.output = output;
  }

  @Override
  public void acceptChangeset(LogEntry entry) {
    sendText(
        "id: " + entry.sequence() + "\ndata: " + Json.MAPPER.writeValueAsString(entry) + "\n\n");
  }

  @Override
  public void acceptHeartbeat(long throughSequence) {
    sendText(Bodies.WATCH_HEARTBEAT_PREFIX + throughSequence + "\nid: " + throughSequence + "\n\n");
  }

  private void sendText(String text) {
    try {
      output.write(text.getBytes(UTF_8));
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
