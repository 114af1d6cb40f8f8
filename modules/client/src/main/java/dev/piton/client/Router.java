package dev.piton.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.model.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Sends calls to a set of equivalent nodes, and holds what their {@link Dispatch}es share.
 * Thread-safe.
 */
final class Router implements AutoCloseable {
  private static final long MIN_HEDGE_DELAY_NANOS = Duration.ofMillis(150).toNanos();
  private static final long MAX_HEDGE_DELAY_NANOS = Duration.ofSeconds(2).toNanos();
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(20);
  // A call earns one credit, so extra attempts add at most a tenth to the load after the first
  // burst.
  private static final int EXTRA_ATTEMPT_CREDITS = 10;
  private static final int MAX_CREDITS = 512 * EXTRA_ATTEMPT_CREDITS;

  private final ClientOptions options;
  private final List<Endpoint> endpoints;
  private final AtomicInteger credits = new AtomicInteger(MAX_CREDITS);
  private final Map<Call.Kind, AtomicLong> meanLatencyNanos = new EnumMap<>(Call.Kind.class);
  private final @Nullable Thread keepAliveThread;

  Router(ClientOptions options, HttpTransport transport) {
    this.options = options;
    String key = options.affinityKey();
    Comparator<String> rank =
        Comparator.comparingLong(
            url -> key == null ? 0 : Digest.compute((key + ' ' + url).getBytes(UTF_8)).word0());
    List<Endpoint> ranked =
        options.urls().stream()
            .sorted(rank)
            .map(url -> new Endpoint(url, options, transport))
            .toList();
    this.endpoints = ranked;
    for (Call.Kind kind : Call.Kind.values()) {
      meanLatencyNanos.put(kind, new AtomicLong());
    }
    // A node keeps its standby connections open too, so that a failover costs no handshake.
    this.keepAliveThread =
        key == null
            ? null
            : Thread.ofVirtual().name("piton-keep-alive").start(() -> keepWarm(ranked));
  }

  private static void keepWarm(List<Endpoint> endpoints) {
    try {
      while (true) {
        endpoints.forEach(Endpoint::warmConnections);
        Thread.sleep(
            KEEP_ALIVE_INTERVAL
                .multipliedBy(ThreadLocalRandom.current().nextInt(75, 125))
                .dividedBy(100));
      }
    } catch (InterruptedException _) {
      // The router is closed.
    }
  }

  /** Returns the whole body of a successful answer. */
  byte[] exchange(Call call) {
    return new Dispatch(this, call).readAnswer();
  }

  /** Returns a successful answer for streaming. The caller closes it. */
  Attempt openStream(Call call) {
    return new Dispatch(this, call).openAnswer();
  }

  ClientOptions getOptions() {
    return options;
  }

  /** Starts a call: returns the nodes in the order in which to try them. */
  List<Endpoint> rankEndpoints() {
    if (credits.get() < MAX_CREDITS) {
      credits.incrementAndGet();
    }
    if (endpoints.stream().noneMatch(Endpoint::isSuspect)) {
      return endpoints;
    }
    List<Endpoint> ranked = new ArrayList<>();
    List<Endpoint> suspects = new ArrayList<>();
    for (Endpoint endpoint : endpoints) {
      (endpoint.isSuspect() ? suspects : ranked).add(endpoint);
      endpoint.probeIfSuspect();
    }
    ranked.addAll(suspects);
    return ranked;
  }

  boolean hasBetterEndpoint(Endpoint endpoint) {
    return endpoint.isSuspect() && !endpoints.stream().allMatch(Endpoint::isSuspect);
  }

  /** Returns whether the budget permits a hedge, or a retry after an answer. */
  boolean tryAcquireExtraAttempt() {
    return credits.getAndUpdate(
            balance -> balance >= EXTRA_ATTEMPT_CREDITS ? balance - EXTRA_ATTEMPT_CREDITS : balance)
        >= EXTRA_ATTEMPT_CREDITS;
  }

  long getHedgeDelayNanos(Call.Kind kind) {
    return Math.clamp(2 * getMeanLatency(kind).get(), MIN_HEDGE_DELAY_NANOS, MAX_HEDGE_DELAY_NANOS);
  }

  void recordLatency(Call.Kind kind, long latencyNanos) {
    getMeanLatency(kind)
        .updateAndGet(mean -> mean + (Math.min(latencyNanos, MAX_HEDGE_DELAY_NANOS) - mean) / 8);
  }

  private AtomicLong getMeanLatency(Call.Kind kind) {
    return requireNonNull(meanLatencyNanos.get(kind));
  }

  @Override
  public void close() {
    if (keepAliveThread != null) {
      keepAliveThread.interrupt();
    }
    endpoints.forEach(Endpoint::closeConnections);
  }
}
