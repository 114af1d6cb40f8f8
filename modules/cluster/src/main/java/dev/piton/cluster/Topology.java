package dev.piton.cluster;

import dev.piton.config.NodeConfig;
import dev.piton.config.NodeConfig.Raft;
import dev.piton.config.NodeConfig.StorePeer;
import dev.piton.config.Role;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * A cluster's nodes. The only place that decides who connects to whom.
 *
 * @param minRoundTrips by region with local reads
 */
record Topology(List<NodeSpec> nodes, Map<Integer, Duration> minRoundTrips) {
  static final int MAX_STORE_COUNT = 9;

  Topology {
    nodes = List.copyOf(nodes);
    minRoundTrips = Map.copyOf(minRoundTrips);
  }

  List<URI> getUpstreams(NodeSpec node) {
    return nodes.stream().filter(node::hasUpstream).map(NodeSpec::getTlsUrl).toList();
  }

  NodeConfig createConfig(NodeSpec node, String epoch, NodeDirectory directory) {
    Raft raft =
        node.raftListen() == null
            ? null
            : new Raft(
                node.raftListen(),
                directory.getRaftKeyStore(),
                directory.getRaftTrustStore(),
                getStorePeers(),
                List.of(),
                minRoundTrips);
    return new NodeConfig(
        node.name(),
        node.role(),
        node.region(),
        epoch,
        node.dataDirectory(),
        node.listeners(),
        getUpstreams(node),
        raft,
        directory.getKeyFiles(),
        node.capacity());
  }

  private List<StorePeer> getStorePeers() {
    return nodes.stream()
        .filter(node -> node.role() == Role.STORE)
        .map(node -> new StorePeer(node.name(), node.getRaftAddress(), node.getTlsUrl()))
        .toList();
  }
}
