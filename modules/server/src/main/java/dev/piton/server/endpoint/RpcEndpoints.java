package dev.piton.server.endpoint;

import dev.piton.api.Caller;
import dev.piton.api.DraftBundle;
import dev.piton.api.FeedSource;
import dev.piton.api.LandResult;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.TipBundle;
import dev.piton.api.Want;
import dev.piton.client.protocol.FeedProtocol;
import dev.piton.client.protocol.FetchProtocol;
import dev.piton.client.protocol.Headers;
import dev.piton.client.protocol.Rpc;
import dev.piton.client.protocol.ServiceRpcs;
import dev.piton.model.ChangesetId;
import dev.piton.server.admission.RequestClass;
import dev.piton.server.http.Exchange;
import dev.piton.server.http.Route;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The binary protocol, through which the SDK and the downstream tier call a node's {@link
 * Repository}.
 */
public final class RpcEndpoints {
  /** A read names ids and paths, which take many times their encoded size in memory. */
  private static final int MAX_READ_REQUEST_BYTES = 16 << 20;

  private static final int MAX_SMALL_FETCH_BYTES = 4 << 10;

  private final Repository repository;
  private final FeedSource feed;

  public RpcEndpoints(Repository repository, FeedSource feed) {
    this.repository = repository;
    this.feed = feed;
  }

  public List<Route> getRoutes() {
    List<Route> routes = new ArrayList<>();
    routes.add(createReadRoute(FetchProtocol.PATH, RequestClass.BULK, this::serveFetch));
    routes.add(createReadRoute(FeedProtocol.PATH, RequestClass.STREAM, this::serveFeed));
    Rpc.ALL.forEach(rpc -> routes.add(createRoute(rpc)));
    ServiceRpcs.ALL.forEach(rpc -> routes.add(createRoute(rpc)));
    return routes;
  }

  private Route createRoute(Rpc<?, ?> rpc) {
    Route.Endpoint endpoint =
        rpc.kind() == Rpc.Kind.WRITE
            ? exchange -> serveWrite(exchange, rpc)
            : exchange -> serveRead(exchange, rpc);
    return switch (rpc.kind()) {
      case MAIN, LOOKUP, QUERY -> createReadRoute(rpc.path(), RequestClass.READ, endpoint);
      case LONG_POLL -> createReadRoute(rpc.path(), RequestClass.STREAM, endpoint);
      case WRITE ->
          Route.ofPost(
              rpc.path(),
              rpc.equals(Rpc.PUT_OBJECTS) ? RequestClass.BULK : RequestClass.LAND,
              endpoint);
    };
  }

  private static Route createReadRoute(
      String path, RequestClass requestClass, Route.Endpoint endpoint) {
    return new Route("POST", path, requestClass, List.of(), MAX_READ_REQUEST_BYTES, endpoint);
  }

  private <Q, A> void serveRead(Exchange exchange, Rpc<Q, A> rpc) throws IOException {
    byte[] body = exchange.readBodyBytes();
    exchange.sendBytes(
        Headers.BINARY_TYPE,
        exchange.computeWithMemory(() -> {
          Q request = rpc.requestCodec().decodeRequest(body);
          exchange.getReadRecord().setArguments(List.of(request));
          A result = rpc.handler().handleRequest(repository, exchange.getCaller(), request);
          if (result instanceof TipBundle bundle) {
            exchange.getReadRecord().addChangeset(bundle.tip().changeset());
          }
          byte[] response = rpc.responseCodec().encode(result);
          exchange.holdMemory(response.length);
          return response;
        }));
  }

  private <Q, A> void serveWrite(Exchange exchange, Rpc<Q, A> rpc) throws IOException {
    Caller caller = exchange.getWriter();
    Q request = readWriteRequest(exchange, rpc);
    exchange.getReadRecord().setWrite(request);
    A response = rpc.handler().handleRequest(repository, caller, request);
    if (response instanceof LandResult.Landed landed) {
      exchange.setOutcome(WriteEndpoints.describeLand(landed));
      exchange.getReadRecord().addChangeset(landed.changeset());
    } else if (response instanceof ChangesetId draft) {
      exchange.getReadRecord().addChangeset(draft);
    } else if (response instanceof DraftBundle bundle) {
      exchange.getReadRecord().addChangeset(bundle.draft());
    } else if (response instanceof LandResult result) {
      exchange
          .getReadRecord()
          .setResult(result instanceof LandResult.Conflict ? "conflict" : "unknown");
    }
    exchange.sendBytes(Headers.BINARY_TYPE, rpc.responseCodec().encode(response));
  }

  /** The charge for the body later covers the encoding that is sent upstream. */
  private static <Q> Q readWriteRequest(Exchange exchange, Rpc<Q, ?> rpc) throws IOException {
    byte[] body = exchange.readBodyBytes();
    RequestContext context = RequestContext.getCurrent();
    context.addParsedBytes(body.length);
    return rpc.requestCodec().decodeRequest(body, context::addParsedBytes);
  }

  private void serveFetch(Exchange exchange) throws IOException {
    byte[] body = exchange.readBodyBytes();
    FetchProtocol.Request request =
        exchange.computeWithMemory(() -> FetchProtocol.Request.CODEC.decodeRequest(body));
    exchange.getReadRecord().setArguments(request.wants());
    if (request.wants().size() > 1
        || request.wants().stream().anyMatch(RpcEndpoints::isUnbounded)) {
      // Most fetches of a host are small. After a wide land they all wait for the upstream.
      if (exchange.isFromNode() && body.length <= MAX_SMALL_FETCH_BYTES) {
        exchange.deferResponseMemory();
      } else {
        exchange.reserveResponseMemory(Long.MAX_VALUE);
      }
    }
    // A fetch throws a rejection only before its first object, so it can be repeated.
    exchange.computeWithMemory(() -> {
      try {
        FetchProtocol.serveRequest(repository, request, exchange.openResponse(Headers.BINARY_TYPE));
        return true;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
  }

  private static boolean isUnbounded(Want want) {
    return want instanceof Want.Walk walk && walk.depth() != Want.Depth.PATH;
  }

  private void serveFeed(Exchange exchange) throws IOException {
    if (!exchange.isFromNode()) {
      exchange.getCaller().checkIsAdmin();
    }
    FeedProtocol.serveRequest(
        feed,
        event -> repository.getPolicy().redactions().filterEvent(event),
        exchange.readBodyBytes(),
        exchange.openEndlessResponse(Headers.BINARY_TYPE));
  }
}
