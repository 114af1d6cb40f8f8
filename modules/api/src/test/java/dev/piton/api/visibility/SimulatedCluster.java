package dev.piton.api.visibility;

import static dev.piton.api.visibility.VisibilityFixtures.convertMillis;

import dev.piton.api.visibility.SimulatedCache.Tier;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Three stores, two central caches, and two caches and two hosts a region, with their clients. */
final class SimulatedCluster {
  final List<SimulatedStore> stores = new ArrayList<>();
  final List<SimulatedCache> centralCaches = new ArrayList<>();
  final List<SimulatedCache> regionCaches = new ArrayList<>();
  final List<SimulatedCache> hosts = new ArrayList<>();
  final List<SimulatedNode> nodes = new ArrayList<>();
  final SimulationContext context;
  final SimulatedRaft raft;

  private final EventLoop loop;
  private final List<SimulatedNode> sharedNodes = new ArrayList<>();

  /** How often a node uses another upstream than its usual ones, as it does after a failure. */
  private double failoverProbability;

  private long remoteHostReadCount;

  SimulatedCluster(EventLoop loop, Scenario scenario, InjectedFault fault) {
    this.loop = loop;
    context =
        new SimulationContext(
            loop,
            new SimulatedTransport(loop, scenario),
            new VisibilityChecker(loop, scenario, this::readInRegion),
            fault);
    raft = new SimulatedRaft(loop);
    for (int index = 0; index < 3; index++) {
      SimulatedStore store = new SimulatedStore(context, raft);
      store.setConfiguredPolicy(scenario.createFullPolicy());
      raft.addStore(store);
      stores.add(store);
      nodes.add(store);
    }
    addCaches(centralCaches, Tier.CENTRAL, 0, () -> loop.drawElement(stores));
    for (int region = 0; region < scenario.paths().size(); region++) {
      addCaches(regionCaches, Tier.REGION, region, () -> selectUpstream(centralCaches, stores));
      List<SimulatedCache> ownCaches = List.copyOf(getRegionNodes(regionCaches, region));
      addCaches(hosts, Tier.HOST, region, () -> selectUpstream(ownCaches, sharedNodes));
    }
    nodes.stream().filter(node -> !hosts.contains(node)).forEach(sharedNodes::add);
    raft.electLeader(stores.getFirst());
    startClients(scenario);
  }

  void setFailoverProbability(double probability) {
    failoverProbability = probability;
  }

  /** Returns how many reads have begun at hosts outside region 0. */
  long getRemoteHostReadCount() {
    return remoteHostReadCount;
  }

  void readAtHost(SimulatedCache host) {
    if (host.getMachine().getRegion() != 0) {
      remoteHostReadCount++;
    }
    readAtNode(host, true);
  }

  private void startClients(Scenario scenario) {
    loop.repeatTask(
        scenario.landIntervalNanos(),
        () -> stores.forEach(store -> store.getMachine().runAfter(0, store::proposeBatch)));
    loop.repeatTask(
        convertMillis(25),
        () -> stores.forEach(store -> store.getMachine().runAfter(0, store::proposePolicy)));
    loop.repeatTask(convertMillis(10), () -> readAtHost(loop.drawElement(hosts)));
    loop.repeatTask(convertMillis(30), () -> readAtNode(loop.drawElement(sharedNodes), false));
    loop.repeatTask(
        convertMillis(5),
        () -> {
          if (loop.drawElement(nodes) instanceof SimulatedCache cache) {
            cache.getMachine().runAfter(0, cache::showVisibleTip);
          }
        });
  }

  /** A stale result is most likely in a read that begins as soon as a batch is known. */
  private void readInRegion(int region) {
    if (loop.drawChance(0.5)) {
      readAtHost(loop.drawElement(getRegionNodes(hosts, region)));
    }
  }

  private void readAtNode(SimulatedNode node, boolean isHost) {
    node.getMachine()
        .runAfter(
            0,
            () -> {
              LongConsumer check = context.checker().beginRead(node, isHost);
              node.readMain(null, response -> check.accept(response.tip().sequence()));
            });
  }

  private void addCaches(
      List<SimulatedCache> caches, Tier tier, int region, Supplier<SimulatedNode> selector) {
    for (int index = 0; index < 2; index++) {
      SimulatedCache cache = new SimulatedCache(context, tier, region, selector);
      cache.getMachine().runAfter(loop.drawUpTo(convertMillis(10)), cache::startPolling);
      caches.add(cache);
      nodes.add(cache);
    }
  }

  private SimulatedNode selectUpstream(
      List<? extends SimulatedNode> usualNodes, List<? extends SimulatedNode> otherNodes) {
    return loop.drawElement(loop.drawChance(failoverProbability) ? otherNodes : usualNodes);
  }

  private static List<SimulatedCache> getRegionNodes(List<SimulatedCache> caches, int region) {
    return caches.subList(2 * region, 2 * region + 2);
  }
}
