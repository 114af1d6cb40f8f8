package dev.piton.client.routing;

import static java.util.Objects.requireNonNullElseGet;

import dev.piton.client.routing.EndpointHealth.Status;
import dev.piton.client.routing.RoutingPolicy.Probing;
import dev.piton.client.transport.Call;
import dev.piton.client.transport.ProbeResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Owns the health of a set of equivalent nodes and the choice among them. It does no I/O: the
 * caller reports events, and sends the probes that {@link #startDueProbes} returns.
 *
 * <p>Nodes rank by {@link Status}, and then in the client's own fixed order. Latency only ejects an
 * outlier and never picks the fastest node, so clients do not converge on one node. It is measured
 * by probes, since a call's latency includes the tiers further up, and since no call then pays for
 * finding out that a node is still slow.
 *
 * <p>Events for a node that is no longer listed are ignored. Thread-safe.
 *
 * @param <E> identifies a node
 */
final class EndpointSelector<E> {
  /** A node is slow if its probes exceed those of the fastest node by this plus a sixteenth. */
  private static final long SLOW_MARGIN_NANOS = Duration.ofMillis(15).toNanos();

  /** A call that is too costly to hedge leaves an unresponsive node only after this. */
  static final long LONG_CALL_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  /** A node whose shortest probes exceed the nearest node's by this is in another region. */
  private static final long FAR_MARGIN_NANOS = Duration.ofMillis(15).toNanos();

  private static final long IDLE_PROBE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long NEVER = Long.MAX_VALUE;

  private record Candidate<E>(E endpoint, EndpointHealth health, Status status, long tieBreaker) {}

  private final RoutingPolicy policy;
  private final LongSupplier clock;
  private final RandomGenerator random;

  /** In the client's fixed order. */
  private Map<E, EndpointHealth> endpoints = Map.of();

  /** {@code clock} returns monotonic nanoseconds. */
  EndpointSelector(RoutingPolicy policy, LongSupplier clock, RandomGenerator random) {
    this.policy = policy;
    this.clock = clock;
    this.random = random;
  }

  /** Sets the nodes and their fixed order. A node that was listed before keeps its health. */
  synchronized void replaceEndpoints(List<E> ordered) {
    Map<E, EndpointHealth> replaced = endpoints;
    endpoints = new LinkedHashMap<>();
    for (E endpoint : ordered) {
      endpoints.put(endpoint, requireNonNullElseGet(replaced.get(endpoint), this::createHealth));
    }
  }

  private EndpointHealth createHealth() {
    EndpointHealth health = new EndpointHealth(clock.getAsLong());
    health.requestProbes(measuresLatency() ? EndpointHealth.MIN_SAMPLE_COUNT : 0);
    return health;
  }

  private boolean measuresLatency() {
    return policy.probing != Probing.AFTER_FAILURE;
  }

  /** Returns the nodes in the order in which a call of {@code kind} tries them. */
  synchronized List<E> rankEndpoints(Call.Kind kind) {
    List<Candidate<E>> ranked = rankCandidates(kind.mayWrite());
    if (kind == Call.Kind.PRELOAD) {
      moveNearCandidatesFirst(ranked);
    }
    int choiceCount = kind == Call.Kind.MAIN ? policy.mainReadChoiceCount : 1;
    for (int index = 1; index < Math.min(choiceCount, ranked.size()); index++) {
      Candidate<E> other = ranked.get(index);
      if (other.status() == ranked.getFirst().status()
          && !other.health().isEjected()
          && !other.status().isDown()
          && other.health().mainReadCount < ranked.getFirst().health().mainReadCount) {
        Collections.swap(ranked, 0, index);
      }
    }
    List<E> result = new ArrayList<>(ranked.size());
    ranked.forEach(candidate -> result.add(candidate.endpoint()));
    return result;
  }

  /**
   * Bulk transfers delay a node's probes. Sending them to another region for that reason would only
   * load that region's nodes, and the link.
   */
  private void moveNearCandidatesFirst(List<Candidate<E>> ranked) {
    long nowNanos = clock.getAsLong();
    ToLongFunction<Candidate<E>> getDistanceNanos =
        candidate ->
            candidate.health().hasFailedProbe()
                    || candidate.health().getProbeDelayNanos(nowNanos) > LONG_CALL_WAIT_NANOS
                ? NEVER
                : candidate.health().getMinLatencyNanos();
    long nearestNanos = ranked.stream().mapToLong(getDistanceNanos).min().orElse(0);
    ranked.sort(
        Comparator.comparing(candidate ->
            getDistanceNanos.applyAsLong(candidate) - nearestNanos > FAR_MARGIN_NANOS));
  }

  /** Returns the {@code minDelayNanos} of {@link #shouldFailOver} for a call of {@code kind}. */
  static long getFailoverDelayNanos(Call.Kind kind) {
    return kind.isHedged ? 0 : LONG_CALL_WAIT_NANOS;
  }

  private List<Candidate<E>> rankCandidates() {
    return rankCandidates(false);
  }

  private List<Candidate<E>> rankCandidates(boolean isWrite) {
    long nowNanos = clock.getAsLong();
    List<Candidate<E>> candidates = new ArrayList<>(endpoints.size());
    endpoints.forEach((endpoint, health) -> {
      Status status = health.getStatus(isWrite, nowNanos);
      candidates.add(
          new Candidate<>(endpoint, health, status, health.getTieBreaker(status, nowNanos)));
    });
    candidates.sort(
        Comparator.<Candidate<E>, Status>comparing(Candidate::status)
            .thenComparingLong(Candidate::tieBreaker));
    return candidates;
  }

  synchronized Status getStatus(E endpoint) {
    EndpointHealth health = endpoints.get(endpoint);
    return health == null ? Status.SUSPECT : health.getStatus(clock.getAsLong());
  }

  /**
   * Returns whether a call that waits for {@code current} should fail over to {@code next}. An
   * overdue probe counts only after {@code minDelayNanos}.
   */
  synchronized boolean shouldFailOver(E current, E next, long minDelayNanos) {
    EndpointHealth health = endpoints.get(current);
    Status status = getStatus(current);
    return health != null
        && status.isDown()
        && getStatus(next).compareTo(status) < 0
        && (health.hasFailedProbe()
            || health.getProbeDelayNanos(clock.getAsLong()) > minDelayNanos);
  }

  /**
   * Returns by how much the current probe of {@code endpoint} is overdue; at most 0 if it is not.
   */
  synchronized long getProbeDelayNanos(E endpoint) {
    EndpointHealth health = endpoints.get(endpoint);
    return health == null ? 0 : health.getProbeDelayNanos(clock.getAsLong());
  }

  /** Returns whether {@code endpoint} is the leader of the stores, and responds to its probes. */
  synchronized boolean isResponsiveLeader(E endpoint, long maxProbeDelayNanos) {
    EndpointHealth health = endpoints.get(endpoint);
    return health != null
        && health.isLeader()
        && health.getProbeDelayNanos(clock.getAsLong()) <= maxProbeDelayNanos;
  }

  /** Returns whether every node is down, so that this client is itself isolated. */
  synchronized boolean isEveryEndpointDown() {
    return rankCandidates().getFirst().status().isDown();
  }

  /** Unlike {@link #isEveryEndpointDown}, this ignores probes that are only overdue. */
  synchronized boolean hasEveryProbeFailed() {
    return endpoints.values().stream().allMatch(EndpointHealth::hasFailedProbe);
  }

  /** Returns the nodes to probe now. The caller reports each with {@link #recordProbe}. */
  synchronized List<E> startDueProbes() {
    long nowNanos = clock.getAsLong();
    List<Candidate<E>> ranked = rankCandidates();
    List<E> due = new ArrayList<>();
    for (int rank = 0; rank < ranked.size(); rank++) {
      Candidate<E> candidate = ranked.get(rank);
      if (candidate.health().tryStartProbe(getProbeIntervalNanos(ranked, rank), nowNanos)) {
        due.add(candidate.endpoint());
      }
    }
    return due;
  }

  private long getProbeIntervalNanos(List<Candidate<E>> ranked, int rank) {
    Status status = ranked.get(rank).status();
    if (status.isDown()) {
      return policy.probing.downIntervalNanos;
    }
    if (policy.probing == Probing.CONTINUOUS) {
      return policy.probing.intervalNanos;
    }
    if (!measuresLatency() || ranked.size() == 1) {
      return NEVER;
    }
    if (rank == 0) {
      return policy.probing.intervalNanos;
    }
    return rank == 1 || status == Status.SLOW ? policy.probing.alternativeIntervalNanos : NEVER;
  }

  /** Makes a probe of {@code endpoint} due. */
  synchronized void requestProbe(E endpoint) {
    updateHealth(endpoint, health -> health.requestProbes(1));
  }

  /**
   * For a call that waits on {@code endpoint}: makes a probe due if the node has been idle for a
   * second. Returns whether it is unresponsive and has been idle for {@code timeoutNanos}.
   */
  synchronized boolean checkIdleTimeout(E endpoint, long timeoutNanos) {
    EndpointHealth health = endpoints.get(endpoint);
    if (health == null) {
      return false;
    }
    long idleNanos = health.getIdleNanos(clock.getAsLong());
    Status status = getStatus(endpoint);
    // A node that is down is probed anyway.
    if (idleNanos >= IDLE_PROBE_NANOS && !status.isDown()) {
      requestProbe(endpoint);
    }
    return idleNanos >= timeoutNanos && status == Status.UNRESPONSIVE;
  }

  /** Returns whether a probe was requested, so that {@link #startDueProbes} should follow. */
  synchronized boolean recordProbe(E endpoint, ProbeResult result) {
    updateHealth(
        endpoint,
        health -> {
          boolean wasRequested = health.hasRequestedProbe();
          long latencyNanos = health.endProbe(result, clock.getAsLong());
          if (!wasRequested && !health.isEjected() && latencyNanos > computeSlowLimitNanos()) {
            confirmSlowSample(health);
          }
        });
    confirmFastSamples();
    return endpoints.values().stream().anyMatch(EndpointHealth::hasRequestedProbe);
  }

  /**
   * Probes the first two nodes side by side, so that the verdict takes a few round trips, and a
   * delay within this client affects both.
   */
  private void confirmSlowSample(EndpointHealth health) {
    List<Candidate<E>> ranked = rankCandidates();
    if (policy.probing == Probing.WITH_CALLS
        && ranked.size() > 1
        && ranked.getFirst().health().equals(health)) {
      health.requestProbes(EndpointHealth.MIN_SAMPLE_COUNT - 1);
      ranked.get(1).health().requestProbes(EndpointHealth.MIN_SAMPLE_COUNT - 1);
    }
  }

  /**
   * An alternative gets one probe a second, so its latency can be that of a fault that has ended.
   * While its last probe is clearly faster than the first node, the next one follows at once.
   */
  private void confirmFastSamples() {
    EndpointHealth first = rankCandidates().getFirst().health();
    if (policy.probing == Probing.WITH_CALLS && first.isMeasured()) {
      long limitNanos = (first.getLatencyNanos() - SLOW_MARGIN_NANOS) * 16 / 17;
      endpoints.values().stream()
          .filter(health -> !health.equals(first) && health.hasOutdatedLatency(limitNanos))
          .forEach(health -> health.requestProbes(1));
    }
  }

  private long findFastestLatencyNanos() {
    return endpoints.values().stream()
        .filter(health -> measuresLatency() && health.isMeasured())
        .mapToLong(EndpointHealth::getLatencyNanos)
        .min()
        .orElse(NEVER / 2);
  }

  private long computeSlowLimitNanos() {
    long fastestNanos = findFastestLatencyNanos();
    return fastestNanos + fastestNanos / 16 + SLOW_MARGIN_NANOS;
  }

  /** Records any response to a call, an error included. */
  synchronized void recordResponse(E endpoint) {
    EndpointHealth health = endpoints.get(endpoint);
    if (health != null) {
      health.recordResponse(clock.getAsLong());
    }
  }

  /** Records that a call failed on {@code endpoint}, or was served by another node instead. */
  synchronized void recordFailure(E endpoint) {
    updateHealth(endpoint, EndpointHealth::recordFailure);
  }

  /** Counts the start ({@code delta} = 1) or the end (-1) of an attempt. */
  synchronized void countAttempt(E endpoint, Call.Kind kind, int delta) {
    EndpointHealth health = endpoints.get(endpoint);
    if (health != null && kind == Call.Kind.MAIN) {
      health.mainReadCount = Math.max(0, health.mainReadCount + delta);
    }
  }

  /** Applies {@code event}, and then the ejections and returns that follow from it. */
  private void updateHealth(E endpoint, Consumer<EndpointHealth> event) {
    EndpointHealth changed = endpoints.get(endpoint);
    if (changed == null) {
      return;
    }
    List<EndpointHealth> ejected =
        endpoints.values().stream().filter(EndpointHealth::isEjected).toList();
    event.accept(changed);
    long nowNanos = clock.getAsLong();
    long fastestNanos = findFastestLatencyNanos();
    long limitNanos = computeSlowLimitNanos();
    for (EndpointHealth health : endpoints.values()) {
      health.compareLatency(fastestNanos, limitNanos);
      if (health.isEjected() && !ejected.contains(health)) {
        health.recordEjection(nowNanos);
      } else if (!health.isEjected() && ejected.contains(health)) {
        health.startHoldDown(policy.warmUpNanos, random, nowNanos);
      }
    }
  }

  /** Reserves the best node that serves no feed to this client yet; null if there is none. */
  synchronized @Nullable E acquireFeedSource() {
    for (Candidate<E> candidate : rankCandidates()) {
      if (!candidate.health().hasFeed) {
        candidate.health().hasFeed = true;
        return candidate.endpoint();
      }
    }
    return null;
  }

  synchronized void releaseFeedSource(E source) {
    updateHealth(source, health -> health.hasFeed = false);
  }

  /** Returns whether {@code source} ranks within as many nodes as there are feeds. */
  synchronized boolean isPreferredFeedSource(E source) {
    long feedCount = endpoints.values().stream().filter(health -> health.hasFeed).count();
    return rankCandidates().stream()
        .limit(feedCount)
        .anyMatch(candidate -> candidate.endpoint().equals(source));
  }
}
