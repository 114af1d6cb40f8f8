package dev.piton.client.routing;

import java.time.Duration;

/**
 * How each kind of client chooses among its nodes and retries. Every policy fails over to the other
 * nodes, and hedges short calls.
 */
public enum RoutingPolicy {
  /** Tries the nodes in the given order, and probes only those that have failed. */
  APPLICATION(Retry.NONE, Probing.AFTER_FAILURE, Duration.ZERO, 1),

  /** A store's client of one other store. */
  STORE_PEER(Retry.NONE, Probing.AFTER_FAILURE, Duration.ZERO, 1),

  HOST(Retry.NO_RESPONSE, Probing.WITH_CALLS, Duration.ofSeconds(10), 1),

  /**
   * A response to a read of main also serves the earlier readers. So with two connections, one that
   * stalls, after a lost packet or while BBR measures its round trip, delays nobody past the next
   * read.
   */
  REGION(Retry.NO_RESPONSE, Probing.CONTINUOUS, Duration.ofSeconds(10), 2),

  CENTRAL(Retry.UNAVAILABLE, Probing.CONTINUOUS, Duration.ZERO, 1);

  /** Which failures a call retries until its timeout. */
  enum Retry {
    NONE,
    /** Failures to get a response, which put no load on the upstream. */
    NO_RESPONSE,
    /** Also UNAVAILABLE responses. Only one tier does this, so retries do not multiply. */
    UNAVAILABLE
  }

  enum Probing {
    /** Measures no latency. */
    AFTER_FAILURE(0, 0, 500),

    /**
     * Calls drive the probes, so an idle client sends only keep-alives. Connections are not
     * replaced early: the handshakes of a thousand hosts would overload a cache that had paused.
     */
    WITH_CALLS(100, 1000, 500),

    /** A timer drives the probes of every node, and unresponsive connections are replaced. */
    CONTINUOUS(200, 200, 200);

    /** For the node that gets the calls. */
    final long intervalNanos;

    /** For the second node, and for the slow ones. */
    final long alternativeIntervalNanos;

    final long downIntervalNanos;

    Probing(long intervalMillis, long alternativeIntervalMillis, long downIntervalMillis) {
      this.intervalNanos = Duration.ofMillis(intervalMillis).toNanos();
      this.alternativeIntervalNanos = Duration.ofMillis(alternativeIntervalMillis).toNanos();
      this.downIntervalNanos = Duration.ofMillis(downIntervalMillis).toNanos();
    }
  }

  final Retry retry;
  final Probing probing;

  /** Clients return to a restarted node at random times within this, while its JVM is cold. */
  final long warmUpNanos;

  /** A read of main goes to the least busy of this many healthy nodes. */
  final int mainReadChoiceCount;

  RoutingPolicy(Retry retry, Probing probing, Duration warmUp, int mainReadChoiceCount) {
    this.retry = retry;
    this.probing = probing;
    this.warmUpNanos = warmUp.toNanos();
    this.mainReadChoiceCount = mainReadChoiceCount;
  }

  public boolean isProbedContinuously() {
    return probing == Probing.CONTINUOUS;
  }
}
