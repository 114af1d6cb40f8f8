package dev.piton.sim.local;

import static java.util.Objects.requireNonNull;

import dev.piton.api.RequestContext;
import dev.piton.cache.objects.SharedObjectPool;
import dev.piton.client.ClientOptions;
import dev.piton.client.HttpTransport;
import dev.piton.client.PitonClient;
import dev.piton.client.routing.RoutingPolicy;
import dev.piton.cluster.LocalNode;
import dev.piton.config.Role;
import dev.piton.security.TlsContexts;
import dev.piton.sim.run.SimulatedHost;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The hosts of a trace: packed into this JVM, or clients of host processes. */
final class HostFleet implements AutoCloseable {

  /** Small enough that the warm-up exercises misses as well as hits. */
  private static final long WARM_UP_CACHE_BYTES = 512 << 10;

  private final ClusterWiring wiring;
  private final HttpTransport transport;
  private final List<LocalNode> regionCaches;
  private final String epoch;
  private final SharedObjectPool objectPool = new SharedObjectPool();
  private final Map<Integer, SimulatedHost> hosts = new TreeMap<>();
  private final Map<Integer, PackedHost> packedHosts = new TreeMap<>();
  private final List<PitonClient> clients = new ArrayList<>();

  HostFleet(ClusterWiring wiring) throws IOException {
    this.wiring = wiring;
    transport =
        new HttpTransport(
            TlsContexts.createNodeContext(wiring.cluster().issueHostKeys("packed-hosts")));
    regionCaches = wiring.cluster().getNodes(Role.REGION);
    epoch = wiring.cluster().readConfig(regionCaches.getFirst().name()).epoch();
  }

  void addPackedHost(int number, long cacheBytes) {
    PackedHost host = createPackedHost(number, cacheBytes);
    packedHosts.put(number, host);
    hosts.put(number, host.getHost());
  }

  void addProcessHost(int number) {
    LocalNode node = wiring.cluster().getNode(wiring.getHostName(number));
    String url = "unix://" + node.socket();
    PitonClient client =
        new PitonClient(ClientOptions.of(url, wiring.cluster().getToken()), transport);
    clients.add(client);
    hosts.put(number, new SimulatedHost(number, client, url, node.url()));
  }

  /** Returns a host that is not part of the trace, which the caller closes. */
  PackedHost createWarmUpHost(int index) {
    return createPackedHost(-1 - index, WARM_UP_CACHE_BYTES);
  }

  private PackedHost createPackedHost(int number, long cacheBytes) {
    ClientOptions options =
        ClientOptions.ofNode(
            "host-" + number,
            wiring.routeHost(number, regionCaches),
            epoch,
            RoutingPolicy.HOST,
            RequestContext.TIMEOUT);
    return new PackedHost(
        number, () -> new PitonClient(options, transport), cacheBytes, objectPool);
  }

  SimulatedHost getHost(int number) {
    return requireNonNull(hosts.get(number));
  }

  List<SimulatedHost> getHosts() {
    return List.copyOf(hosts.values());
  }

  Collection<PackedHost> getPackedHosts() {
    return packedHosts.values();
  }

  Map<String, Double> readPackedCounters() {
    Map<String, Double> totals = new HashMap<>();
    for (PackedHost host : packedHosts.values()) {
      host.addCounters(totals);
    }
    return totals;
  }

  @Override
  public void close() {
    packedHosts.values().forEach(PackedHost::close);
    clients.forEach(PitonClient::close);
    transport.close();
  }
}
