package dev.piton.server.endpoint;

import static dev.piton.server.admission.RequestClass.BULK;
import static dev.piton.server.admission.RequestClass.LAND;
import static dev.piton.server.admission.RequestClass.READ;

import dev.piton.api.Caller;
import dev.piton.api.RequestContext;
import dev.piton.client.PitonClient;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.remote.GitRemote;
import dev.piton.remote.RemoteResponse;
import dev.piton.remote.RemoteUrl;
import dev.piton.server.http.Exchange;
import dev.piton.server.http.GitRequests;
import dev.piton.server.http.Route;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** Git's smart HTTP protocol, at the URLs of {@link RemoteUrl}. */
public final class GitEndpoints {
  private static final String PROTOCOL_HEADER = "Git-Protocol";

  /** Marks the request of a {@link PackRelay}, which is in protocol v2. */
  private static final String RELAY_PARAMETER = "relayed";

  /**
   * Git prints the refusal of a pack only if the node has read all of it, past the pack's limit.
   */
  private static final long MAX_PUSH_BODY_BYTES = 4L << 30;

  private final GitRemote remote;
  private final @Nullable PitonClient upstream;

  /** {@code upstream} is null on a store. */
  public GitEndpoints(GitRemote remote, @Nullable PitonClient upstream) {
    this.upstream = upstream;
    this.remote = remote;
  }

  public List<Route> getRoutes() {
    return List.of(
        Route.ofGet(GitRequests.INFO_REFS_PATH, READ, this::serveAdvertisement, "service"),
        new Route(
            "POST",
            GitRequests.UPLOAD_PACK_PATH,
            BULK,
            List.of(RELAY_PARAMETER),
            Limits.MAX_REQUEST_BYTES,
            this::serveUploadPack),
        new Route(
            "POST",
            GitRequests.RECEIVE_PACK_PATH,
            LAND,
            List.of(),
            MAX_PUSH_BODY_BYTES,
            this::serveReceivePack));
  }

  private void serveAdvertisement(Exchange exchange) throws IOException {
    exchange.setHeader("Cache-Control", "no-store");
    String service = exchange.getQuery().findText("service");
    if (GitRemote.RECEIVE_PACK.equals(service)) {
      remote.writePushAdvertisement(
          parseUrl(exchange),
          exchange.getCaller(),
          exchange.openResponse("application/x-git-receive-pack-advertisement"));
      return;
    }
    remote.writeAdvertisement(
        parseUrl(exchange),
        service,
        exchange.findHeader(PROTOCOL_HEADER),
        exchange.openResponse("application/x-git-upload-pack-advertisement"));
  }

  private void serveUploadPack(Exchange exchange) throws IOException {
    RemoteUrl url = parseUrl(exchange);
    exchange.setHeader("Cache-Control", "no-store");
    // Otherwise nginx holds the keep-alives back.
    exchange.setHeader("X-Accel-Buffering", "no");
    RemoteResponse response =
        new RemoteResponse(
            exchange.openResponse("application/x-git-upload-pack-result"),
            exchange.isSecure(),
            exchange::reserveResponseMemory);
    // Only the node that listed a view knows its id.
    if (upstream != null && url instanceof RemoteUrl.Whole) {
      String target = exchange.getEncodedPath() + "?" + RELAY_PARAMETER + "=true";
      response.setUpstream(
          request -> upstream.openBinaryStream(exchange.getCaller(), target, request));
    }
    String protocol = exchange.findHeader(PROTOCOL_HEADER);
    if (exchange.getQuery().getFlag(RELAY_PARAMETER)) {
      protocol = "version=2";
      response.markRelayed();
    }
    try (InputStream body = openBody(exchange)) {
      response.setWantListener(exchange.getReadRecord()::setArguments);
      remote.serveUploadPack(url, protocol, body, response);
    } catch (ZipException | EOFException e) {
      sendError(response, PitonException.invalidRequest("the body is not valid gzip"));
    } catch (PitonException e) {
      sendError(response, e);
    }
  }

  private void serveReceivePack(Exchange exchange) throws IOException {
    Caller caller = exchange.getCaller();
    caller.checkCanWrite();
    exchange.setHeader("Cache-Control", "no-store");
    try (InputStream body = openBody(exchange)) {
      List<String> effects =
          remote.serveReceivePack(
              parseUrl(exchange),
              caller,
              body,
              exchange.openResponse("application/x-git-receive-pack-result"));
      exchange.getReadRecord().setArguments(effects);
      if (!effects.isEmpty()) {
        exchange.setOutcome("push: " + PitonException.quoteValue(effects.getLast()));
      }
    } catch (ZipException _) {
      throw PitonException.invalidRequest("the body is not valid gzip");
    }
  }

  private static void sendError(RemoteResponse response, PitonException error) throws IOException {
    RequestContext.getCurrent().reportFailure(error);
    response.sendError(error);
  }

  private static RemoteUrl parseUrl(Exchange exchange) {
    return RemoteUrl.parse(GitRequests.removeOperation(exchange.getEncodedPath()));
  }

  /** The parser charges for what it keeps of the body. */
  private static InputStream openBody(Exchange exchange) throws IOException {
    String encoding = exchange.findHeader("Content-Encoding");
    if (encoding == null || encoding.equalsIgnoreCase("identity")) {
      return exchange.openDuplexBody();
    }
    if (!encoding.equalsIgnoreCase("gzip") && !encoding.equalsIgnoreCase("x-gzip")) {
      throw PitonException.invalidRequest(
          "Content-Encoding=" + PitonException.quoteValue(encoding) + " is not gzip");
    }
    return new GZIPInputStream(exchange.openDuplexBody(), 4096) {
      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        Limits.checkLimit(
            "inflated body size_bytes", inf.getBytesWritten(), Limits.MAX_REQUEST_BYTES);
        return super.read(bytes, offset, length);
      }
    };
  }
}
