package dev.piton.client;

import dev.piton.api.Deadline;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.eclipse.jetty.client.HttpClient;
import org.eclipse.jetty.client.Request;
import org.eclipse.jetty.client.Result;

/** The connections of one {@link Call.Lane} to one node. Thread-safe. */
final class LanePool {
  static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

  private static final long MAX_REDIAL_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(20);

  /** Jetty keeps one connection pool per distinct tag. */
  private record PoolTag(LanePool lane, long generation) {}

  private final HttpClient client;
  private final Function<String, Request> requestFactory;
  private long generationCount;
  private Deadline nextRedial = Deadline.after(Duration.ZERO);
  private volatile PoolTag currentTag = new PoolTag(this, 0);
  private volatile long resetNanos = System.nanoTime();
  private volatile long lastDataNanos = resetNanos;

  /** {@code requestFactory} takes the path and the encoded query. */
  LanePool(HttpClient client, Function<String, Request> requestFactory) {
    this.client = client;
    this.requestFactory = requestFactory;
  }

  Request createRequest(String target) {
    return requestFactory.apply(target).tag(currentTag);
  }

  void recordData() {
    lastDataNanos = System.nanoTime();
  }

  /** Returns the time since the node last sent part of an answer here. */
  long getSilenceNanos() {
    return System.nanoTime() - lastDataNanos;
  }

  void sendProbe(Consumer<Result> listener) {
    createProbe(currentTag).onResponseBegin(_ -> recordData()).send(listener::accept);
  }

  /**
   * Probes on a new connection, which replaces the current one if that has stayed silent meanwhile.
   * After a partition, TCP's retransmission backoff keeps an old connection silent for up to as
   * long again. Calls on the replaced connection fail, and are retried.
   */
  synchronized void redial() {
    if (!nextRedial.isExpired()) {
      return;
    }
    // A paused node accepts each connection, and has all their handshakes to do when it resumes.
    nextRedial =
        Deadline.after(
            Duration.ofNanos(Math.min(getSilenceNanos() / 20, MAX_REDIAL_INTERVAL_NANOS)));
    PoolTag tag = new PoolTag(this, ++generationCount);
    long startNanos = System.nanoTime();
    createProbe(tag)
        .send(result -> {
          PoolTag unused = result.isSucceeded() ? replaceIfSilent(tag, startNanos) : tag;
          client.getExecutor().execute(() -> closePools(unused::equals));
        });
  }

  /** Returns the tag that is not current afterwards. */
  private synchronized PoolTag replaceIfSilent(PoolTag candidate, long sinceNanos) {
    if (lastDataNanos - sinceNanos >= 0) {
      return candidate;
    }
    PoolTag replaced = currentTag;
    currentTag = candidate;
    recordData();
    return replaced;
  }

  /**
   * Closes connections that have gone silent. Those that never answered get longer: when a whole
   * fleet starts, handshakes queue, and starting them again only lengthens that queue.
   */
  void closeSilentConnections() {
    long ageNanos = System.nanoTime() - resetNanos;
    if (lastDataNanos - resetNanos > 0 || ageNanos > HANDSHAKE_TIMEOUT.toNanos()) {
      resetNanos = System.nanoTime();
      closeConnections();
    }
  }

  void closeConnections() {
    closePools(tag -> tag.lane().equals(this));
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
