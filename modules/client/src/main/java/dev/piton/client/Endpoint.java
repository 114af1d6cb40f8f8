package dev.piton.client;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Deadline;
import dev.piton.client.wire.Headers;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.eclipse.jetty.client.BytesRequestContent;
import org.eclipse.jetty.client.HttpClient;
import org.eclipse.jetty.client.Request;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Transport;
import org.jspecify.annotations.Nullable;

/**
 * One node's connections and health. A node that failed or went silent is suspect, and so ranks
 * last, until a probe in the background succeeds; no caller pays for finding out that it is still
 * down. Thread-safe.
 */
final class Endpoint {
  static final Duration MONITOR_INTERVAL = Duration.ofMillis(400);

  private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final long PROBE_TIMEOUT_NANOS = LanePool.PROBE_TIMEOUT.toNanos();

  /** A probe has then been unanswered for at least one {@link #MONITOR_INTERVAL}. */
  private static final long REDIAL_SILENCE_NANOS = Duration.ofMillis(1250).toNanos();

  /** The node times out this much sooner than its caller, so that its own error arrives. */
  private static final long ERROR_MARGIN_MILLIS = 500;

  /** Clients return to a node that was down at random times within this, while its JVM is cold. */
  private static final long MAX_RETURN_DELAY_NANOS = Duration.ofSeconds(10).toNanos();

  private static final List<Call.Lane> JOB_LANES = List.of(Call.Lane.CONTROL, Call.Lane.FETCH);

  /** In the order of preference. */
  enum Health {
    HEALTHY,
    /** It answers probes again, and is a standby until this client's time to return. */
    RETURNING,
    SUSPECT
  }

  private final String url;
  private final ClientOptions options;
  private final HttpClient client;
  private final @Nullable SocketPool socketPool;
  private final Consumer<Endpoint> leaderListener;
  private final Map<Call.Lane, LanePool> pools = new EnumMap<>(Call.Lane.class);
  private final AtomicLong nextProbeNanos = new AtomicLong(System.nanoTime());
  private final Set<Call.Lane> warmLanes = new CopyOnWriteArraySet<>(JOB_LANES);
  private volatile boolean isSuspect;
  private volatile boolean hasFailedProbe;
  private volatile Deadline returnTime = new Deadline(System.nanoTime());

  /** {@code leaderListener} is called after each probe that finds this node leading the stores. */
  Endpoint(
      String url,
      ClientOptions options,
      HttpTransport httpTransport,
      Consumer<Endpoint> leaderListener) {
    this.leaderListener = leaderListener;
    this.url = url;
    this.options = options;
    String unixPrefix = "unix://";
    boolean isUnix = url.regionMatches(true, 0, unixPrefix + "/", 0, unixPrefix.length() + 1);
    URI origin = isUnix ? URI.create("http://localhost") : parseOrigin(url);
    Path socket = isUnix ? Path.of(url.substring(unixPrefix.length())) : null;
    Transport transport = socket != null ? new Transport.TCPUnix(socket) : Transport.TCP_IP;
    this.socketPool = socket != null ? httpTransport.getSocketPool(socket) : null;
    this.client = httpTransport.getClient(origin.getScheme().equalsIgnoreCase("https"));
    for (Call.Lane lane : Call.Lane.values()) {
      pools.put(
          lane,
          new LanePool(
              client, target -> client.newRequest(origin).transport(transport).path(target)));
    }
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
    Request request = getPool(call.kind().lane).createRequest(call.target()).method(call.method());
    request.headers(headers -> headers.add(createHeaders(call, timeout)));
    return call.body() == null
        ? request
        : request.body(new BytesRequestContent(call.contentType(), call.body()));
  }

  HttpFields.Mutable createHeaders(Call call, Duration timeout) {
    String token = call.token() != null ? call.token() : options.token();
    long timeoutMillis = Math.max(timeout.toMillis() - ERROR_MARGIN_MILLIS, timeout.toMillis() / 2);
    HttpFields.Mutable headers = HttpFields.build();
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
    return headers;
  }

  /** Returns null unless the node is behind a Unix socket. */
  @Nullable SocketPool getSocketPool() {
    return socketPool;
  }

  LanePool getPool(Call.Lane lane) {
    return requireNonNull(pools.get(lane));
  }

  boolean isSuspect() {
    return isSuspect;
  }

  /** Returns whether the last probe went unanswered or found the node not ready. */
  boolean hasFailedProbe() {
    return hasFailedProbe;
  }

  Health getHealth() {
    return isSuspect ? Health.SUSPECT : returnTime.isExpired() ? Health.HEALTHY : Health.RETURNING;
  }

  /** Returns the time since the node last sent part of an answer. */
  long getSilenceNanos() {
    return pools.values().stream().mapToLong(LanePool::getSilenceNanos).min().orElseThrow();
  }

  void markSuspect() {
    isSuspect = true;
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
    warmLanes.forEach(this::sendProbe);
  }

  void keepLaneWarm(Call.Lane lane) {
    if (warmLanes.add(lane)) {
      sendProbe(lane);
    }
  }

  /**
   * Probes the lanes that jobs wait on if they are quiet, and redials those that stay silent. The
   * bulk lane is left alone, since an upload can delay a probe and cannot be repeated.
   */
  void monitorConnections() {
    for (Call.Lane lane : JOB_LANES) {
      long silenceNanos = getPool(lane).getSilenceNanos();
      if (silenceNanos > REDIAL_SILENCE_NANOS) {
        markSuspect();
        getPool(lane).redial();
      }
      if (silenceNanos > MONITOR_INTERVAL.toNanos()) {
        sendProbe(lane);
      }
    }
  }

  private void sendProbe(Call.Lane lane) {
    getPool(lane)
        .sendProbe(result -> {
          recordProbe(result.isSucceeded() && result.getResponse().getStatus() == 200);
          nextProbeNanos.set(System.nanoTime() + PROBE_INTERVAL_NANOS);
          if (result.isSucceeded() && result.getResponse().getHeaders().contains(Headers.LEADER)) {
            leaderListener.accept(this);
          }
          // After a partition, TCP's retransmission backoff can keep an old connection silent for
          // minutes.
          if (result.getFailure() instanceof TimeoutException
              && getSilenceNanos() >= PROBE_TIMEOUT_NANOS) {
            client.getExecutor().execute(this::closeSilentConnections);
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

  /** Monitoring replaces the other lanes' connections itself, and closing would end its redials. */
  private void closeSilentConnections() {
    if (options.monitorsConnections()) {
      getPool(Call.Lane.BULK).closeSilentConnections();
    } else {
      pools.values().forEach(LanePool::closeSilentConnections);
    }
  }

  void closeConnections() {
    pools.values().forEach(LanePool::closeConnections);
  }

  @Override
  public String toString() {
    return url;
  }
}
