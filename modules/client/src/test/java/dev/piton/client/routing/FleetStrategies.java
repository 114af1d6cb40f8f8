package dev.piton.client.routing;

import dev.piton.client.routing.FleetModel.Host;
import dev.piton.client.routing.FleetModel.RequestType;
import dev.piton.client.routing.FleetModel.Strategy;
import dev.piton.client.transport.Call;
import dev.piton.client.transport.ProbeResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The product's choice of a cache, and the alternatives to it, for a {@link FleetModel}. */
final class FleetStrategies {
  private FleetStrategies() {}

  /** Always the host's first cache. */
  static Strategy createFixed(Host host) {
    return (type, onResponse) -> host.sendRequest(host.caches.getFirst(), type, onResponse);
  }

  /** Drives an {@link EndpointSelector} as {@link Router} does. */
  static final class Selector implements Strategy {
    private final Host host;
    private final EndpointSelector<Integer> selector;

    Selector(Host host) {
      this.host = host;
      this.selector =
          new EndpointSelector<>(
              RoutingPolicy.HOST, () -> (long) (host.model.nowMillis * 1e6), host.model.random);
      selector.replaceEndpoints(host.caches);
    }

    @Override
    public void sendCall(RequestType type, Runnable onResponse) {
      int cache = selector.rankEndpoints(Call.Kind.valueOf(type.name())).getFirst();
      host.sendRequest(
          cache,
          type,
          () -> {
            selector.recordResponse(cache);
            onResponse.run();
          });
      sendDueProbes();
    }

    private void sendDueProbes() {
      for (int cache : selector.startDueProbes()) {
        host.sendRequest(
            cache,
            RequestType.PROBE,
            () -> {
              if (selector.recordProbe(cache, ProbeResult.READY)) {
                sendDueProbes();
              }
            });
      }
    }
  }

  /**
   * The cheaper of two random caches, by a peak-sensitive average of each request type's latency
   * times the outstanding requests. The average decays, so that a cache is tried again.
   */
  static final class ChoiceOfTwo implements Strategy {
    private static final double DECAY_MILLIS = 10_000;

    private static final class Load {
      double latencyMillis;
      double updateMillis;
      int pendingCount;
    }

    private final Host host;
    private final List<Load> loads = new ArrayList<>();

    ChoiceOfTwo(Host host) {
      this.host = host;
      while (loads.size() < 2 * host.caches.size()) {
        loads.add(new Load());
      }
    }

    @Override
    public void sendCall(RequestType type, Runnable onResponse) {
      Collections.shuffle(host.caches, host.model.random);
      int cache =
          Collections.min(
              host.caches.subList(0, 2),
              Comparator.comparingDouble(one -> computeCost(getLoad(one, type))));
      Load load = getLoad(cache, type);
      double startMillis = host.model.nowMillis;
      load.pendingCount++;
      host.sendRequest(
          cache,
          type,
          () -> {
            double millis = host.model.nowMillis - startMillis;
            load.latencyMillis =
                Math.max(millis, millis + (load.latencyMillis - millis) * computeWeight(load));
            load.updateMillis = host.model.nowMillis;
            load.pendingCount--;
            onResponse.run();
          });
    }

    private Load getLoad(int cache, RequestType type) {
      return loads.get(2 * cache + (type == RequestType.MAIN ? 0 : 1));
    }

    private double computeWeight(Load load) {
      return Math.exp((load.updateMillis - host.model.nowMillis) / DECAY_MILLIS);
    }

    private double computeCost(Load load) {
      return load.latencyMillis * computeWeight(load) * (load.pendingCount + 1);
    }
  }

  /**
   * In the manner of Prequal: each call probes up to three random caches, and uses the recent probe
   * with the lowest latency among those whose requests in flight are not in the top sixth.
   */
  static final class ProbePool implements Strategy {
    private record Probe(int cache, double endMillis, double latencyMillis, int inFlightCount) {}

    private final Host host;
    private final List<Probe> pool = new ArrayList<>();

    ProbePool(Host host) {
      this.host = host;
    }

    @Override
    public void sendCall(RequestType type, Runnable onResponse) {
      double startMillis = host.model.nowMillis;
      Collections.shuffle(host.caches, host.model.random);
      pool.removeIf(probe -> probe.endMillis() < startMillis - 1000);
      host.sendRequest(pool.size() < 2 ? host.caches.getFirst() : chooseCache(), type, onResponse);
      for (int cache : host.caches.subList(0, Math.min(3, host.caches.size()))) {
        int inFlightCount = host.model.getInFlightCount(cache);
        host.sendRequest(
            cache,
            RequestType.PROBE,
            () -> {
              double endMillis = host.model.nowMillis;
              pool.add(new Probe(cache, endMillis, endMillis - startMillis, inFlightCount));
              pool.subList(0, Math.max(0, pool.size() - 16)).clear();
            });
      }
    }

    private int chooseCache() {
      Probe chosen =
          pool.stream()
              .sorted(Comparator.comparingInt(Probe::inFlightCount))
              .limit(Math.ceilDiv(5 * pool.size(), 6))
              .min(Comparator.comparingDouble(Probe::latencyMillis))
              .orElseThrow();
      pool.remove(chosen);
      return chosen.cache();
    }
  }

  /** Sends each read of main to the host's first two caches, and a fetch to the last winner. */
  static final class Duplication implements Strategy {
    private final Host host;
    private int winner;

    Duplication(Host host) {
      this.host = host;
      this.winner = host.caches.getFirst();
    }

    @Override
    public void sendCall(RequestType type, Runnable onResponse) {
      if (type == RequestType.FETCH) {
        host.sendRequest(winner, type, onResponse);
        return;
      }
      int[] responseCount = {0};
      for (int cache : host.caches.subList(0, 2)) {
        host.sendRequest(
            cache,
            type,
            () -> {
              if (responseCount[0]++ == 0) {
                winner = cache;
                onResponse.run();
              }
            });
      }
    }
  }
}
