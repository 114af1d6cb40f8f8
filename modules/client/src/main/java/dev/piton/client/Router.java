package dev.piton.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.api.Deadline;
import dev.piton.model.Digest;
import dev.piton.model.PitonException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Sends calls to a set of equivalent nodes, and holds what their {@link Dispatch}es share.
 * Thread-safe.
 */
final class Router implements AutoCloseable {
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(20);

  /** A suspect node that has sent nothing for this long is taken to have failed, not to be slow. */
  static final long MIN_SILENCE_NANOS = Duration.ofMillis(100).toNanos();

  private static final Duration MIN_FEED_DURATION = Duration.ofSeconds(1);

  private final ClientOptions options;
  private final HttpTransport transport;
  private volatile List<Endpoint> endpoints = List.of();
  private final ExtraAttemptBudget extraAttempts = new ExtraAttemptBudget();
  private final Map<Call.Kind, HedgeDelay> hedgeDelays = new EnumMap<>(Call.Kind.class);
  private final @Nullable Thread keepAliveThread;
  private final AtomicLong mainReadCount = new AtomicLong();
  private volatile boolean hasSeenLeader;

  Router(ClientOptions options, HttpTransport transport) {
    this.options = options;
    this.transport = transport;
    replaceUrls(options.urls());
    for (Call.Kind kind : Call.Kind.values()) {
      hedgeDelays.put(kind, new HedgeDelay());
    }
    // A node keeps its standby connections open too, so that a failover costs no handshake.
    this.keepAliveThread =
        options.affinityKey() == null
            ? null
            : Thread.ofVirtual().name("piton-keep-alive").start(this::keepWarm);
  }

  /** Calls in progress finish on a node that is no longer listed; its connections then time out. */
  synchronized void replaceUrls(List<String> urls) {
    Map<String, Endpoint> known = new HashMap<>();
    endpoints.forEach(endpoint -> known.put(endpoint.toString(), endpoint));
    endpoints =
        rankUrls(urls, options.affinityKey()).stream()
            .map(url ->
                known.computeIfAbsent(
                    url, _ -> new Endpoint(url, options, transport, this::preferEndpoint)))
            .toList();
  }

  /**
   * A follower passes each read of main and each land on to the leader, so asking the leader saves
   * a hop. The order changes no answer. See journal/far-tail.md.
   */
  private synchronized void preferEndpoint(Endpoint leader) {
    hasSeenLeader = true;
    endpoints =
        endpoints.stream()
            .sorted(Comparator.comparing(endpoint -> !endpoint.equals(leader)))
            .toList();
  }

  int getEndpointCount() {
    return endpoints.size();
  }

  /**
   * Ranks {@code urls} by rendezvous hashing on {@code key}, or keeps their order if it is null.
   */
  static List<String> rankUrls(List<String> urls, @Nullable String key) {
    return urls.stream()
        .sorted(
            Comparator.comparingLong(
                url -> key == null ? 0 : Digest.compute((key + ' ' + url).getBytes(UTF_8)).word0()))
        .toList();
  }

