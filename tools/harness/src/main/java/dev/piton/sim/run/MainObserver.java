package dev.piton.sim.run;

import dev.piton.model.PitonException;
import dev.piton.sim.SimJson;
import dev.piton.sim.history.HistoryRecord.Observation;
import dev.piton.sim.history.HistoryRecord.Observation.Source;
import dev.piton.sim.history.HistoryWriter;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * Polls nodes through the parts of the HTTP API that disclose a changeset and that no job of a
 * trace uses. Each result constrains every later read of main. Failed requests are not recorded.
 */
public final class MainObserver implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

  private static final Duration MAIN_INTERVAL = Duration.ofMillis(100);

  /** Each rebase writes a draft. */
  private static final Duration REBASE_INTERVAL = Duration.ofMillis(500);

  /** A read of main fails after 10 s, and only then has {@code last_known}. */
  private static final int TIMEOUT_MILLIS = 15_000;

  private interface Request {
    void sendRequest(long startMicros) throws IOException;
  }

  /** A response with an id but no sequence. For a rebase, the id is that of the new draft. */
  private record UnresolvedObservation(
      String node, Source source, long startMicros, long endMicros, String id) {}

  private final HistoryWriter history;
  private final NodeMonitor store;
  private final Queue<UnresolvedObservation> unresolved = new ConcurrentLinkedQueue<>();
  private final ExecutorService executor =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().name("observer").factory());

  /** {@code store} must be available now, and again at {@link #finishObservations}. */
  public MainObserver(Map<String, NodeMonitor> nodes, NodeMonitor store, HistoryWriter history)
      throws IOException, InterruptedException {
    this.history = history;
    this.store = store;
    JsonNode tip = requestFromStore("/v1/main", null);
    String draft =
        requestFromStore(
                "/v1/drafts",
                Map.of(
                    "base",
                    tip.required("changeset").asString(),
                    "author",
                    MergeAttempt.AUTHOR,
                    "message",
                    "Never lands",
                    "files",
                    List.of(Map.of("path", "simulator-observer-draft", "content", ""))))
            .required("changeset")
            .asString();
    nodes.forEach(
        (name, node) -> startPolling(name, node, draft, tip.required("sequence").longValue()));
  }

  private void startPolling(String name, NodeMonitor node, String draft, long initialSequence) {
    // Only the first disclosure of a sequence constrains other reads.
    AtomicLong statusSequence = new AtomicLong(initialSequence);
    repeatRequest(
        POLL_INTERVAL,
        startMicros -> {
          long sequence = requestJson(node, "/v1/status", null).path("sequence").asLong(0);
          if (sequence > statusSequence.get()) {
            statusSequence.set(sequence);
            writeObservation(name, Source.STATUS, startMicros, sequence);
          }
        });
    AtomicLong nextSequence = new AtomicLong(initialSequence + 1);
    repeatRequest(
        POLL_INTERVAL,
        startMicros -> {
          for (long micros = startMicros;
              requestJson(node, "/v1/show?rev=" + nextSequence, null).has("changeset");
              micros = RunClock.readMicros()) {
            writeObservation(name, Source.SEQUENCE, micros, nextSequence.getAndIncrement());
          }
        });
    repeatRequest(
        MAIN_INTERVAL,
        startMicros -> {
          JsonNode response = requestJson(node, "/v1/main", null);
          if (response.has("sequence")) {
            writeObservation(
                name, Source.MAIN, startMicros, response.required("sequence").longValue());
          }
          addUnresolved(name, Source.LAST_KNOWN, startMicros, response.at("/error/last_known"));
        });
    repeatRequest(
        REBASE_INTERVAL,
        startMicros ->
            addUnresolved(
                name,
                Source.REBASE,
                startMicros,
                requestJson(node, "/v1/rebase", Map.of("draft", draft)).path("changeset")));
  }

  private void writeObservation(String node, Source source, long startMicros, long sequence) {
    history.writeRecord(
        new Observation(node, source, startMicros, RunClock.readMicros(), sequence));
  }

  private void addUnresolved(String node, Source source, long startMicros, JsonNode id) {
    if (id.isString()) {
      unresolved.add(
          new UnresolvedObservation(
              node, source, startMicros, RunClock.readMicros(), id.asString()));
    }
  }

  private void repeatRequest(Duration interval, Request request) {
    executor.execute(() -> {
      while (!Thread.currentThread().isInterrupted()) {
        try {
          request.sendRequest(RunClock.readMicros());
        } catch (IOException | JacksonException _) {
          // A fault has stopped the node.
        }
        LockSupport.parkNanos(interval.toNanos());
      }
    });
  }

  /** Stops polling, and records the observations whose sequences only a store can resolve. */
  public void finishObservations() throws IOException, InterruptedException {
    close();
    for (UnresolvedObservation observation : unresolved) {
      JsonNode changeset = requestFromStore("/v1/show?rev=" + observation.id(), null);
      if (observation.source() == Source.REBASE) {
        changeset =
            requestFromStore("/v1/show?rev=" + changeset.required("parent").asString(), null);
      }
      history.writeRecord(
          new Observation(
              observation.node(),
              observation.source(),
              observation.startMicros(),
              observation.endMicros(),
              changeset.required("sequence").longValue()));
    }
  }

  /** Retries while the store restarts after the last fault. Throws on any other error response. */
  private JsonNode requestFromStore(String path, @Nullable Object body)
      throws IOException, InterruptedException {
    JsonNode response =
        Tasks.retryTransient(() -> {
          try {
            JsonNode json = requestJson(store, path, body);
            if (json.at("/error/code").asString("").matches("unavailable|overloaded")) {
              throw PitonException.unavailable("path=" + path + " returned " + json);
            }
            return json;
          } catch (IOException e) {
            throw PitonException.unavailable("path=" + path + " failed: " + e);
          }
        });
    if (response.has("error")) {
      throw new IOException("path=" + path + " returned " + response);
    }
    return response;
  }

  /** Sends a GET, or a POST of {@code body}. Returns the response's body for any status. */
  private static JsonNode requestJson(NodeMonitor node, String path, @Nullable Object body)
      throws IOException {
    HttpURLConnection connection = node.openConnection(path, TIMEOUT_MILLIS);
    if (body != null) {
      connection.setDoOutput(true);
      connection.setRequestProperty("Content-Type", "application/json");
      connection.getOutputStream().write(SimJson.MAPPER.writeValueAsBytes(body));
    }
    try (InputStream response =
        connection.getResponseCode() < 400
            ? connection.getInputStream()
            : connection.getErrorStream()) {
      return SimJson.MAPPER.readTree(response == null ? new byte[0] : response.readAllBytes());
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }
}
