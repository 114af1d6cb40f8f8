package dev.piton.cluster;

import dev.piton.config.BucketConfig;
import dev.piton.config.NodeConfig;
import dev.piton.config.NodeConfig.Raft;
import dev.piton.config.NodeConfig.StorePeer;
import dev.piton.config.Role;
import dev.piton.config.StoreLayout;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A cluster's nodes. The only place that decides who connects to whom. */
record Topology(
    List<NodeSpec> nodes, @Nullable Integer leaderRegion, @Nullable BucketConfig bucket) {
  static final int MAX_STORE_COUNT = 9;

  Topology {
    nodes = List.copyOf(nodes);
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
                leaderRegion);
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

  StoreLayout getStoreLayout() {
    return new StoreLayout(getStorePeers().stream().map(StorePeer::region).toList());
  }

  List<Integer> listCentralRegions() {
    return nodes.stream()
        .filter(node -> node.role() == Role.CENTRAL)
        .map(NodeSpec::region)
        .toList();
  }

  private List<StorePeer> getStorePeers() {
    return nodes.stream()
        .filter(node -> node.role() == Role.STORE)
        .map(node ->
            new StorePeer(node.name(), node.getRaftAddress(), node.getTlsUrl(), node.region()))
        .toList();
  }
}
