package dev.piton.api.visibility;

import static dev.piton.api.visibility.VisibilityFixtures.convertMillis;

import dev.piton.api.VisibilityPolicy;
import java.util.List;

/** Injects faults at random times. */
final class VisibilityFaultInjector {
  private final SimulatedCluster cluster;
  private final Scenario scenario;
  private final EventLoop loop;
  private List<FaultKind> enabledKinds = List.of();
  private List<? extends SimulatedNode> freezableNodes = List.of();

  VisibilityFaultInjector(SimulatedCluster cluster, Scenario scenario) {
    this.cluster = cluster;
    this.scenario = scenario;
    loop = cluster.context.loop();
    loop.repeatTask(
        convertMillis(loop.drawElement(List.of(100, 300, 700))),
        () -> {
          if (!enabledKinds.isEmpty()) {
            injectFault(loop.drawElement(enabledKinds));
          }
        });
  }

  /** The machines of one tier may freeze, any number of times and also together. */
  void startFaults(List<FaultKind> kinds) {
    enabledKinds = kinds;
    freezableNodes =
        cluster.context.hasFault(InjectedFault.JOINT_FREEZE)
            ? cluster.nodes
            : loop.drawElement(
                List.of(
                    cluster.stores, cluster.centralCaches, cluster.regionCaches, cluster.hosts));
    cluster.setFailoverProbability(loop.drawElement(List.of(0.0, 0.05)));
    cluster.context.network().setStallProbability(loop.drawElement(List.of(0.0, 0.0, 0.01)));
  }

  void stopFaults() {
    enabledKinds = List.of();
    cluster.context.network().setStallProbability(0);
  }

  private void injectFault(FaultKind kind) {
    switch (kind) {
      case FREEZE -> freezeNodes();
      case PAUSE -> drawNode().getMachine().pauseFor(drawDurationNanos());
      case PARTITION -> drawNode().getMachine().disconnectFor(drawDurationNanos());
      case RESTART -> restartNode(drawNode());
      case HANDOVER -> electLeader();
      case ABORTED_HANDOVER -> abortHandover();
      case DEPOSED_LEADER -> deposeLeader();
      case POLICY_CHANGE -> configurePolicy();
      case SHORTER_PATHS -> shortenPaths();
    }
  }

  private SimulatedNode drawNode() {
    return loop.drawChance(0.3) ? cluster.raft.getLeader() : loop.drawElement(cluster.nodes);
  }

  private long drawDurationNanos() {
    return loop.drawUpTo(convertMillis(loop.drawElement(List.of(5, 50, 200, 800))));
  }

  private void freezeNodes() {
    long durationNanos = drawDurationNanos();
    for (SimulatedNode node : freezableNodes) {
      if (loop.drawChance(0.5)) {
        node.getMachine().freezeFor(durationNanos);
      }
    }
  }

  private void restartNode(SimulatedNode node) {
    node.restartNode();
    if (node.equals(cluster.raft.getLeader())) {
      loop.scheduleTask(drawDurationNanos(), this::electLeader);
    }
  }

  private void electLeader() {
    cluster.raft.electLeader(loop.drawElement(cluster.stores));
  }

  /** The old leader still has its clients, but no longer hears from the other stores. */
  private void deposeLeader() {
    SimulatedStore leader = cluster.raft.getLeader();
    long durationNanos = drawDurationNanos();
    leader.leaveQuorum(durationNanos);
    if (loop.drawChance(0.5)) {
      leader.getMachine().pauseFor(loop.drawUpTo(durationNanos));
    }
    electLeader();
  }

  private void abortHandover() {
    SimulatedStore leader = cluster.raft.getLeader();
    leader.getMachine().runAfter(0, leader::abortHandover);
  }

  /** The stores reload at different times, and some keep another policy. */
  private void configurePolicy() {
    VisibilityPolicy policy = scenario.drawPolicy(loop);
    for (SimulatedStore store : cluster.stores) {
      if (loop.drawChance(0.7)) {
        loop.scheduleTask(drawDurationNanos(), () -> store.setConfiguredPolicy(policy));
      }
    }
  }

  /** A false declaration has an effect only until a response contradicts it, so hosts read now. */
  private void shortenPaths() {
    if (scenario.canPathsShorten()) {
      cluster.context.network().shortenPaths(drawDurationNanos());
      if (loop.drawChance(0.5)) {
        cluster.regionCaches.forEach(SimulatedCache::restartNode);
        cluster.hosts.forEach(SimulatedCache::restartNode);
      }
      cluster.hosts.forEach(cluster::readAtHost);
    }
  }
}
