package dev.piton.client.transport;

import static java.util.Objects.requireNonNull;

import dev.piton.api.HistoryId;
import dev.piton.client.protocol.Headers;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.eclipse.jetty.client.BytesRequestContent;
import org.eclipse.jetty.client.HttpClient;
import org.eclipse.jetty.client.Request;
import org.eclipse.jetty.client.Result;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Transport;
import org.jspecify.annotations.Nullable;

/** The connections to one node. Thread-safe. */
public final class Endpoint {
  /** A monitored pool that has been idle for this long is probed. */
  private static final long IDLE_PROBE_NANOS = Duration.ofMillis(500).toNanos();

  /** After this idle time, a probe has been pending for at least {@link #IDLE_PROBE_NANOS}. */
  private static final long RECONNECT_IDLE_NANOS = 2 * IDLE_PROBE_NANOS;

  private static final long MIN_RECONNECT_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();
  private static final long MAX_URGENT_RECONNECT_INTERVAL_NANOS = Duration.ofMillis(400).toNanos();
  private static final long MAX_RECONNECT_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  /** The node times out this much sooner than its caller, so that its own error arrives. */
  private static final long ERROR_MARGIN_MILLIS = 500;

  /** Bounds the error of a reported time, also if this process was paused during the probe. */
  private static final long MAX_TIME_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  /** The ids must fit in the headers beside the longest token. The oldest are revoked first. */
  private static final int MAX_KEY_ID_COUNT = 16;

  /** One for each stream of a cache's load of the tip. */
  private static final int PRELOAD_CONNECTION_COUNT = 8;

  private static final Pattern EPOCH_MILLIS = Pattern.compile("[0-9]{1,15}");

  /**
   * @param token the bearer token of a call that has none of its own
   * @param isMonitored whether the owner calls {@link #repairConnections} periodically
   */
  public record Options(@Nullable String token, @Nullable String epoch, boolean isMonitored) {
    /** Omits the token, which must not reach a log. */
    @Override
    public String toString() {
      return "Options[epoch=" + epoch + "]";
    }
  }

  private final String url;
  private final Options options;
  private final HttpClient client;
  private final Map<Call.TrafficClass, ConnectionPool> pools =
      new EnumMap<>(Call.TrafficClass.class);
  private final StripedPools preloadPools;
  private final List<ConnectionPool> allPools;

  /**
   * The traffic classes that jobs wait on, other than {@code CONTROL}, which carries the health
   * probes.
   */
  private final List<Call.TrafficClass> dataPools;

  private volatile boolean hasLostConnection;
  private volatile TimeListener timeListener = (_, _) -> {};
  private volatile @Nullable HistoryTracker historyTracker;
  private volatile @Nullable RevocationTracker revocationTracker;
  private volatile @Nullable Supplier<String> hostToken;

  public Endpoint(String url, Options options, HttpClients clients) {
    this.dataPools =
        options.isMonitored()
            ? List.of(Call.TrafficClass.FETCH, Call.TrafficClass.FEED)
            : List.of(Call.TrafficClass.FETCH);
    this.url = url;
    this.options = options;
    String unixPrefix = "unix://";
    boolean isUnix = url.regionMatches(true, 0, unixPrefix + "/", 0, unixPrefix.length() + 1);
    URI origin = isUnix ? URI.create("http://localhost") : parseOrigin(url);
    Path socket = isUnix ? Path.of(url.substring(unixPrefix.length())) : null;
    Transport transport = socket != null ? new Transport.TCPUnix(socket) : Transport.TCP_IP;
    this.client = clients.getClient(origin.getScheme().equalsIgnoreCase("https"));
    Function<String, Request> requestFactory =
        target ->
            addHostToken(
                trackRevocations(client.newRequest(origin).transport(transport).path(target)));
    for (Call.TrafficClass trafficClass : Call.TrafficClass.values()) {
      pools.put(trafficClass, new ConnectionPool(client, trafficClass, requestFactory));
    }
    preloadPools =
        new StripedPools(
            Stream.concat(
                    Stream.of(getPool(Call.TrafficClass.BULK)),
                    Stream.generate(
                        () -> new ConnectionPool(client, Call.TrafficClass.BULK, requestFactory)))
                .limit(PRELOAD_CONNECTION_COUNT)
                .toList());
    allPools =
        Stream.concat(pools.values().stream(), preloadPools.pools.stream()).distinct().toList();
  }

