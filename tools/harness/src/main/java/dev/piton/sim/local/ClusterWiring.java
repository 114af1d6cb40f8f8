package dev.piton.sim.local;

import dev.piton.cluster.LocalCluster;
import dev.piton.cluster.LocalNode;
import dev.piton.config.HostPort;
import dev.piton.config.NodeConfig;
import dev.piton.config.Role;
import dev.piton.sim.network.SimulatedNetwork;
import dev.piton.sim.network.SimulatedNetwork.Endpoint;
import dev.piton.sim.trace.FaultTarget;
import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Routes a link through the simulated network if it crosses regions or if one of the trace's faults
 * can cut or delay it. Every other link stays direct, and costs nothing.
 */
record ClusterWiring(
    LocalCluster cluster, SimulatedNetwork network, List<TraceEvent.Fault> faults) {
  static Endpoint toEndpoint(LocalNode node) {
    return new Endpoint(node.name(), node.region());
  }

  /** Host processes are numbered region by region, but trace hosts round-robin. */
  String getHostName(int host) {
    int hostsPerRegion = cluster.getShape().hostsPerRegion();
    return "host-"
        + (hostsPerRegion == 0
            ? host
            : host % TraceEvent.REGION_COUNT * hostsPerRegion + host / TraceEvent.REGION_COUNT);
  }

  /** Rewrites the configuration of every node. */
  void rewireNodes() throws IOException {
    List<LocalNode> nodes = cluster.getNodes();
    for (LocalNode node : nodes) {
      Endpoint from = toEndpoint(node);
      cluster.updateConfig(
          node.name(),
          config ->
              node.role() == Role.STORE
                  ? config.withStores(
                      peer -> peer.name().equals(node.name()) ? peer : routePeer(from, peer))
                  : config.withUpstreams(
                      nodes.stream()
                          .filter(upstream -> config.upstreams().contains(upstream.tlsUrl()))
                          .map(upstream -> routeUrl(from, toEndpoint(upstream), upstream.tlsUrl()))
                          .toList()));
    }
  }

  /** Returns the upstream URLs of a host that runs in this process. */
  List<String> routeHost(int host, List<LocalNode> regionCaches) {
    int region = Math.floorMod(host, TraceEvent.REGION_COUNT);
    // Hosts that no fault names share their links' listeners, though not their connections.
    Endpoint from = new Endpoint(isFaultTarget(host) ? "host-" + host : "hosts", region);
    return regionCaches.stream()
        .filter(cache -> cache.region() == region)
        .map(cache -> routeUrl(from, toEndpoint(cache), cache.tlsUrl()).toString())
        .toList();
  }

  /** Returns the stores' URLs, separated by commas, for a client in {@code region}. */
  String routeStores(int region) {
    Endpoint from = new Endpoint("hosts", region);
    return cluster.getNodes(Role.STORE).stream()
        .map(store -> routeUrl(from, toEndpoint(store), store.url()).toString())
        .collect(Collectors.joining(","));
  }

  private NodeConfig.StorePeer routePeer(Endpoint from, NodeConfig.StorePeer peer) {
    Endpoint to = new Endpoint(peer.name(), peer.region());
    HostPort raftAddress =
        new HostPort(peer.raftAddress().host(), routePort(from, to, peer.raftAddress().port()));
    return new NodeConfig.StorePeer(
        peer.name(), raftAddress, routeUrl(from, to, peer.url()), peer.region());
  }

  private URI routeUrl(Endpoint from, Endpoint to, URI url) {
    return new HostPort(url.getHost(), routePort(from, to, url.getPort())).toUrl(url.getScheme());
  }

  private int routePort(Endpoint from, Endpoint to, int port) {
    try {
      return from.region() != to.region() || mayBeFaulty(from) || mayBeFaulty(to)
          ? network.openLink(from, to, port)
          : port;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean mayBeFaulty(Endpoint endpoint) {
    return faults.stream()
        .filter(ClusterWiring::affectsNetwork)
        .anyMatch(fault ->
            switch (fault.target().kind()) {
              case STORE_LEADER, STORE_FOLLOWER -> endpoint.name().startsWith("store-");
              case CENTRAL_CACHE -> endpoint.name().startsWith("central-");
              case REGION_CACHE ->
                  endpoint.name().startsWith("region-")
                      && endpoint.region() == fault.target().index();
              case HOST -> endpoint.name().equals(getHostName(fault.target().index()));
              // A region's partition cuts only links that cross regions.
              case REGION ->
                  fault.action() == TraceEvent.FaultAction.SLOW
                      && endpoint.region() == fault.target().index();
            });
  }

  private static boolean affectsNetwork(TraceEvent.Fault fault) {
    return fault.includesAction(TraceEvent.FaultAction.PARTITION)
        || fault.action() == TraceEvent.FaultAction.SLOW;
  }

  private boolean isFaultTarget(int host) {
    return faults.stream()
        .anyMatch(fault ->
            affectsNetwork(fault)
                && fault.target().equals(new FaultTarget(FaultTarget.Kind.HOST, host)));
  }
}
