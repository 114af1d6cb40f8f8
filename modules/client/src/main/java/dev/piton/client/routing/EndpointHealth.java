package dev.piton.client.routing;

import dev.piton.client.transport.ProbeResult;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * What an {@link EndpointSelector} has observed of one node, and the status that follows from it.
 * Times are nanoseconds on the selector's clock, whose monitor guards this.
 */
public final class EndpointHealth {
  /** In the order of preference. */
  enum Status {
    HEALTHY,
    /** Its probes are good again, and its hold-down time has not passed. */
    RECOVERING,
    /** Its probes take clearly longer than those of the fastest node. */
    SLOW,
    /** A call failed on it, or was served by another node instead, and no probe has ended since. */
    SUSPECT,
    UNREADY,
    ISOLATED,
    /** Its last probe failed, or its current probe is overdue. */
    UNRESPONSIVE;

    /** Returns whether a call that waits for this node should not expect a response. */
    boolean isDown() {
      return compareTo(UNREADY) >= 0;
    }
  }

  /**
   * A node's latency is the value that this many of its recent samples reach. The median would miss
   * a node that stalls for half of the time.
   */
  public static final int MIN_SAMPLE_COUNT = 3;

  private static final int WINDOW_SAMPLE_COUNT = 8;

  /** The {@link #getProbeDelayNanos probe delay} at which a node is unresponsive. */
  private static final long OVERDUE_NANOS = Duration.ofMillis(100).toNanos();

  /** Stands for the round trip before the first sample, which includes a handshake. */
  private static final long DEFAULT_LATENCY_NANOS = Duration.ofMillis(500).toNanos();

  /** Longer than a load of the tip, during which every probe may be slow. */
  private static final long MIN_LATENCY_LIFETIME_NANOS = Duration.ofMinutes(30).toNanos();

  private static final long MIN_HOLD_DOWN_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_HOLD_DOWN_NANOS = Duration.ofSeconds(32).toNanos();

  private final LatencyWindow latencies = new LatencyWindow(WINDOW_SAMPLE_COUNT);
  private ProbeResult lastProbe = ProbeResult.READY;
  private boolean isSuspect;
  private boolean isSlow;
  private boolean isProbing;
  private boolean mayHaveRestarted;
  private int requestedProbeCount;
  private long probeStartNanos;
  private long lastResponseNanos;
  private long lastLatencyNanos;
  private long minLatencyNanos = Long.MAX_VALUE;
  private long minLatencyTimeNanos;
  private long lastEjectionNanos;
  private long holdDownNanos = MIN_HOLD_DOWN_NANOS;
  private long holdDownEndNanos;

  /** The reads of main that wait for this node. */
  int mainReadCount;

  boolean hasFeed;

  EndpointHealth(long nowNanos) {
    probeStartNanos = nowNanos;
    lastResponseNanos = nowNanos;
    holdDownEndNanos = nowNanos - MAX_HOLD_DOWN_NANOS;
    lastEjectionNanos = holdDownEndNanos;
  }

  Status getStatus(long nowNanos) {
    return getStatus(false, nowNanos);
  }

  /** {@code isWrite} is whether a follower would pass the call on to the leader. */
  Status getStatus(boolean isWrite, long nowNanos) {
    if (lastProbe == ProbeResult.NO_RESPONSE || getProbeDelayNanos(nowNanos) > OVERDUE_NANOS) {
      return Status.UNRESPONSIVE;
    }
    if (!lastProbe.isReady()) {
      return lastProbe == ProbeResult.ISOLATED ? Status.ISOLATED : Status.UNREADY;
    }
    if (isSuspect) {
      return Status.SUSPECT;
    }
    if (isSlow && !(isWrite && isLeader())) {
      return Status.SLOW;
    }
    // Among stores that are equally near, the leader waits for no other to apply an entry.
    if (isLeader()) {
      return Status.HEALTHY;
    }
    return nowNanos - holdDownEndNanos < 0 ? Status.RECOVERING : Status.HEALTHY;
  }

  /** Orders the nodes that have the same {@code status}, the lowest value first. */
  long getTieBreaker(Status status, long nowNanos) {
    return switch (status) {
      case HEALTHY -> isLeader() ? 0 : 1;
      case RECOVERING -> holdDownEndNanos - nowNanos;
      case SLOW -> getLatencyNanos();
      case SUSPECT, UNREADY, ISOLATED -> 0;
      case UNRESPONSIVE -> nowNanos - lastResponseNanos;
    };
  }

  boolean isLeader() {
    return lastProbe == ProbeResult.LEADER;
  }

  boolean hasFailedProbe() {
    return !lastProbe.isReady();
  }