  /** Applies to probes too. The tracker learns of a revocation before the response is used. */
  private Request trackRevocations(Request request) {
    RevocationTracker tracker = revocationTracker;
    if (tracker == null) {
      return request;
    }
    List<String> keyIds = tracker.getKeyIds().stream().limit(MAX_KEY_ID_COUNT).toList();
    return request
        .headers(headers -> headers.put(Headers.TOKEN_KEYS, String.join(",", keyIds)))
        .onResponseHeaders(response ->
            tracker.addRevokedKeyIds(response.getHeaders().getCSV(Headers.REVOKED_KEYS, false)));
  }

  private Request addHostToken(Request request) {
    Supplier<String> token = hostToken;
    return token == null
        ? request
        : request.headers(headers -> headers.put(Headers.HOST_TOKEN, token.get()));
  }

  public void setHostToken(@Nullable Supplier<String> token) {
    hostToken = token;
  }

  public void setRevocationTracker(@Nullable RevocationTracker tracker) {
    revocationTracker = tracker;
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

  /** {@code timeout} is how long the caller will wait for the response. */
  Request createRequest(ConnectionPool pool, Call call, Duration timeout) {
    Request request = pool.createRequest(call.target()).method(call.method());
    request.headers(headers -> headers.add(createHeaders(call, timeout)));
    return call.body() == null
        ? request
        : request.body(new BytesRequestContent(call.contentType(), call.body()));
  }

  private HttpFields.Mutable createHeaders(Call call, Duration timeout) {
    String token = call.token() != null ? call.token() : options.token();
    // The deadline can pass while this process is paused. A negative value would be a final 400.
    long remainingMillis = Math.max(2, timeout.toMillis());
    long timeoutMillis = Math.max(remainingMillis - ERROR_MARGIN_MILLIS, remainingMillis / 2);
    HttpFields.Mutable headers = HttpFields.build();
    // Rounded, so that HTTP/2 finds the value in its header table.
    headers.put(Headers.TIMEOUT, Math.ceilDiv(timeoutMillis, 100) * 100);
    if (token != null) {
      headers.put(HttpHeader.AUTHORIZATION, "Bearer " + token);
    }
    if (call.draftKey() != null) {
      headers.put(Headers.DRAFT_KEY, call.draftKey());
    }
    if (options.epoch() != null) {
      headers.put(Headers.EPOCH, options.epoch());
    }
    HistoryTracker tracker = historyTracker;
    if (tracker != null) {
      headers.put(Headers.HISTORY, tracker.getHistoryId().toString());
    }
    if (Headers.CURRENT_REQUEST_ID.isBound()) {
      headers.put(Headers.REQUEST_ID, Headers.CURRENT_REQUEST_ID.get());
    }
    return headers;
  }

  /** The caller calls {@link #releasePool} when its request has ended. */
  ConnectionPool acquirePool(Call.Kind kind) {
    return kind == Call.Kind.PRELOAD ? preloadPools.acquirePool() : getPool(kind.trafficClass);
  }

  void releasePool(Call.Kind kind, ConnectionPool pool) {
    if (kind == Call.Kind.PRELOAD) {
      preloadPools.releasePool(pool);
    }
  }

  public ConnectionPool getPool(Call.TrafficClass trafficClass) {
    return requireNonNull(pools.get(trafficClass));
  }

  /**
   * Returns false where {@link #repairConnections} replaces a dead connection, or silence is
   * normal.
   */
  boolean needsStallCheck(Call.Kind kind) {
    return kind.trafficClass == Call.TrafficClass.BULK
        || (!options.isMonitored() && kind != Call.Kind.LONG_POLL);
  }

  public void setTimeListener(TimeListener listener) {
    timeListener = listener;
  }

  void reportTime(HttpFields responseHeaders, boolean isCurrent) {
    String time = responseHeaders.get(Headers.TIME);
    if (time != null && EPOCH_MILLIS.matcher(time).matches()) {
      timeListener.recordTime(Instant.ofEpochMilli(Long.parseLong(time)), isCurrent);
    }
  }

  public void setHistoryTracker(@Nullable HistoryTracker tracker) {
    historyTracker = tracker;
  }

  /** Returns the history of a response if the tracker has another. Earlier releases report none. */
  @Nullable HistoryId findForeignHistory(HttpFields responseHeaders) {
    HistoryTracker tracker = historyTracker;
    HistoryId reported = HistoryId.tryParse(responseHeaders.get(Headers.HISTORY));
    if (tracker == null || reported == null) {
      return null;
    }
    tracker.observeHistoryId(reported);
    return reported.equals(tracker.getHistoryId()) ? null : reported;
  }

  /** {@code listener} may run on a thread of the transport, and must not block. */
  public void sendProbe(Consumer<ProbeResult> listener) {
    long startNanos = System.nanoTime();
    Instant startTime = Instant.now();
    getPool(Call.TrafficClass.CONTROL)
        .sendProbe(result -> {
          reportTime(
              result.getResponse().getHeaders(),
              System.nanoTime() - startNanos < MAX_TIME_DELAY_NANOS
                  // A pause of the machine may show only in the wall clock.
                  && Instant.now().isBefore(startTime.plusNanos(MAX_TIME_DELAY_NANOS)));
          if (result.isSucceeded() && hasLostConnection) {
            client.getExecutor().execute(this::openDataConnections);
          }
          hasLostConnection = !result.isSucceeded();
          // After a partition, TCP's retransmission backoff can keep an old connection idle for
          // minutes.
          if (result.getFailure() instanceof TimeoutException
              && getIdleNanos() >= ConnectionPool.PROBE_TIMEOUT.toNanos()) {
            client.getExecutor().execute(this::closeIdleConnections);
          }
          listener.accept(parseProbe(result));
        });
  }

  private ProbeResult parseProbe(Result result) {
    if (!result.isSucceeded()) {
      return ProbeResult.NO_RESPONSE;
    }
    HttpFields headers = result.getResponse().getHeaders();
    HistoryId foreignHistory = findForeignHistory(headers);
    if (result.getResponse().getStatus() != 200
        || (foreignHistory != null && !foreignHistory.isNone())) {
      return ProbeResult.UNREADY;
    }
    if (headers.contains(Headers.ISOLATED)) {
      return ProbeResult.ISOLATED;
    }
    return headers.contains(Headers.LEADER) ? ProbeResult.LEADER : ProbeResult.READY;
  }

  /** Returns the time since the node last sent part of a response. */
  private long getIdleNanos() {
    return allPools.stream().mapToLong(ConnectionPool::getIdleNanos).min().orElseThrow();
  }

  /** Opens or refreshes the connections of the data pools. */
  public void openDataConnections() {
    dataPools.forEach(trafficClass -> getPool(trafficClass).sendProbe(_ -> {}));
  }

  /**
   * Replaces the connections that do not respond to probes. A paused node accepts each connection
   * and has all their handshakes to do when it resumes. So unless {@code isUrgent}, the interval
   * grows with the outage, and the data pools wait for the control pool. The bulk pool is left
   * alone, since an upload can delay a probe and cannot be repeated.
   */
  public void repairConnections(boolean isUrgent, Runnable onControlPoolReplaced) {
    ConnectionPool control = getPool(Call.TrafficClass.CONTROL);
    long idleNanos = control.getIdleNanos();
    boolean isControlPoolIdle = idleNanos > RECONNECT_IDLE_NANOS;
    long intervalNanos =
        isUrgent
            ? Math.clamp(
                idleNanos / 100, MIN_RECONNECT_INTERVAL_NANOS, MAX_URGENT_RECONNECT_INTERVAL_NANOS)
            : Math.clamp(idleNanos / 5, MIN_RECONNECT_INTERVAL_NANOS, MAX_RECONNECT_INTERVAL_NANOS);
    if (isControlPoolIdle) {
      control.reconnect(intervalNanos, onControlPoolReplaced);
    }
    for (Call.TrafficClass trafficClass : dataPools) {
      ConnectionPool pool = getPool(trafficClass);
      if (pool.getIdleNanos() > RECONNECT_IDLE_NANOS && (isUrgent || !isControlPoolIdle)) {
        pool.reconnect(isControlPoolIdle ? intervalNanos : RECONNECT_IDLE_NANOS, () -> {});
      }
      if (!isControlPoolIdle) {
        pool.probeIfIdle(IDLE_PROBE_NANOS);
      }
    }
  }

  /** Monitoring replaces the other pools' connections, and closing would end its reconnections. */
  private void closeIdleConnections() {
    if (options.isMonitored()) {
      preloadPools.pools.forEach(ConnectionPool::closeIdleConnections);
    } else {
      allPools.forEach(ConnectionPool::closeIdleConnections);
    }
  }

  public void closeConnections() {
    allPools.forEach(ConnectionPool::closeConnections);
  }

  @Override
  public String toString() {
    return url;
  }
}
