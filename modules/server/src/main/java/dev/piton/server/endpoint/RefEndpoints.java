package dev.piton.server.endpoint;

import dev.piton.api.Caller;
import dev.piton.api.Ref;
import dev.piton.api.RefName;
import dev.piton.api.RefService;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.query.PageRequest;
import dev.piton.client.protocol.Bodies;
import dev.piton.model.ChangesetId;
import dev.piton.server.admission.RequestClass;
import dev.piton.server.change.JsonReader;
import dev.piton.server.http.Exchange;
import dev.piton.server.http.Route;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Lists and creates tags and release branches. */
public final class RefEndpoints {
  private final Repository repository;

  public RefEndpoints(Repository repository) {
    this.repository = repository;
  }

  public List<Route> getRoutes() {
    return List.of(
        Route.ofGet("/v1/refs", RequestClass.BULK, this::serveList, "kind", "limit", "cursor"),
        Route.ofPost("/v1/refs", RequestClass.LAND, this::serveCreation));
  }

  private void serveList(Exchange exchange) throws IOException {
    String kind = exchange.getQuery().findText("kind");
    Bodies.RefPage page =
        Bodies.RefPage.read(
            repository,
            kind == null ? null : RefName.Kind.parse(kind),
            QueryEndpoints.getPage(exchange.getQuery(), PageRequest.DEFAULT_LIMIT));
    exchange.setHeader("Cache-Control", "no-store");
    exchange.sendJson(page);
  }

  private void serveCreation(Exchange exchange) throws IOException {
    Caller caller = exchange.getWriter();
    caller.checkCanCreateRef();
    Map<String, String> fields =
        JsonReader.readTextFields(exchange.openParsedBody(), "kind", "name", "rev");
    RefName name =
        new RefName(
            RefName.Kind.parse(JsonReader.requireField("kind", fields.get("kind"))),
            JsonReader.requireField("name", fields.get("name")));
    ChangesetId changeset =
        Revision.parse(fields.getOrDefault("rev", "main")).resolveId(repository);
    Ref ref = RefService.CREATE.call(repository, caller, new RefService.Creation(name, changeset));
    exchange.setOutcome("created " + name.describe() + " changeset=" + changeset);
    exchange.sendJson(Bodies.ListedRef.of(ref));
  }
}