  /**
   * Returns how long the current probe has waited without any response from the node, beyond two
   * round trips.
   */
  long getProbeDelayNanos(long nowNanos) {
    long waitNanos = Math.min(nowNanos - probeStartNanos, nowNanos - lastResponseNanos);
    return isProbing ? waitNanos - 2 * getLatencyNanos() : 0;
  }

  /** Returns whether the node has enough samples to be compared with another. */
  boolean isMeasured() {
    return lastProbe.isReady() && latencies.getSampleCount() >= MIN_SAMPLE_COUNT;
  }

  long getLatencyNanos() {
    return latencies.getSampleCount() == 0
        ? DEFAULT_LATENCY_NANOS
        : latencies.getHighest(MIN_SAMPLE_COUNT - 1);
  }

  /** Returns the round trip without the node's load; {@code Long.MAX_VALUE} before any sample. */
  long getMinLatencyNanos() {
    return minLatencyNanos;
  }

  /** Returns whether the last probe was within {@code limitNanos}, but not yet the latency. */
  boolean hasOutdatedLatency(long limitNanos) {
    return isMeasured() && lastLatencyNanos < limitNanos && getLatencyNanos() >= limitNanos;
  }

  void requestProbes(int probeCount) {
    requestedProbeCount = Math.max(requestedProbeCount, probeCount);
  }

  /** Starts a probe if none is in flight, and one is requested or {@code intervalNanos} is over. */
  boolean tryStartProbe(long intervalNanos, long nowNanos) {
    if (isProbing || (requestedProbeCount == 0 && nowNanos - probeStartNanos < intervalNanos)) {
      return false;
    }
    isProbing = true;
    probeStartNanos = nowNanos;
    return true;
  }

  boolean hasRequestedProbe() {
    return requestedProbeCount > 0;
  }

  /** Returns the probe's latency. */
  long endProbe(ProbeResult result, long nowNanos) {
    long latencyNanos = nowNanos - probeStartNanos;
    isProbing = false;
    isSuspect = false;
    lastProbe = result;
    requestedProbeCount = Math.max(0, requestedProbeCount - 1);
    mayHaveRestarted |= result == ProbeResult.NO_RESPONSE || result == ProbeResult.UNREADY;
    if (result != ProbeResult.NO_RESPONSE) {
      lastResponseNanos = nowNanos;
      latencies.addSample(latencyNanos);
      lastLatencyNanos = latencyNanos;
      if (latencyNanos <= minLatencyNanos
          || nowNanos - minLatencyTimeNanos > MIN_LATENCY_LIFETIME_NANOS) {
        minLatencyNanos = latencyNanos;
        minLatencyTimeNanos = nowNanos;
      }
    }
    return latencyNanos;
  }

  long getIdleNanos(long nowNanos) {
    return nowNanos - lastResponseNanos;
  }

  void recordResponse(long nowNanos) {
    lastResponseNanos = nowNanos;
  }

  void recordFailure() {
    if (lastProbe.isReady()) {
      isSuspect = true;
      requestProbes(1);
    }
  }

  /**
   * A slow node stops being slow only when every sample is below {@code limitNanos}, or when it is
   * the fastest.
   */
  void compareLatency(long fastestNanos, long limitNanos) {
    if (isMeasured()) {
      long comparedNanos = isSlow ? latencies.getHighest(0) : getLatencyNanos();
      isSlow = comparedNanos > limitNanos && getLatencyNanos() > fastestNanos;
    }
  }

  boolean isEjected() {
    return isSlow || isSuspect || !lastProbe.isReady();
  }

  /**
   * The hold-down time doubles for a node that is ejected again soon after its return, which bounds
   * the cost of a fault that probes do not show. Failures in one burst count once.
   */
  void recordEjection(long nowNanos) {
    if (nowNanos - holdDownEndNanos >= MAX_HOLD_DOWN_NANOS) {
      holdDownNanos = MIN_HOLD_DOWN_NANOS;
    } else if (nowNanos - lastEjectionNanos >= MIN_HOLD_DOWN_NANOS / 2) {
      holdDownNanos = Math.min(2 * holdDownNanos, MAX_HOLD_DOWN_NANOS);
    }
    lastEjectionNanos = nowNanos;
  }

  /** The time is random, so that the clients of one node do not return together. */
  void startHoldDown(long warmUpNanos, RandomGenerator random, long nowNanos) {
    long maxNanos = Math.max(holdDownNanos, mayHaveRestarted ? warmUpNanos : 0);
    holdDownEndNanos = nowNanos + random.nextLong(holdDownNanos / 2, maxNanos);
    mayHaveRestarted = false;
  }
}
