package dev.piton.server.endpoint;

import static dev.piton.server.admission.RequestClass.BULK;
import static dev.piton.server.admission.RequestClass.STREAM;

import dev.piton.api.DraftEntry;
import dev.piton.api.DraftPage;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftService;
import dev.piton.api.DraftState;
import dev.piton.api.Repository;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.Queries;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.server.change.ChangeParser;
import dev.piton.server.http.Exchange;
import dev.piton.server.http.QueryParameters;
import dev.piton.server.http.Route;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The reads of the draft index. */
final class DraftEndpoints {
  private final Repository repository;
  private final Queries queries;

  DraftEndpoints(Repository repository, Queries queries) {
    this.repository = repository;
    this.queries = queries;
  }

  List<Route> getRoutes() {
    return List.of(
        Route.ofGet(
            "/v1/drafts",
            BULK,
            this::serveList,
            "state",
            "subject",
            "change",
            "path",
            "limit",
            "cursor"),
        Route.ofGet("/v1/drafts/paths", BULK, this::servePaths, "draft", "limit", "cursor"),
        Route.ofGet("/v1/drafts/watch", STREAM, this::serveWatch, "after", "path"));
  }

  private void serveList(Exchange exchange) throws IOException {
    QueryParameters parameters = exchange.getQuery();
    String state = parameters.findText("state");
    DraftQuery query =
        new DraftQuery(
            state == null ? DraftState.OPEN : DraftState.parse(state),
            parameters.findText("subject"),
            findId(parameters, "change"),
            parameters.getPaths(),
            QueryEndpoints.getPage(parameters, DraftQuery.DEFAULT_LIMIT).limit(),
            findId(parameters, "cursor"));
    DraftPage page =
        exchange.computeWithMemory(() -> {
          DraftPage response = repository.getDrafts().listDrafts(query);
          exchange.holdMemory(
              response.drafts().stream().mapToLong(DraftEntry::estimateHeapBytes).sum());
          return response;
        });
    exchange.setHeader("Cache-Control", "no-store");
    exchange.sendJson(page);
  }

  private void servePaths(Exchange exchange) throws IOException {
    QueryParameters parameters = exchange.getQuery();
    ChangesetId draft = new ChangesetId(ChangeParser.parseId("draft", parameters.getText("draft")));
    PageRequest page = QueryEndpoints.getPage(parameters, PageRequest.DEFAULT_LIMIT);
    QueryEndpoints.sendResult(exchange, () -> queries.listDraftPaths(draft, page));
  }

  private void serveWatch(Exchange exchange) {
    DraftService drafts = repository.getDrafts();
    List<RepositoryPath> paths = exchange.getQuery().getPaths();
    String start = EventStreamWriter.findStart(exchange);
    long afterId =
        start == null ? drafts.readLastEventId() : QueryParameters.parseNumber("after", start);
    exchange.setHeader("Cache-Control", "no-store");
    EventStreamWriter writer =
        new EventStreamWriter(exchange.openEndlessResponse("text/event-stream"));
    if (!exchange.isHead()) {
      drafts.watchDrafts(
          afterId,
          paths,
          events -> {
            events.events().forEach(event -> writer.sendEvent(event.id(), event.draft()));
            if (events.events().isEmpty()) {
              writer.sendHeartbeat(events.throughId(), events.throughId());
            }
          });
    }
  }

  private static @Nullable ChangesetId findId(QueryParameters parameters, String name) {
    String text = parameters.findText(name);
    return text == null ? null : new ChangesetId(ChangeParser.parseId(name, text));
  }
}
