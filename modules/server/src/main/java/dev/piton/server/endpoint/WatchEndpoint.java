package dev.piton.server.endpoint;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.HistoryId;
import dev.piton.api.Repository;
import dev.piton.api.RestoreService;
import dev.piton.api.Revision;
import dev.piton.api.query.LogEntry;
import dev.piton.api.query.Queries;
import dev.piton.api.query.WatchListener;
import dev.piton.client.protocol.Headers;
import dev.piton.model.RepositoryPath;
import dev.piton.server.admission.RequestClass;
import dev.piton.server.http.Exchange;
import dev.piton.server.http.Route;
import dev.piton.server.http.ServedHistory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The watch of main, for one history. Thread-safe. */
public final class WatchEndpoint {
  private final Repository repository;
  private final Queries queries;
  private final ServedHistory history;

  private record KnownPositions(HistoryId id, WatchPositions positions) {}

  /** A store's history gets another id when main resumes from a minority. */
  private volatile @Nullable KnownPositions restoredPositions;

  public WatchEndpoint(Repository repository, Queries queries, ServedHistory history) {
    this.repository = repository;
    this.queries = queries;
    this.history = history;
  }

  public List<Route> getRoutes() {
    return List.of(
        Route.ofGet("/v1/watch", RequestClass.STREAM, this::serveWatch, "after", "path"));
  }

  private WatchPositions readPositions() {
    if (history.getHistoryId().isNone()) {
      var _ = repository.readMain(); // A new cache learns its history from the response.
    }
    HistoryId id = history.getHistoryId();
    if (id.restoreTimeMillis() == 0) {
      return WatchPositions.of(id, Long.MAX_VALUE);
    }
    KnownPositions known = restoredPositions;
    if (known == null || !known.id().equals(id)) {
      known =
          new KnownPositions(
              id, WatchPositions.of(id, new RestoreService(repository).readLastSharedSequence()));
      restoredPositions = known;
    }
    return known.positions();
  }

  private void serveWatch(Exchange exchange) {
    List<RepositoryPath> paths = exchange.getQuery().getPaths();
    Revision requested =
        Revision.parse(requireNonNullElse(EventStreamWriter.findStart(exchange), "main"));
    WatchPositions positions = readPositions();
    Revision after = positions.resolveStart(requested, exchange.findHeader(Headers.EPOCH) != null);
    exchange.setHeader("Cache-Control", "no-store");
    EventStreamWriter writer =
        new EventStreamWriter(exchange.openEndlessResponse("text/event-stream"));
    if (exchange.isHead()) {
      return;
    }
    queries.watchChangesets(
        after,
        paths,
        new WatchListener() {
          @Override
          public void acceptChangeset(LogEntry entry) {
            writer.sendEvent(positions.getEventId(requireNonNull(entry.sequence())), entry);
          }

          @Override
          public void acceptHeartbeat(long throughSequence) {
            writer.sendHeartbeat(throughSequence, positions.getEventId(throughSequence));
          }
        });
  }
}
