package dev.piton.client.transport;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.eclipse.jetty.client.Destination;
import org.eclipse.jetty.client.HttpClient;
import org.eclipse.jetty.client.Request;
import org.eclipse.jetty.client.Result;

/** The connections of one {@link Call.TrafficClass} to one node. Thread-safe. */
public final class ConnectionPool {
  static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration STALL_CHECK_DELAY = Duration.ofSeconds(1);
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(20);

  /** Jetty keeps one connection pool per distinct tag. */
  private record PoolTag(ConnectionPool pool, long generation, AtomicInteger requestCount) {
    PoolTag(ConnectionPool pool, long generation) {
      this(pool, generation, new AtomicInteger());
    }
  }

  private final AtomicBoolean isCheckingStall = new AtomicBoolean();
  private final HttpClient client;
  private final Call.TrafficClass trafficClass;
  private final Function<String, Request> requestFactory;
  private long generationCount;
  private volatile PoolTag currentTag = new PoolTag(this, 0);
  private volatile long resetNanos = System.nanoTime();
  private volatile long lastDataNanos = resetNanos;
  private volatile long lastProbeNanos = resetNanos;
  private volatile long lastHandshakeNanos = resetNanos;
  private long lastReconnectNanos = resetNanos;

  /** {@code requestFactory} takes the path and the encoded query. */
  ConnectionPool(
      HttpClient client, Call.TrafficClass trafficClass, Function<String, Request> requestFactory) {
    this.trafficClass = trafficClass;
    this.client = client;
    this.requestFactory = requestFactory;
  }

  Request createRequest(String target) {
    return requestFactory.apply(target).tag(currentTag);
  }

  /**
   * Counts {@code request} on its connection, and returns the action that ends it. With {@code
   * checksStall}, a connection that then stays silent, also to a probe, gets no further requests.
   * It is closed after its last one, so that a slow upload survives.
   */
  Runnable trackRequest(Request request, boolean checksStall) {
    PoolTag tag = (PoolTag) request.getTag();
    tag.requestCount().incrementAndGet();
    if (checksStall && isCheckingStall.compareAndSet(false, true)) {
      long startNanos = System.nanoTime();
      client.getScheduler().schedule(() -> checkStall(tag, startNanos), STALL_CHECK_DELAY);
    }
    return () -> {
      tag.requestCount().decrementAndGet();
      closeIfRetired(tag);
    };
  }

  private void checkStall(PoolTag tag, long sinceNanos) {
    if (!isStalled(tag, sinceNanos)) {
      isCheckingStall.set(false);
      return;
    }
    createProbe(tag)
        .onResponseBegin(_ -> recordData())
        .send(result -> {
          if (result.getFailure() instanceof TimeoutException) {
            retireIfStalled(tag, sinceNanos);
            closeIfRetired(tag);
          }
          isCheckingStall.set(false);
        });
  }

  private boolean isStalled(PoolTag tag, long sinceNanos) {
    return tag.equals(currentTag) && lastDataNanos - sinceNanos < 0 && resetNanos - sinceNanos < 0;
  }

  private synchronized void retireIfStalled(PoolTag tag, long sinceNanos) {
    if (isStalled(tag, sinceNanos) && isPastHandshake()) {
      resetNanos = System.nanoTime();
      currentTag = new PoolTag(this, ++generationCount);
    }
  }

  private void closeIfRetired(PoolTag tag) {
    if (!tag.equals(currentTag) && tag.requestCount().get() == 0) {
      Thread.startVirtualThread(() -> closePools(tag::equals));
    }
  }

  void recordData() {
    lastDataNanos = System.nanoTime();
  }

  /** Records that the node accepted a TCP connection, whose TLS handshake starts now. */
  static void recordHandshake(Destination destination) {
    if (destination.getOrigin().getTag() instanceof PoolTag tag) {
      tag.pool().lastHandshakeNanos = System.nanoTime();
    }
  }

  static boolean isBulk(Destination destination) {
    return destination.getOrigin().getTag() instanceof PoolTag tag
        && tag.pool().trafficClass == Call.TrafficClass.BULK;
  }

  /** Returns the time since the node last sent part of a response here. */
  long getIdleNanos() {
    return System.nanoTime() - lastDataNanos;
  }

  /** Probes if there has been neither data nor a probe for {@code intervalNanos}. */
  void probeIfIdle(long intervalNanos) {
    if (getIdleNanos() > intervalNanos && System.nanoTime() - lastProbeNanos > intervalNanos) {
      sendProbe(_ -> {});
    }
  }

  void sendProbe(Consumer<Result> listener) {
    lastProbeNanos = System.nanoTime();
    createProbe(currentTag).onResponseBegin(_ -> recordData()).send(listener::accept);
  }

  /**
   * Probes on a new connection, at most once in {@code intervalNanos}. It replaces the current one
   * if that has stayed idle meanwhile: after a partition, TCP's retransmission backoff keeps an old
   * connection idle for up to as long again. Calls on the replaced connection fail, and are
   * retried.
   */
  public synchronized void reconnect(long intervalNanos, Runnable onReplaced) {
    long startNanos = System.nanoTime();
    if (startNanos - lastReconnectNanos < intervalNanos || isAwaitingHandshake(startNanos)) {
      return;
    }
    lastReconnectNanos = startNanos;
    PoolTag tag = new PoolTag(this, ++generationCount);
    // A request begins after the TLS handshake, which shows that the node responds. The probe's
    // response would take another round trip.
    CompletableFuture<Boolean> connection = new CompletableFuture<>();
    var _ =
        connection.thenAcceptAsync(
            isConnected -> {
              PoolTag unused = isConnected ? replaceIfIdle(tag, startNanos) : tag;
              closePools(unused::equals);
              if (!unused.equals(tag)) {
                onReplaced.run();
              }
            },
            client.getExecutor());
    createProbe(tag)
        .onRequestBegin(_ -> connection.complete(true))
        .send(_ -> connection.complete(false));
  }

  /**
   * A node that accepts TCP connections is reachable. If it is slow, as after a restart, each
   * further handshake takes the CPU that it needs to finish the first, and to elect a leader.
   */
  private boolean isAwaitingHandshake(long nowNanos) {
    return lastHandshakeNanos - lastDataNanos > 0
        && nowNanos - lastHandshakeNanos < PROBE_TIMEOUT.toNanos();
  }

  /** Returns the tag that is not current afterwards. */
  private synchronized PoolTag replaceIfIdle(PoolTag candidate, long sinceNanos) {
    if (lastDataNanos - sinceNanos >= 0) {
      return candidate;
    }
    PoolTag replaced = currentTag;
    currentTag = candidate;
    recordData();
    return replaced;
  }

  /**
   * Closes connections that no longer respond. Those that never responded get longer: when a whole
   * fleet starts, handshakes queue, and starting them again only lengthens that queue.
   */
  void closeIdleConnections() {
    if (isPastHandshake()) {
      closeConnections();
    }
  }

  private boolean isPastHandshake() {
    return lastDataNanos - resetNanos > 0
        || System.nanoTime() - resetNanos > HANDSHAKE_TIMEOUT.toNanos();
  }

  void closeConnections() {
    resetNanos = System.nanoTime();
    closePools(tag -> tag.pool().equals(this));
  }

  private Request createProbe(PoolTag tag) {
    return requestFactory
        .apply("/healthz")
        .tag(tag)
        .timeout(PROBE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void closePools(Predicate<PoolTag> filter) {
    client.getDestinations().stream()
        .filter(destination ->
            destination.getOrigin().getTag() instanceof PoolTag tag && filter.test(tag))
        .forEach(client::removeDestination);
  }
}
