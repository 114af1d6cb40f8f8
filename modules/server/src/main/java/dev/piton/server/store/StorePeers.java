package dev.piton.server.store;

import static java.util.Objects.requireNonNull;

import dev.piton.client.ClientOptions;
import dev.piton.client.HttpTransport;
import dev.piton.client.PitonClient;
import dev.piton.client.routing.RoutingPolicy;
import dev.piton.config.NodeConfig;
import dev.piton.config.StoreLayout;
import dev.piton.consensus.Voter;
import dev.piton.model.PitonException;
import dev.piton.server.endpoint.NodeStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Clients of the other stores. Thread-safe. */
public final class StorePeers implements LeadershipHandover.Peers, AutoCloseable {
  /**
   * Below the time that a central cache waits for a store, so that the store's own error arrives.
   */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final HttpTransport transport;
  private final Map<String, PitonClient> clients = new ConcurrentHashMap<>();
  private final UnreachablePeers unreachablePeers = new UnreachablePeers();
  private volatile NodeConfig config;
  private volatile boolean isClosed;

  public StorePeers(NodeConfig config, HttpTransport transport) {
    this.transport = transport;
    this.config = config;
    updatePeers(config);
  }

  /** Calls must not overlap. */
  public void updatePeers(NodeConfig newConfig) {
    Set<String> removedNames = new HashSet<>(clients.keySet());
    for (NodeConfig.StorePeer peer : newConfig.getRaft().stores()) {
      List<String> urls = List.of(peer.url().toString());
      if (removedNames.remove(peer.name())) {
        getClient(peer.name()).replaceUrls(urls);
      } else if (!peer.name().equals(newConfig.name())) {
        ClientOptions options =
            ClientOptions.ofNode(
                newConfig.name(), urls, newConfig.epoch(), RoutingPolicy.STORE_PEER, TIMEOUT);
        clients.put(peer.name(), new PitonClient(options, transport));
      }
    }
    removedNames.forEach(name -> requireNonNull(clients.remove(name)).close());
    config = newConfig;
  }

  /** Probes every peer. The responses also report revoked token keys. */
  public void probePeers() {
    for (NodeConfig.StorePeer peer : config.getRaft().stores()) {
      PitonClient client = clients.get(peer.name());
      if (client != null) {
        client.probeNodes();
        unreachablePeers.startCheck(
            peer.name(),
            peer.url(),
            () ->
                !isClosed
                    && config.getRaft().stores().contains(peer)
                    && client.hasEveryProbeFailed());
      }
    }
  }

  /** Returns the peers to which a write cannot be forwarded. Does not block. */
  public Set<String> getUnreachableNames() {
    return unreachablePeers.getNames();
  }

  @Override
  public Set<String> getNames() {
    return Collections.unmodifiableSet(clients.keySet());
  }

  /** Returns a configured store, which may be this one. {@code name} comes from an operator. */
  Voter getConfiguredVoter(String name) {
    return StoreSettings.listConfiguredVoters(config).stream()
        .filter(voter -> voter.nodeId().equals(name))
        .findFirst()
        .orElseThrow(() ->
            PitonException.invalidRequest(
                "store=%s is not in the configuration of store=%s"
                    .formatted(PitonException.quoteValue(name), config.name())));
  }

  /** Returns the layout of {@code voterNames} by this store's configuration. */
  StoreLayout getLayout(Collection<String> voterNames) {
    Map<String, Integer> regions = new HashMap<>();
    config.getRaft().stores().forEach(peer -> regions.put(peer.name(), peer.region()));
    return StoreLayout.of(voterNames, regions);
  }

  @Override
  public boolean isInLeaderRegion() {
    NodeConfig current = config;
    return Objects.equals(current.getRaft().leaderRegion(), current.region());
  }

  /** Like {@link #getClient}, but an unknown name is the operator's mistake. */
  public PitonClient getNamedClient(String name) {
    return getClient(getConfiguredVoter(name).nodeId());
  }

  public PitonClient getClient(String name) {
    PitonClient client = clients.get(name);
    if (client == null) {
      throw PitonException.unavailable("store=" + name + " is not in this node's configuration");
    }
    return client;
  }

  /** The peers are asked in parallel. */
  @Override
  public List<NodeStatus> readStatuses(Collection<String> names) {
    List<Future<NodeStatus>> responses;
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      responses =
          names.stream()
              .map(name ->
                  executor.submit(() -> getClient(name).getJson("/v1/status", NodeStatus.class)))
              .toList();
    }
    return responses.stream()
        .filter(response -> response.state() == Future.State.SUCCESS)
        .map(Future::resultNow)
        .toList();
  }

  @Override
  public void close() {
    isClosed = true;
    clients.values().forEach(PitonClient::close);
  }
}
