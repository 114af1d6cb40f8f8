package dev.piton.server.endpoint;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.api.query.LogEntry;
import dev.piton.api.query.WatchListener;
import dev.piton.client.protocol.Bodies;
import dev.piton.server.http.Exchange;
import dev.piton.server.http.QueryParameters;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.function.LongSupplier;

/**
 * Writes a watch as server-sent events. A heartbeat has an id and no data: it dispatches no event,
 * and moves the position from which an EventSource reconnects.
 */
final class EventStreamWriter implements WatchListener {
  private final OutputStream output;

  EventStreamWriter(OutputStream output) {
    this.output = output;
  }

  /** Returns the id after which a watch starts, which by default is {@code currentId}. */
  static long resolveStart(Exchange exchange, LongSupplier currentId) {
    // An EventSource reconnects to its original URL, and says in this header what it has received.
    String lastEventId = exchange.findHeader("Last-Event-ID");
    QueryParameters query = exchange.getQuery();
    return lastEventId != null
        ? QueryParameters.parseNumber("Last-Event-ID", lastEventId)
        : query.findText("after") != null ? query.getNumber("after") : currentId.getAsLong();
  }

  @Override
  public void acceptChangeset(LogEntry entry) {
    sendEvent(requireNonNull(entry.sequence()), entry);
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
