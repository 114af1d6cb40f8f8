package dev.piton.server.endpoint;

import static dev.piton.server.admission.RequestClass.BULK;
import static dev.piton.server.admission.RequestClass.QUERY;
import static dev.piton.server.admission.RequestClass.READ;

import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.RevisionPair;
import dev.piton.api.query.FileSelection;
import dev.piton.api.query.GrepQuery;
import dev.piton.api.query.LogOptions;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.PatchOptions;
import dev.piton.api.query.Queries;
import dev.piton.api.query.QueryResult;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.server.http.Exchange;
import dev.piton.server.http.QueryParameters;
import dev.piton.server.http.Route;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The history operations: each parses its parameters, and sends the result of {@link Queries}. */
public final class QueryEndpoints {
  private final Repository repository;
  private final Queries queries;

  public QueryEndpoints(Repository repository, Queries queries) {
    this.repository = repository;
    this.queries = queries;
  }

  public List<Route> getRoutes() {
    return Stream.concat(
            getHistoryRoutes().stream(),
            new DraftEndpoints(repository, queries).getRoutes().stream())
        .toList();
  }

  private List<Route> getHistoryRoutes() {
    return List.of(
        // Blame is part of the main job. It is stored, and a store bounds the derivation of a
        // missing one.
        Route.ofGet("/v1/blame", READ, this::serveBlame, "rev", "path"),
        Route.ofGet(
            "/v1/list",
            BULK,
            this::serveList,
            "rev",
            "path",
            "recursive",
            "glob",
            "exclude",
            "pathspec",
            "limit",
            "cursor"),
        Route.ofGet("/v1/show", BULK, this::serveShow, "rev", "limit", "cursor"),
        Route.ofGet(
            "/v1/log", BULK, this::serveLog, "rev", "path", "follow", "files", "limit", "cursor"),
        Route.ofGet(
            "/v1/diff",
            QUERY,
            this::serveDiff,
            "from",
            "to",
            "path",
            "format",
            "context",
            "renames",
            "limit",
            "cursor"),
        Route.ofGet(
            "/v1/grep",
            QUERY,
            this::serveGrep,
            "rev",
            "path",
            "exclude",
            "pathspec",
            "glob",
            "pattern",
            "first_match",
            "limit",
            "cursor"));
  }

  private void serveBlame(Exchange exchange) throws IOException {
    QueryParameters query = exchange.getQuery();
    sendResult(exchange, () -> queries.blameFile(query.getRevision("rev"), query.getPath()));
  }

  private void serveList(Exchange exchange) throws IOException {
    QueryParameters query = exchange.getQuery();
    PageRequest page = getPage(query, PageRequest.DEFAULT_LIMIT);
    FileSelection files = getFileSelection(query);
    if (!files.equals(FileSelection.ofPaths(files.paths()))) {
      sendResult(exchange, () -> queries.findFiles(query.getRevision("rev"), files, page));
      return;
    }
    RepositoryPath path = query.findText("path") == null ? RepositoryPath.ROOT : query.getPath();
    sendResult(
        exchange,
        () -> queries.listFiles(query.getRevision("rev"), path, query.getFlag("recursive"), page));
  }

  private void serveShow(Exchange exchange) throws IOException {
    QueryParameters query = exchange.getQuery();
    sendResult(
        exchange,
        () ->
            queries.showChangeset(
                query.getRevision("rev"), getPage(query, PageRequest.DEFAULT_LIMIT)));
  }

  private void serveLog(Exchange exchange) throws IOException {
    QueryParameters query = exchange.getQuery();
    PageRequest page = getPage(query, PageRequest.DEFAULT_LOG_LIMIT);
    LogOptions options = new LogOptions(query.getFlag("follow"), query.getFlag("files"));
    sendResult(
        exchange, () -> queries.readLog(query.getRevision("rev"), query.getPaths(), options, page));
  }

  private void serveGrep(Exchange exchange) throws IOException {
    QueryParameters query = exchange.getQuery();
    PageRequest page = getPage(query, PageRequest.DEFAULT_LIMIT);
    GrepQuery search =
        new GrepQuery(
            getFileSelection(query), query.getText("pattern"), query.getFlag("first_match"));
    sendResult(exchange, () -> queries.grepFiles(query.getRevision("rev"), search, page));
  }

  private static FileSelection getFileSelection(QueryParameters query) {
    return new FileSelection(
        query.getPaths(),
        query.getExcludedPaths(),
        query.getTexts("pathspec"),
        query.getTexts("glob"));
  }

  private void serveDiff(Exchange exchange) throws IOException {
    QueryParameters query = exchange.getQuery();
    PageRequest page = getPage(query, PageRequest.DEFAULT_LIMIT);
    Revision from =
        page.cursor() == null ? Revision.parse(query.getText("from")) : query.getRevision("from");
    Revision to = query.getRevision("to");
    String format = Objects.requireNonNullElse(query.findText("format"), "json");
    switch (format) {
      case "json" ->
          sendResult(
              exchange,
              () -> queries.diffFiles(from, to, query.getPaths(), query.getFlag("renames"), page));
      case "patch" -> sendPatch(exchange, from, to);
      default ->
          throw PitonException.invalidRequest(
              "format=" + PitonException.quoteValue(format) + " is not json or patch");
    }
  }

  private void sendPatch(Exchange exchange, Revision from, Revision to) throws IOException {
    exchange.checkCanStream();
    List<RepositoryPath> paths = exchange.getQuery().getPaths();
    QueryParameters query = exchange.getQuery();
    long contextCount =
        query.findText("context") == null
            ? PatchOptions.DEFAULT_CONTEXT_LINE_COUNT
            : query.getNumber("context");
    PatchOptions options =
        new PatchOptions(query.getFlag("renames"), (int) Math.min(contextCount, Integer.MAX_VALUE));
    RevisionPair pair = new RevisionPair(from, to).pinSharedTip(repository);
    ChangesetId toId = pair.to().resolveId(repository);
    exchange.setRevisionHeaders(toId, repository.readChangeset(toId).sequence());
    Revision pinnedTo = new Revision.Id(toId);
    queries.writePatch(pair.from(), pinnedTo, paths, options, exchange.openResponse("text/plain"));
  }

  static PageRequest getPage(QueryParameters query, int defaultLimit) {
    long limit = query.findText("limit") == null ? defaultLimit : query.getNumber("limit");
    // A page may always be shorter than its limit.
    return new PageRequest((int) Math.min(limit, PageRequest.MAX_LIMIT), query.findText("cursor"));
  }

  static void sendResult(Exchange exchange, Supplier<QueryResult> query) throws IOException {
    QueryResult result = exchange.computeWithMemory(query);
    exchange.setRevisionHeaders(result.changeset(), result.sequence());
    ContentResponse.setCacheControl(exchange, false);
    exchange.sendJson(result);
  }
}
