package dev.piton.sim.network;

import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * The proxied links of a local cluster: the round trip between regions, slow senders and
 * partitions. Thread-safe.
 */
public final class SimulatedNetwork implements AutoCloseable {
  /** A node, or a set of hosts that share their fate. */
  public record Endpoint(String name, int region) {}

  /** A partition or a delay in force. */
  public interface NetworkFault {
    void heal();
  }

  private record Route(Endpoint from, Endpoint to, int port) {}

  private record Delay(Predicate<Endpoint> isSender, long nanos) {}

  private final List<Delay> delays = new CopyOnWriteArrayList<>();
  private final Map<Route, NetworkLink> links = new HashMap<>();
  private final List<BiPredicate<Endpoint, Endpoint>> blockedPaths = new CopyOnWriteArrayList<>();
  private final LongAdder crossRegionBytes = new LongAdder();
  private volatile RegionDelays regionDelays = RegionDelays.ofRoundTrip(Duration.ZERO);

  /** Sets the round trip between any two regions; it starts at zero. */
  public void setRoundTrip(Duration roundTrip) {
    setRegionDelays(RegionDelays.ofRoundTrip(roundTrip));
  }

  public void setRegionDelays(RegionDelays regionDelays) {
    this.regionDelays = regionDelays;
  }

  public long getCrossRegionBytes() {
    return crossRegionBytes.sum();
  }

  /** Returns the loopback port that {@code from} uses to reach {@code port} of {@code to}. */
  public synchronized int openLink(Endpoint from, Endpoint to, int port) throws IOException {
    Route route = new Route(from, to, port);
    NetworkLink link = links.get(route);
    if (link == null) {
      // The few links between servers must not queue for a carrier thread behind busy jobs.
      ThreadFactory threads =
          from.name().startsWith("host")
              ? Thread.ofVirtual().factory()
              : Thread.ofPlatform().daemon().name("link").factory();
      link =
          new NetworkLink(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
              new RouteConditions(from, to),
              threads);
      links.put(route, link);
    }
    return link.getPort();
  }

  /** Blocks traffic between the endpoints that {@code isInside} accepts and all others. */
  public NetworkFault startPartition(Predicate<Endpoint> isInside, TraceEvent.Direction direction) {
    BiPredicate<Endpoint, Endpoint> isBlocked =
        (sender, receiver) ->
            isInside.test(sender) != isInside.test(receiver)
                && switch (direction) {
                  case BOTH -> true;
                  case INBOUND -> isInside.test(receiver);
                  case OUTBOUND -> isInside.test(sender);
                };
    blockedPaths.add(isBlocked);
    return () -> blockedPaths.remove(isBlocked);
  }

  /** Adds {@code duration} to everything that the endpoints that {@code isSender} accepts send. */
  public NetworkFault startDelay(Predicate<Endpoint> isSender, Duration duration) {
    Delay delay = new Delay(isSender, duration.toNanos());
    delays.add(delay);
    return () -> delays.remove(delay);
  }

  @Override
  public synchronized void close() throws IOException {
    for (NetworkLink link : links.values()) {
      link.close();
    }
  }

  private final class RouteConditions implements NetworkLink.Conditions {
    private final Endpoint from;
    private final Endpoint to;

    RouteConditions(Endpoint from, Endpoint to) {
      this.from = from;
      this.to = to;
    }

    @Override
    public long getDelayNanos(boolean isForward) {
      Endpoint sender = isForward ? from : to;
      long nanos = regionDelays.getDelayNanos(sender.region(), (isForward ? to : from).region());
      for (Delay delay : delays) {
        nanos += delay.isSender().test(sender) ? delay.nanos() : 0;
      }
      return nanos;
    }

    @Override
    public boolean isBlocked(boolean isForward) {
      return blockedPaths.stream()
          .anyMatch(rule -> isForward ? rule.test(from, to) : rule.test(to, from));
    }

    @Override
    public void countBytes(int byteCount) {
      if (from.region() != to.region()) {
        crossRegionBytes.add(byteCount);
      }
    }
  }
}
