package dev.piton.sim.local;

import dev.piton.api.Caller;
import dev.piton.api.Repository;
import dev.piton.client.PitonClient;
import dev.piton.cluster.ClusterShape;
import dev.piton.cluster.LocalCluster;
import dev.piton.config.Role;
import dev.piton.sim.network.SimulatedNetwork;
import dev.piton.sim.run.NodeMonitor;
import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A cluster that starts with an empty repository, for workloads that are not traces: 3 stores, a
 * central cache, a cache in each region, and packed hosts. Thread-safe.
 *
 * @param hosts host N is in region N mod 3
 * @param storeClients for each region, a client that bypasses every cache
 */
public record EmptyCluster(
    List<Repository> hosts,
    List<Repository> storeClients,
    Caller caller,
    List<NodeMonitor> stores) {
  private static final ClusterShape SHAPE = ClusterShape.of(3, 1, TraceEvent.REGION_COUNT, 1, 0);
  private static final long HOST_CACHE_BYTES = 1 << 20;

  /** Work that needs a running cluster. */
  public interface Workload<T> {
    T run(EmptyCluster cluster) throws IOException, InterruptedException;
  }

  /** Runs {@code workload} on a new cluster. No node is running when this returns or throws. */
  public static <T> T runWorkload(
      Path executable, Path directory, int hostCount, Duration roundTrip, Workload<T> workload)
      throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.create(directory, SHAPE);
    List<PitonClient> clients = new ArrayList<>();
    try (SimulatedNetwork network = new SimulatedNetwork()) {
      ClusterWiring wiring = new ClusterWiring(cluster, network, List.of());
      wiring.rewireNodes();
      cluster.start(ClusterProcesses.createLauncher(executable));
      network.setRoundTrip(roundTrip);
      for (int region = 0; region < TraceEvent.REGION_COUNT; region++) {
        clients.add(PitonClient.connect(wiring.routeStores(region), cluster.getToken()));
      }
      try (HostFleet fleet = new HostFleet(wiring)) {
        List<Repository> hosts = new ArrayList<>();
        for (int number = 0; number < hostCount; number++) {
          fleet.addPackedHost(number, HOST_CACHE_BYTES);
          hosts.add(Objects.requireNonNull(fleet.getHost(number).getRepository()));
        }
        return workload.run(
            new EmptyCluster(
                List.copyOf(hosts),
                List.copyOf(clients),
                clients.getFirst().getCaller(),
                cluster.getNodes(Role.STORE).stream()
                    .map(store -> new NodeMonitor(store.url(), cluster.getToken()))
                    .toList()));
      }
    } finally {
      clients.forEach(PitonClient::close);
      ClusterProcesses.killCluster(cluster);
    }
  }

  /** Returns each counter, summed over the stores. */
  public Map<String, Double> readStoreCounters() throws IOException {
    Map<String, Double> totals = new HashMap<>();
    for (NodeMonitor store : stores) {
      store.readCounters().forEach((name, value) -> totals.merge(name, value, Double::sum));
    }
    return totals;
  }
}
