package dev.piton.server.endpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.query.LogEntry;
import dev.piton.api.query.WatchListener;
import dev.piton.client.wire.Bodies;
import dev.piton.server.http.Exchange;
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

  /** Streams the entry, since its JSON can be six times as large as its message. */
  @Override
  public void acceptChangeset(LogEntry entry) {
    try {
      output.write(("id: " + entry.sequence() + "\ndata: ").getBytes(UTF_8));
      Exchange.writeJson(output, entry);
      endMessage("");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void acceptHeartbeat(long throughSequence) {
    try {
      endMessage(Bodies.WATCH_HEARTBEAT_PREFIX + throughSequence + "\nid: " + throughSequence);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void endMessage(String text) throws IOException {
    output.write((text + "\n\n").getBytes(UTF_8));
    output.flush();
  }
}
