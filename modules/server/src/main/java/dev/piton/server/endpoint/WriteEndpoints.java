package dev.piton.server.endpoint;

import static dev.piton.server.admission.RequestClass.BULK;
import static dev.piton.server.admission.RequestClass.LAND;
import static dev.piton.server.admission.RequestClass.QUERY;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.DraftUpdate;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.query.ConflictException;
import dev.piton.api.query.Resolution;
import dev.piton.api.query.Rewrites;
import dev.piton.client.protocol.Bodies;
import dev.piton.client.protocol.Headers;
import dev.piton.merge.DraftRewriter;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.ChangesetId;
import dev.piton.model.Limits;
import dev.piton.server.change.ChangeParser;
import dev.piton.server.change.JsonReader;
import dev.piton.server.http.Exchange;
import dev.piton.server.http.LandException;
import dev.piton.server.http.Route;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Uploads, lands and drafts. A read-only caller is rejected before its body is read. */
public final class WriteEndpoints {
  private final Repository repository;
  private final Rewrites rewrites;

  public WriteEndpoints(Repository repository) {
    this.repository = repository;
    rewrites = new DraftRewriter(repository);
  }

  public List<Route> getRoutes() {
    return List.of(
        new Route(
            "PUT", "/v1/blobs/{id}", BULK, List.of(), Limits.MAX_BLOB_BYTES, this::serveUpload),
        Route.ofPost("/v1/land", LAND, this::serveLand),
        Route.ofPost("/v1/drafts", LAND, this::serveDraft),
        Route.ofPost("/v1/drafts/abandon", LAND, this::serveAbandon),
        Route.ofPost("/v1/rebase", QUERY, this::serveRebase),
        Route.ofPost("/v1/revert", QUERY, this::serveRevert),
        Route.ofPost("/v1/cherry-pick", QUERY, this::serveCherryPick));
  }

  private void serveUpload(Exchange exchange) throws IOException {
    BlobRef blob =
        repository.putBlob(
            exchange.getWriter(), new BlobId(exchange.getId()), exchange.openStreamedBody());
    exchange.sendJson(Bodies.Uploaded.of(blob));
  }

  private void serveLand(Exchange exchange) throws IOException {
    Caller caller = exchange.getWriter();
    caller.checkCanLand();
    LandRequest request = ChangeParser.parseLand(exchange.openParsedBody(), repository, caller);
    exchange.getReadRecord().setWrite(request);
    switch (repository.land(caller, request)) {
      case LandResult.Landed landed -> {
        exchange.setOutcome(describeLand(landed));
        exchange.setRevisionHeaders(landed.changeset(), landed.findSequence());
        if (landed.isReplayed()) {
          exchange.setHeader(Headers.REPLAYED, "true");
        }
        exchange.sendJson(new Bodies.Landed(landed.changeset(), landed.findSequence()));
      }
      case LandResult.Conflict conflict -> throw new LandException(conflict);
      case LandResult.Unknown unknown -> throw new LandException(unknown);
    }
  }

  private void serveDraft(Exchange exchange) throws IOException {
    Caller caller = exchange.getWriter();
    Change change = ChangeParser.parseDraft(exchange.openParsedBody(), repository, caller);
    exchange.getReadRecord().setWrite(change);
    sendDraft(exchange, repository.createDraft(caller, change));
  }

  private void serveAbandon(Exchange exchange) throws IOException {
    Caller caller = exchange.getWriter();
    ChangesetId draft =
        getId(JsonReader.readTextFields(exchange.openParsedBody(), "draft"), "draft");
    repository.getDrafts().updateDrafts(caller, new DraftUpdate.Abandon(draft));
    exchange.setOutcome("abandoned draft=" + draft);
    exchange.sendJson(new Bodies.Created(draft));
  }

  private void serveRebase(Exchange exchange) throws IOException {
    Caller caller = exchange.getWriter();
    ChangeParser.Rebase request =
        ChangeParser.parseRebase(exchange.openParsedBody(), repository, caller);
    sendRewrite(
        exchange,
        request.onto(),
        () ->
            rewrites.rebaseDraft(
                caller, request.draft(), request.onto(), request.resolutions(), request.rights()));
  }

  private void serveRevert(Exchange exchange) throws IOException {
    Caller caller = exchange.getWriter();
    Map<String, String> fields =
        JsonReader.readTextFields(exchange.openParsedBody(), "changeset", "onto", "author");
    sendRewrite(
        exchange,
        getOnto(fields),
        () ->
            rewrites.revertChangeset(
                caller, getId(fields, "changeset"), getOnto(fields), fields.get("author")));
  }

  private void serveCherryPick(Exchange exchange) throws IOException {
    Caller caller = exchange.getWriter();
    ChangeParser.Rebase request =
        ChangeParser.parseCherryPick(exchange.openParsedBody(), repository, caller);
    List<FileEdit> edits = request.resolutions().stream().map(Resolution::edit).toList();
    sendRewrite(
        exchange,
        request.onto(),
        () -> rewrites.cherryPickChangeset(caller, request.draft(), request.onto(), edits));
  }

  /**
   * A conflict's {@code onto} keeps the request's branch. The SDK adds that itself, and in release
   * 0.7.0 parses only an id. Each of its rewrites has a timeout and a key, but no user agent.
   */
  private void sendRewrite(Exchange exchange, Revision onto, Supplier<ChangesetId> rewrite)
      throws IOException {
    boolean isSdk =
        exchange.findHeader("User-Agent") == null
            && exchange.findHeader(Headers.TIMEOUT) != null
            && exchange.findHeader(Headers.DRAFT_KEY) != null;
    sendDraft(exchange, isSdk ? rewrite.get() : ConflictException.runRewrite(onto, rewrite));
  }

  static String describeLand(LandResult.Landed landed) {
    return (landed.isReplayed() ? "replayed" : "landed")
        + " changeset="
        + landed.changeset()
        + (landed.findSequence() == null ? " on a branch" : " sequence=" + landed.sequence());
  }

  private static ChangesetId getId(Map<String, String> fields, String field) {
    return new ChangesetId(
        ChangeParser.parseId(field, JsonReader.requireField(field, fields.get(field))));
  }

  private static Revision getOnto(Map<String, String> fields) {
    return Revision.parse(fields.getOrDefault("onto", "main"));
  }

  private static void sendDraft(Exchange exchange, ChangesetId draft) throws IOException {
    exchange.setOutcome("created draft=" + draft);
    exchange.getReadRecord().addChangeset(draft);
    exchange.sendJson(new Bodies.Created(draft));
  }
}
