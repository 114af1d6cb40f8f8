package dev.piton.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.api.Revision;
import dev.piton.api.query.LogEntry;
import dev.piton.api.query.WatchListener;
import dev.piton.client.protocol.Bodies;
import dev.piton.client.protocol.Json;
import dev.piton.client.routing.ResumableStream;
import dev.piton.client.transport.Call;
import dev.piton.model.RepositoryPath;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.util.List;

/** Reads the server-sent events of a watch, and resumes after the last whole one. */
final class WatchReader implements ResumableStream.Reader {
  private static final String DATA_PREFIX = "data:";
  private static final String ID_PREFIX = "id:";

  private final List<RepositoryPath> paths;
  private final WatchListener listener;
  private String position;
  private long messageCount;

  WatchReader(Revision after, List<RepositoryPath> paths, WatchListener listener) {
    this.position = after.toString();
    this.paths = paths;
    this.listener = listener;
  }

  @Override
  public Call createCall() {
    return Call.ofGet(
        new RequestTarget("/v1/watch").addParameter("after", position).addPaths(paths).toString(),
        Call.Kind.WATCH);
  }

  /** A failed stream throws instead of ending, so a partial line is never parsed. */
  @Override
  public void readResponse(InputStream input) throws IOException {
    // A node sends the first heartbeat before it follows main, so that shows no progress.
    boolean isOpened = false;
    String eventId = position;
    BufferedReader lines = new BufferedReader(new InputStreamReader(input, UTF_8));
    for (String line = lines.readLine(); line != null; line = lines.readLine()) {
      if (line.startsWith(DATA_PREFIX)) {
        LogEntry entry =
            Json.MAPPER.readValue(line.substring(DATA_PREFIX.length()), LogEntry.class);
        listener.acceptChangeset(entry);
        position = eventId;
        messageCount++;
      } else if (line.startsWith(ID_PREFIX)) {
        eventId = line.substring(ID_PREFIX.length()).strip();
      } else if (line.isEmpty()) {
        position = eventId;
      } else if (line.startsWith(Bodies.WATCH_HEARTBEAT_PREFIX)) {
        listener.acceptHeartbeat(
            Long.parseLong(line.substring(Bodies.WATCH_HEARTBEAT_PREFIX.length())));
        messageCount += isOpened ? 1 : 0;
        isOpened = true;
      }
    }
    throw new EOFException("the watch ended");
  }

  @Override
  public long getProgress() {
    return messageCount;
  }
}
