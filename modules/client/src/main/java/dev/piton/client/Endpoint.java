package dev.piton.client;

import dev.piton.api.Deadline;
import dev.piton.client.wire.Headers;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.eclipse.jetty.client.BytesRequestContent;
import org.eclipse.jetty.client.HttpClient;
import org.eclipse.jetty.client.Request;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Transport;

/**
 * One node's connections and health. A node that failed or went silent is suspect, and so ranks
 * last, until a probe in the background succeeds; no caller pays for finding out that it is still
 * down. Thread-safe.
 */
final class Endpoint {
  private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final long PROBE_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  /** The node gives up this much sooner than its caller, so that its own error arrives. */
  private static final long ERROR_MARGIN_MILLIS = 500;

  /** Clients return to a node that was down at random times within this, while its JVM is cold. */
  private static final long MAX_RETURN_DELAY_NANOS = Duration.ofSeconds(10).toNanos();

  /** In the order of preference. */
  enum Health {
    HEALTHY,
    /** It answers probes again, and is a standby until this client's time to return. */
    RETURNING,
    SUSPECT
  }

  /** Jetty keeps one connection pool per distinct tag. */
  private record PoolTag(Endpoint endpoint, Call.Lane lane) {}

  private final String url;
  private final ClientOptions options;
  private final HttpClient client;
  private final URI origin;
  private final Transport transport;
  private final AtomicLong nextProbeNanos = new AtomicLong(System.nanoTime());
  private volatile boolean isSuspect;
  private volatile boolean hasFailedProbe;
  private volatile Deadline returnTime = new Deadline(System.nanoTime());
  private volatile long lastDataNanos = System.nanoTime();

  Endpoint(String url, ClientOptions options, HttpTransport httpTransport) {
    this.url = url;
    this.options = options;
    String unixPrefix = "unix://";
    boolean isUnix = url.regionMatches(true, 0, unixPrefix + "/", 0, unixPrefix.length() + 1);
    this.origin = isUnix ? URI.create("http://localhost") : parseOrigin(url);
    this.transport =
        isUnix
            ? new Transport.TCPUnix(Path.of(url.substring(unixPrefix.length())))
            : Transport.TCP_IP;
    this.client = httpTransport.getClient(origin.getScheme().equalsIgnoreCase("https"));
  }

  private static URI parseOrigin(String url) {
    String message =
        "url="
            + PitonException.quoteValue(url)
            + " is not http://HOST:PORT, https://HOST:PORT or unix:///PATH";
    try {
      URI uri = URI.create(url);
      if (uri.getHost() == null
          || uri.getScheme() == null
          || !uri.getScheme().matches("(?i)https?")
          || uri.getPath().length() > 1
          || uri.getPort() > 0xffff) {
        throw PitonException.invalidRequest(message);
      }
      return uri;
    } catch (IllegalArgumentException e) {
      throw new PitonException(ErrorCode.INVALID_REQUEST, message, e);
    }
  }

  /** {@code timeout} is how long the caller will wait for the answer. */
  Request createRequest(Call call, Duration timeout) {
    Request request = createRequest(call.target(), call.kind().lane).method(call.method());
    String token = call.token() != null ? call.token() : options.token();
    long timeoutMillis = Math.max(timeout.toMillis() - ERROR_MARGIN_MILLIS, timeout.toMillis() / 2);
    request.headers(headers -> {
      // Rounded, so that HTTP/2 finds the value in its header table.
      headers.put(Headers.TIMEOUT, Math.ceilDiv(timeoutMillis, 100) * 100);
      if (token != null) {
        headers.put(HttpHeader.AUTHORIZATION, "Bearer " + token);
      }
      if (options.epoch() != null) {
        headers.put(Headers.EPOCH, options.epoch());
      }
      if (Headers.CURRENT_REQUEST_ID.isBound()) {
        headers.put(Headers.REQUEST_ID, Headers.CURRENT_REQUEST_ID.get());
      }
    });
    return call.body() == null
        ? request
        : request.body(new BytesRequestContent(call.contentType(), call.body()));
  }

  private Request createRequest(String target, Call.Lane lane) {
    return client.newRequest(origin).transport(transport).path(target).tag(new PoolTag(this, lane));
  }

  boolean isSuspect() {
    return isSuspect;
  }

  Health getHealth() {
    return isSuspect ? Health.SUSPECT : returnTime.isExpired() ? Health.HEALTHY : Health.RETURNING;
  }

  /** Returns the time since the node last sent part of an answer. */
  long getSilenceNanos() {
    return System.nanoTime() - lastDataNanos;
  }

  void markSuspect() {
    isSuspect = true;
  }

  void recordData() {
    lastDataNanos = System.nanoTime();
  }

  /** Starts a probe if the node is suspect and none is due later. */
  void probeIfSuspect() {
    long dueNanos = nextProbeNanos.get();
    if (isSuspect
        && System.nanoTime() - dueNanos >= 0
        && nextProbeNanos.compareAndSet(dueNanos, System.nanoTime() + PROBE_TIMEOUT_NANOS)) {
      sendProbe(Call.Lane.CONTROL);
    }
  }

  /** Opens or refreshes the connections of the lanes that jobs wait on. */
  void warmConnections() {
    sendProbe(Call.Lane.CONTROL);
    sendProbe(Call.Lane.FETCH);
  }

  private void sendProbe(Call.Lane lane) {
    long startNanos = System.nanoTime();
    createRequest("/healthz", lane)
        .timeout(PROBE_TIMEOUT_NANOS, TimeUnit.NANOSECONDS)
        .send(result -> {
          recordProbe(result.isSucceeded() && result.getResponse().getStatus() == 200);
          nextProbeNanos.set(System.nanoTime() + PROBE_INTERVAL_NANOS);
          // After a partition, TCP's retransmission backoff can keep an old connection silent for
          // minutes.
          if (result.getFailure() instanceof TimeoutException && lastDataNanos - startNanos < 0) {
            client.getExecutor().execute(this::closeConnections);
          }
        });
  }

  private void recordProbe(boolean isHealthy) {
    boolean isReturning = isHealthy && hasFailedProbe;
    hasFailedProbe = !isHealthy;
    if (isReturning && options.affinityKey() != null) {
      returnTime =
          Deadline.after(
              Duration.ofNanos(ThreadLocalRandom.current().nextLong(MAX_RETURN_DELAY_NANOS)));
      // The probe has opened only one lane.
      client.getExecutor().execute(this::warmConnections);
    }
    isSuspect = !isHealthy;
  }

  void closeConnections() {
    client.getDestinations().stream()
        .filter(destination ->
            destination.getOrigin().getTag() instanceof PoolTag tag && tag.endpoint().equals(this))
        .forEach(client::removeDestination);
  }

  @Override
  public String toString() {
    return url;
  }
}