  private void keepWarm() {
    try {
      while (true) {
        endpoints.forEach(Endpoint::warmConnections);
        Deadline next =
            Deadline.after(
                KEEP_ALIVE_INTERVAL
                    .multipliedBy(ThreadLocalRandom.current().nextInt(75, 125))
                    .dividedBy(100));
        while (options.monitorsConnections() && !next.isExpired()) {
          Thread.sleep(Endpoint.MONITOR_INTERVAL);
          endpoints.forEach(Endpoint::monitorConnections);
        }
        Thread.sleep(Duration.ofNanos(next.getRemainingNanos()));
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

  /**
   * Starts a call: returns the nodes in the order in which to try them. A region cache's reads of
   * main alternate between two central caches. An answer also serves the earlier readers, so a
   * connection that stalls, after a lost packet or while BBR probes its round trip, delays nobody
   * past the next read.
   */
  List<Endpoint> startCall(Call.Kind kind) {
    if (kind == Call.Kind.STANDBY_FEED) {
      return List.of(getStandby());
    }
    extraAttempts.recordCall();
    List<Endpoint> ranked = rankEndpoints();
    if (kind == Call.Kind.MAIN
        && options.monitorsConnections()
        && !hasSeenLeader
        && ranked.size() > 1
        && ranked.get(1).getHealth() == Endpoint.Health.HEALTHY
        && mainReadCount.getAndIncrement() % 2 == 1) {
      ranked = new ArrayList<>(ranked);
      Collections.swap(ranked, 0, 1);
    }
    return ranked;
  }

  /** Ignores health, so that the standby's feed stays where it is while the other feed moves. */
  private Endpoint getStandby() {
    List<Endpoint> current = endpoints;
    if (current.size() < 2) {
      throw PitonException.unavailable("there is no standby for " + current);
    }
    return current.get(1);
  }

  /** Returns the nodes in the order of preference. */
  List<Endpoint> rankEndpoints() {
    if (endpoints.stream().allMatch(endpoint -> endpoint.getHealth() == Endpoint.Health.HEALTHY)) {
      return endpoints;
    }
    endpoints.forEach(Endpoint::probeIfSuspect);
    // The keys are read once, since they change during the sort.
    record Candidate(Endpoint endpoint, Endpoint.Health health, long silenceNanos) {}
    return endpoints.stream()
        .map(endpoint ->
            new Candidate(
                endpoint,
                endpoint.getHealth(),
                endpoint.isSuspect() ? endpoint.getSilenceNanos() : 0))
        .sorted(Comparator.comparing(Candidate::health).thenComparingLong(Candidate::silenceNanos))
        .map(Candidate::endpoint)
        .toList();
  }

  boolean hasBetterEndpoint(Endpoint endpoint) {
    return endpoint.isSuspect() && !endpoints.stream().allMatch(Endpoint::isSuspect);
  }

  /** Lets {@code stream} fail early if its node is suspect and silent, and another is not. */
  void abandonIfSilent(Attempt stream) {
    Endpoint endpoint = stream.getEndpoint();
    if (endpoints.size() > 1) {
      stream.setReplaceable(
          () -> hasBetterEndpoint(endpoint) && endpoint.getSilenceNanos() > MIN_SILENCE_NANOS);
    }
  }

  /**
   * Lets the feed fail early if it is quiet on a node that calls do not use, since no call would
   * find that node silent. It then resumes on the node that they use.
   */
  void abandonIfQuietOnStandby(Attempt feed) {
    // Bounds the reconnections if the preferred node answers probes but cannot serve the feed.
    Deadline earliest = Deadline.after(MIN_FEED_DURATION);
    Endpoint source = feed.getEndpoint();
    LanePool pool = source.getPool(Call.Kind.FEED.lane);
    if (endpoints.size() > 1) {
      feed.setReplaceable(() ->
          pool.getSilenceNanos() > MIN_SILENCE_NANOS
              && (hasBetterEndpoint(source) || (earliest.isExpired() && isStandby(source))));
    }
  }

  private boolean isStandby(Endpoint endpoint) {
    return endpoints.stream()
        .takeWhile(other -> !other.equals(endpoint))
        .anyMatch(other -> other.getHealth() == Endpoint.Health.HEALTHY);
  }

  /** From now on, keeps a connection of {@code lane} open to every node. */
  void keepLaneWarm(Call.Lane lane) {
    endpoints.forEach(endpoint -> endpoint.keepLaneWarm(lane));
  }

  /** Returns whether the budget permits a hedge, or a retry after an answer. */
  boolean tryAcquireExtraAttempt() {
    return extraAttempts.tryAcquireAttempt();
  }

  HedgeDelay getHedgeDelay(Call.Kind kind) {
    return requireNonNull(hedgeDelays.get(kind));
  }

  @Override
  public void close() {
    if (keepAliveThread != null) {
      keepAliveThread.interrupt();
    }
    endpoints.forEach(Endpoint::closeConnections);
  }
}
