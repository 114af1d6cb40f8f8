package dev.piton.client.transport;

import dev.piton.client.protocol.Headers;
import dev.piton.model.ErrorCode;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import java.io.InputStream;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One logical request, which routing may send several times.
 *
 * @param target the path and the encoded query
 * @param bodyStream sent instead of {@code body} if not null; it cannot be sent twice
 * @param token overrides the client's token
 * @param extraTimeout added to the client's timeout
 */
public record Call(
    String method,
    String target,
    Kind kind,
    String contentType,
    byte @Nullable [] body,
    @Nullable InputStream bodyStream,
    @Nullable String token,
    Duration extraTimeout,
    @Nullable String draftKey) {
  /**
   * A set of connections. Small messages have their own, so that they never queue behind bulk data.
   */
  public enum TrafficClass {
    CONTROL,
    FETCH,
    FEED,
    BULK
  }

  /** Calls of one kind have similar latency. Only a short call that is safe to repeat is hedged. */
  public enum Kind {
    MAIN(TrafficClass.CONTROL, true),
    LOOKUP(TrafficClass.CONTROL, true),
    LAND(TrafficClass.CONTROL, true),
    DRAFT_WRITE(TrafficClass.CONTROL, true),
    LONG_POLL(TrafficClass.CONTROL, false),
    FETCH(TrafficClass.FETCH, true),
    LARGE_FETCH(TrafficClass.BULK, true),
    /** A fetch that fills a cache. It stays with a near node that is only slow. */
    PRELOAD(TrafficClass.BULK, false),
    QUERY(TrafficClass.FETCH, true),
    WATCH(TrafficClass.BULK, true),
    FEED(TrafficClass.FEED, false),
    BULK(TrafficClass.BULK, false);

    final TrafficClass trafficClass;
    public final boolean isHedged;

    Kind(TrafficClass trafficClass, boolean isHedged) {
      this.trafficClass = trafficClass;
      this.isHedged = isHedged;
    }

    /** Returns whether such a call goes to the leader of the stores, and not to the nearest. */
    public boolean mayWrite() {
      return this == LAND || this == DRAFT_WRITE || this == BULK;
    }
  }

  private static final int MAX_SMALL_BODY_BYTES = 256 << 10;
  private static final int MIN_BYTES_PER_SECOND = 1 << 20;

  /** A node accepts this much for the URL and the headers together. */
  private static final int MAX_TARGET_BYTES = 128 << 10;

  public static Call ofGet(String target, Kind kind) {
    if (target.length() > MAX_TARGET_BYTES) {
      throw new PitonException(
          ErrorCode.TOO_LARGE,
          "the URL of length_bytes=%d exceeds the limit of %d; pass fewer paths, or their directories"
              .formatted(target.length(), MAX_TARGET_BYTES));
    }
    return new Call(
        "GET", target, kind, Headers.BINARY_TYPE, null, null, null, Duration.ZERO, null);
  }

  /** A large body makes the call bulk, and extends its timeout. */
  public static Call ofBody(
      String method,
      String target,
      Kind kind,
      String contentType,
      byte[] body,
      @Nullable String token) {
    Limits.checkLimit("request size_bytes", body.length, Limits.MAX_REQUEST_BYTES);
    return new Call(
        method,
        target,
        body.length > MAX_SMALL_BODY_BYTES ? Kind.BULK : kind,
        contentType,
        body,
        null,
        token,
        Duration.ofSeconds(body.length / MIN_BYTES_PER_SECOND),
        null);
  }

  /** Returns whether sending the body may delay the node's probes. */
  public boolean hasLargeBody() {
    return bodyStream != null || (body != null && body.length > MAX_SMALL_BODY_BYTES);
  }

  public Call withExtraTimeout(Duration timeout) {
    return new Call(method, target, kind, contentType, body, bodyStream, token, timeout, draftKey);
  }

  public Call withDraftKey(@Nullable String key) {
    return new Call(method, target, kind, contentType, body, bodyStream, token, extraTimeout, key);
  }

  @Override
  public String toString() {
    return method + " " + target;
  }
}
