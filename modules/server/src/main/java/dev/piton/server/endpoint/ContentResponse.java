package dev.piton.server.endpoint;

import dev.piton.api.Blobs;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.client.protocol.Headers;
import dev.piton.model.BlobRef;
import dev.piton.model.Digest;
import dev.piton.model.PitonException;
import dev.piton.server.http.Exchange;
import java.io.IOException;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/** The headers of immutable bytes that are named by their id: validators, caching and ranges. */
final class ContentResponse {
  private static final String IMMUTABLE = "private, immutable, max-age=31536000";

  private ContentResponse() {}

  /** Lets a client cache the response indefinitely only if its URL names no moving revision. */
  static void setCacheControl(Exchange exchange, boolean isImmutable) {
    exchange.setHeader("Cache-Control", isImmutable ? IMMUTABLE : "private, no-cache");
  }

  /** Sets the status and the headers, and returns the range to send, which may be empty. */
  static ByteRange beginResponse(Exchange exchange, Digest id, long sizeBytes) throws IOException {
    String tag = "\"" + id + "\"";
    exchange.setHeader("ETag", tag);
    exchange.setHeader("Accept-Ranges", "bytes");
    if (matchesTag(exchange.findHeader("If-None-Match"), tag)) {
      exchange.setStatus(HttpStatus.NOT_MODIFIED_304);
      exchange.setHeader("Content-Length", Long.toString(sizeBytes));
      return ByteRange.EMPTY;
    }
    ByteRange range = findRange(exchange, tag, sizeBytes);
    if (range == null) {
      range = new ByteRange(0, sizeBytes);
    } else if (range.lengthBytes() == 0) {
      exchange.setHeader("Content-Range", "bytes */" + sizeBytes);
      exchange.setHeader("Cache-Control", "no-store");
      exchange.sendError(
          HttpStatus.RANGE_NOT_SATISFIABLE_416,
          PitonException.invalidRequest(
              "Range=" + exchange.findHeader("Range") + " is outside size_bytes=" + sizeBytes));
      return ByteRange.EMPTY;
    } else {
      exchange.setStatus(HttpStatus.PARTIAL_CONTENT_206);
      long last = range.offset() + range.lengthBytes() - 1;
      exchange.setHeader("Content-Range", "bytes " + range.offset() + "-" + last + "/" + sizeBytes);
    }
    // Never derived from the name: a browser must not render a repository's file under this origin.
    exchange.setHeader("Content-Type", Headers.BINARY_TYPE);
    exchange.setHeader("Content-Length", Long.toString(range.lengthBytes()));
    if (exchange.isHead()) {
      return ByteRange.EMPTY;
    }
    RequestContext.getCurrent().expectResponseBytes(range.lengthBytes());
    return range;
  }

  /** Returns whether the response is certain to have every byte, whatever they are. */
  static boolean needsAllContent(Exchange exchange) {
    return !exchange.isHead()
        && exchange.findHeader("Range") == null
        && exchange.findHeader("If-None-Match") == null;
  }

  static void sendRange(Exchange exchange, Repository repository, BlobRef blob, ByteRange range)
      throws IOException {
    if (range.lengthBytes() > 0) {
      Blobs.copyRange(
          repository,
          blob,
          range.offset(),
          range.lengthBytes(),
          exchange.openResponse(Headers.BINARY_TYPE));
    }
  }

  private static @Nullable ByteRange findRange(Exchange exchange, String tag, long sizeBytes) {
    String header = exchange.findHeader("Range");
    String condition = exchange.findHeader("If-Range");
    return header == null || (condition != null && !condition.equals(tag))
        ? null
        : ByteRange.parse(header, sizeBytes);
  }

  private static boolean matchesTag(@Nullable String header, String tag) {
    return header != null && (header.equals("*") || header.contains(tag));
  }
}
