package dev.piton.sim.local;

import dev.piton.api.Deadline;
import dev.piton.client.PitonClient;
import dev.piton.cluster.LocalCluster;
import dev.piton.config.NodeConfig.StorePeer;
import dev.piton.model.ErrorReason;
import dev.piton.model.PitonException;
import dev.piton.sim.run.Tasks;
import dev.piton.sim.trace.TraceEvent.FaultAction;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds and removes stores as docs/operations.md tells an operator to. Between faults the voters are
 * the initial ones, and the spare stores are stopped. Not thread-safe.
 */
final class StoreMembership {
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration LEADER_POLL_INTERVAL = Duration.ofMillis(50);

  private final LocalCluster cluster;
  private final List<NodeProcess> initialVoters;
  private final List<NodeProcess> spares;
  private final List<NodeProcess> voters;

  /** By store: its routes to every store, the spares included. */
  private final Map<String, List<StorePeer>> peersByStore = new HashMap<>();

  /** Removes {@code spares} from the configuration of the voters. */
  StoreMembership(LocalCluster cluster, List<NodeProcess> initialVoters, List<NodeProcess> spares)
      throws IOException {
    this.cluster = cluster;
    this.initialVoters = initialVoters;
    this.spares = spares;
    voters = new ArrayList<>(initialVoters);
    Stream.concat(initialVoters.stream(), spares.stream())
        .map(NodeProcess::getName)
        .forEach(name -> peersByStore.put(name, cluster.readConfig(name).getRaft().stores()));
    deployConfiguration();
  }

  /** Returns the one of {@code stores} that leads, or null if none does within a timeout. */
  static @Nullable NodeProcess findLeader(List<NodeProcess> stores) throws InterruptedException {
    Deadline deadline = Deadline.after(LEADER_TIMEOUT);
    while (!deadline.isExpired()) {
      for (NodeProcess store : stores) {
        if (store.getMonitor().isLeader()) {
          return store;
        }
      }
      Thread.sleep(LEADER_POLL_INTERVAL);
    }
    return null;
  }

  static NodeProcess requireLeader(List<NodeProcess> stores)
      throws IOException, InterruptedException {
    NodeProcess leader = findLeader(stores);
    if (leader == null) {
      throw new IOException(
          "stores=%s elected no leader in %d s"
              .formatted(
                  stores.stream().map(NodeProcess::getName).toList(), LEADER_TIMEOUT.toSeconds()));
    }
    return leader;
  }

  /** Returns the voters, the longest-serving first. */
  List<NodeProcess> getVoters() {
    return List.copyOf(voters);
  }

  List<NodeProcess> getInitialVoters() {
    return initialVoters;
  }

  List<NodeProcess> getSpares() {
    return spares;
  }

  /** Starts {@code store} with an empty disk, and makes it a voter. */
  void addVoter(NodeProcess store, List<NodeProcess> reachableVoters)
      throws IOException, InterruptedException {
    voters.add(store);
    deployConfiguration();
    store.restart(FaultAction.WIPE, 0);
    sendCommand("add", store, reachableVoters);
  }

  /** Throws unless the stores refuse to add {@code store}, because a voter is not current. */
  void requireRefusedAddition(NodeProcess store, List<NodeProcess> reachableVoters)
      throws IOException, InterruptedException {
    voters.add(store);
    deployConfiguration();
    store.restart(FaultAction.WIPE, 0);
    try {
      sendCommand("add", store, reachableVoters, true);
    } catch (GrowthRefusedException e) {
      store.kill();
      voters.remove(store);
      deployConfiguration();
      return;
    }
    throw new IllegalStateException(
        "store=" + store.getName() + " was added while a voter was absent");
  }

  private static final class GrowthRefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    GrowthRefusedException(PitonException cause) {
      super(cause);
    }
  }

  /** Removes {@code store} from the voters, and stops it. */
  void removeVoter(NodeProcess store, List<NodeProcess> reachableVoters)
      throws IOException, InterruptedException {
    sendCommand("remove", store, reachableVoters);
    store.kill();
    voters.remove(store);
    deployConfiguration();
  }

  /** Returns to the initial voters. Every voter must be running. */
  void restoreVoters() throws IOException, InterruptedException {
    for (NodeProcess store : initialVoters) {
      if (!voters.contains(store)) {
        addVoter(store, getVoters());
      }
    }
    Tasks.runAll(getVoters(), NodeProcess::waitUntilReady);
    for (NodeProcess store : spares) {
      if (voters.contains(store)) {
        removeVoter(store, getVoters());
      }
    }
  }

  private void sendCommand(String operation, NodeProcess store, List<NodeProcess> reachableVoters)
      throws InterruptedException {
    sendCommand(operation, store, reachableVoters, false);
  }

  private void sendCommand(
      String operation,
      NodeProcess store,
      List<NodeProcess> reachableVoters,
      boolean expectsRefusal)
      throws InterruptedException {
    String urls =
        reachableVoters.stream()
            .map(voter -> voter.node().url().toString())
            .collect(Collectors.joining(","));
    try (PitonClient client = PitonClient.connect(urls, cluster.getToken())) {
      // A command is rejected until the stores have reloaded their files and report being ready.
      Tasks.retryRejected(() -> {
        if (operation.equals("remove") && store.getMonitor().isLeader()) {
          client.postJson(client.getCaller(), "/v1/stores/handover", Map.of(), Map.class);
        }
        try {
          return client.postJson(
              client.getCaller(),
              "/v1/stores/" + operation,
              Map.of("name", store.getName(), "allow_region_majority", true),
              Map.class);
        } catch (PitonException e) {
          throw expectsRefusal && e.getReason() == ErrorReason.VOTER_NOT_CURRENT
              ? new GrowthRefusedException(e)
              : e;
        }
      });
    }
  }

  private void deployConfiguration() throws IOException {
    Set<String> names = voters.stream().map(NodeProcess::getName).collect(Collectors.toSet());
    for (String name : names) {
      List<StorePeer> peers =
          peersByStore.getOrDefault(name, List.of()).stream()
              .filter(peer -> names.contains(peer.name()))
              .toList();
      cluster.updateConfig(name, config -> config.withStores(peers));
    }
  }
}
