package dev.piton.sim.local;

import dev.piton.api.Repository;
import dev.piton.client.PitonClient;
import dev.piton.cluster.ClusterShape;
import dev.piton.cluster.HistoryInitializer;
import dev.piton.cluster.LocalCluster;
import dev.piton.cluster.LocalNode;
import dev.piton.config.Role;
import dev.piton.git.GitImporter;
import dev.piton.git.ImportProgress;
import dev.piton.model.PitonException;
import dev.piton.model.Tree;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.sim.GitRepositories;
import dev.piton.sim.history.Counters;
import dev.piton.sim.history.HistoryRecord.End;
import dev.piton.sim.history.HistoryWriter;
import dev.piton.sim.network.SimulatedNetwork;
import dev.piton.sim.run.CounterSampler;
import dev.piton.sim.run.JobRunner;
import dev.piton.sim.run.MainAudit;
import dev.piton.sim.run.MainObserver;
import dev.piton.sim.run.NodeMonitor;
import dev.piton.sim.run.ProcessReadExecutor;
import dev.piton.sim.run.SdkReadExecutor;
import dev.piton.sim.run.SimulatedHost;
import dev.piton.sim.run.TarPeer;
import dev.piton.sim.run.Tasks;
import dev.piton.sim.run.WarmUp;
import dev.piton.sim.trace.FaultTarget;
import dev.piton.sim.trace.Operation;
import dev.piton.sim.trace.TraceEvent;
import dev.piton.sim.trace.TraceSummary;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Starts a cluster on this machine, imports a repository, replays a trace and records a history.
 */
public final class LocalSimulation {

  private static final int MAX_PROCESS_HOST_COUNT = 192;

  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration COMPILATION_TIMEOUT = Duration.ofSeconds(8);

  /** Across regions a host runs 12 jobs/s, and C2 compiles a method only after 5,000 calls. */
  private static final int WARM_UP_HOST_COUNT =
      Math.clamp(5L * Runtime.getRuntime().availableProcessors(), 30, 150);

  private static final long MIN_HEAP_BYTES = 1L << 30;

  /** About what a job allocates. A quarter of it may stay in its host's cache. */
  private static final long HEAP_BYTES_PER_JOB = 6 << 20;

  /** Source code compresses to about a third, and a host caches a tenth of that. */
  private static final int TIP_BYTES_PER_HOST_CACHE_BYTE = 30;

  private final SimulationOptions options;
  private final TraceSummary summary;
  private final Consumer<String> progress;
  private final Map<String, String> setup = new LinkedHashMap<>();
  private final ClusterFixture fixture;
  private final LocalCluster cluster;

  /** Every node but the spare stores. */
  private final List<NodeProcess> nodes = new ArrayList<>();

  private final List<NodeProcess> spareStores = new ArrayList<>();

  private LocalSimulation(
      SimulationOptions options,
      TraceSummary summary,
      ClusterFixture fixture,
      Consumer<String> progress)
      throws IOException {
    this.options = options;
    this.summary = summary;
    this.progress = progress;
    this.fixture = fixture;
    fixture.createIfAbsent(createShape());
    cluster = fixture.getCluster();
    List<LocalNode> stores = cluster.getNodes(Role.STORE);
    Long regionMemoryBytes = options.caches().regionMemoryBytes();
    for (LocalNode node : cluster.getNodes()) {
      cluster.updateConfig(node.name(), options.caches()::applyTo);
      MemoryGroup memoryGroup =
          regionMemoryBytes == null || node.role() != Role.REGION
              ? null
              : fixture.createMemoryGroup(
                  node.name(), regionMemoryBytes + CacheLimits.RUNTIME_BYTES);
      (stores.indexOf(node) < options.storeCount() ? nodes : spareStores)
          .add(
              NodeProcess.create(
                  cluster, fixture.getLauncher(), node, summary.getFaults(), memoryGroup));
    }
  }

  /** Writes the history. No node is running when this returns or throws. */
  public static void runSimulation(SimulationOptions options, Consumer<String> progress)
      throws IOException, InterruptedException {
    TraceSummary summary = TraceSummary.of(options.trace(), event -> checkEvent(options, event));
    checkOptions(options, summary);
    String branch = GitRepositories.findBranch(options.repository());
    try (HistoryWriter history = new HistoryWriter(options.history(), "local");
        ClusterFixture fixture =
            new ClusterFixture(options.executable(), options.workDirectory().resolve("cluster"))) {
      LocalSimulation simulation = new LocalSimulation(options, summary, fixture, progress);
      simulation.runCluster(fixture.routeLinks(summary.getFaults()), history, branch);
    }
  }

  /** Only checks small checkouts, since {@code --large-jobs} may replace a large job's access. */
  private static void checkEvent(SimulationOptions options, TraceEvent event) {
    if (!options.jobMode().usesProcesses()
        && event instanceof TraceEvent.Read read
        && read.operation() == Operation.CHECKOUT
        && read.plan() != null
        && read.plan().via().isGit()) {
      throw PitonException.invalidRequest(
          "trace=%s has Git jobs, which need --jobs process or container"
              .formatted(options.trace()));
    }
  }

  private static void checkOptions(SimulationOptions options, TraceSummary summary) {
    if (options.maxRateP99() != null && !summary.getFaults().isEmpty()) {
      throw PitonException.invalidRequest(
          "trace=%s has fault_count=%d; a search for the highest rate needs a trace without faults"
              .formatted(options.trace(), summary.getFaults().size()));
    }
    for (TraceEvent.Fault fault : summary.getFaults()) {
      if (fault.action().affectsClock()
          && fault.target().kind() == FaultTarget.Kind.HOST
          && !options.jobMode().usesProcesses()) {
        throw PitonException.invalidRequest(
            "action=%s on target=%s needs --jobs process or container, since packed hosts share the simulator's clocks"
                .formatted(fault.describeAction(), fault.target()));
      }
    }
  }

  private ClusterShape createShape() {
    int hostCount = options.jobMode().usesProcesses() ? summary.getHosts().last() + 1 : 0;
    if (hostCount > MAX_PROCESS_HOST_COUNT) {
      throw PitonException.invalidRequest(
          "host_count=%d exceeds the %d that can run as processes on one machine"
              .formatted(hostCount, MAX_PROCESS_HOST_COUNT));
    }
    int serverCount =
        options.storeCount()
            + options.centralCount()
            + TraceEvent.REGION_COUNT * options.cachesPerRegion();
    long heapBytes =
        Math.clamp(
            MachineResources.getMemoryBytes() / 3 / Math.max(1, serverCount), 512L << 20, 4L << 30);
    int spareCount =
        summary.getFaults().stream()
            .flatMap(fault -> Stream.ofNullable(fault.voterChange()))
            .mapToInt(MissedVoterChange::countSpares)
            .max()
            .orElse(0);
    return new ClusterShape(
            options.storeCount() + spareCount,
            options.centralCount(),
            TraceEvent.REGION_COUNT,
            options.cachesPerRegion(),
            Math.ceilDiv(hostCount, TraceEvent.REGION_COUNT),
            ClusterShape.DEFAULT_HOST_HEAP_BYTES,
            heapBytes)
        .withStoreRegions(options.storeRegionCount(), options.leaderRegion());
  }

  private void runCluster(ClusterWiring wiring, HistoryWriter history, String branch)
      throws IOException, InterruptedException {
    progress.accept("Starting " + nodes.size() + " nodes");
    StoreMembership membership =
        new StoreMembership(cluster, nodes.subList(0, options.storeCount()), spareStores);
    for (NodeProcess node : nodes) {
      node.startIfStopped();
    }
    HistoryInitializer.initializeCluster(cluster.getDirectory());
    Tasks.runAll(nodes, NodeProcess::waitUntilReady);
    setup.put("machine", MachineResources.describeMachine());
    if (!options.caches().equals(CacheLimits.DEFAULT)) {
      setup.put("caches", options.caches().toString());
    }
    setup.put(
        "cluster",
        "%d stores and %d central caches in %d regions, 3 regions of %d caches, %s; TLS and fsync on"
            .formatted(
                options.storeCount(),
                options.centralCount(),
                options.storeRegionCount(),
                options.cachesPerRegion(),
                options.delays().describeDelays()));
    try (PitonClient stores = PitonClient.connect(fixture.listStoreUrls(), cluster.getToken());
        HostFleet fleet = new HostFleet(wiring);
        FaultInjector faults = new FaultInjector(wiring, nodes, membership, fleet, history);
        ProcessReadExecutor processes =
            new ProcessReadExecutor(
                options.executable(),
                options.executable(),
                options.jobMode(),
                cluster.getToken(),
                options.workDirectory().resolve("jobs"))) {
      long importedCount = importRepository(stores, branch);
      progress.accept("Waiting for the cluster to become idle");
      if (!fixture.waitUntilIdle(IDLE_TIMEOUT)) {
        setup.put(
            "background",
            "the cluster was still busy " + IDLE_TIMEOUT.toSeconds() + " s after the import");
      }
      faults.prepareRollbacks();
      addHosts(fleet, stores);
      JobRunner runner =
          new JobRunner(
              history,
              options.jobMode().usesProcesses() ? processes : new SdkReadExecutor(),
              cluster.getToken());
      // Connecting first keeps the handshakes, and the compilation that they cause, from the start.
      runner.prepareHosts(fleet.getHosts(), 0);
      warmUp(runner, fleet, wiring.network());
      fixture.waitUntilIdle(COMPILATION_TIMEOUT);

      runner.skipChangesets(importedCount, Tasks.retryTransient(stores::readMain).sequence());
      runner.prepareHosts(fleet.getHosts(), summary.getMaxLag());
      Duration maxP99 = options.maxRateP99();
      TraceReplay replay =
          new TraceReplay(options, summary, runner, fleet, faults, history, progress);
      List<CounterSampler.Source> sources = listCounterSources(fleet, wiring.network());
      TarPeer peer = new TarPeer();
      history.setObserver(peer::addRecord);
      End end;
      try (MainObserver observer = options.observesMain() ? startObserver(history) : null) {
        end =
            maxP99 == null
                ? replay.replayOnce(sources, setup)
                : replay.findMaxRate(maxP99, sources, setup);
        if (observer != null) {
          observer.finishObservations();
        }
      }
      MainAudit.auditMain(stores, history, importedCount);
      runner.auditDrafts(stores);
      peer.repeatJobs(options.tarPeerCount(), processes, fleet::getHost, history);
      faults.recordNodeExits(nodes);
      history.writeRecord(end);
      compareStores();
    }
  }

  /** The report lists a store that has exited. */
  private void compareStores() throws IOException, InterruptedException {
    Map<String, PitonClient> clients = new LinkedHashMap<>();
    try {
      for (NodeProcess store : nodes.subList(0, options.storeCount())) {
        if (store.isRunning()) {
          clients.put(
              store.getName(),
              PitonClient.connect(store.node().url().toString(), cluster.getToken()));
        }
      }
      MainAudit.compareStores(clients);
    } finally {
      clients.values().forEach(PitonClient::close);
    }
  }

  /** Observes every server, and the first host process of each region. */
  private MainObserver startObserver(HistoryWriter history)
      throws IOException, InterruptedException {
    Set<Integer> hostRegions = new HashSet<>();
    Map<String, NodeMonitor> monitors = new LinkedHashMap<>();
    for (NodeProcess node : nodes) {
      if (node.node().role() != Role.HOST || hostRegions.add(node.node().region())) {
        monitors.put(node.getName(), node.getMonitor());
      }
    }
    setup.put("observers", monitors.size() + " nodes are polled for main, which adds load");
    return new MainObserver(monitors, nodes.getFirst().getMonitor(), history);
  }

  private long importRepository(PitonClient stores, String branch)
      throws IOException, InterruptedException {
    progress.accept("Importing " + options.repository());
    long startNanos = System.nanoTime();
    ImportProgress result =
        GitImporter.importBranch(options.repository(), branch, stores, stores.getCaller(), _ -> {});
    TreeValue root = readRoot(stores);
    setup.put(
        "repository",
        "%d commits; %d files and %d MB at the tip; imported in %d s"
            .formatted(
                result.sequence(),
                root.fileCount(),
                root.sizeBytes() / 1_000_000,
                Duration.ofNanos(System.nanoTime() - startNanos).toSeconds()));
    return result.sequence();
  }

  private static TreeValue readRoot(Repository repository) {
    TreeId root = repository.readMain().root();
    List<? extends Tree.Member> members = repository.readTree(root).members();
    return new TreeValue.Directory(
        root,
        members.stream().mapToLong(member -> member.value().fileCount()).sum(),
        members.stream().mapToLong(member -> member.value().sizeBytes()).sum());
  }

  private void addHosts(HostFleet fleet, Repository stores) {
    int hostCount = summary.getHosts().size();
    if (options.jobMode().usesProcesses()) {
      summary.getHosts().forEach(fleet::addProcessHost);
      setup.put("hosts", hostCount + " host processes");
      setup.put("jobs", options.jobMode().describeProcesses());
      return;
    }
    long cacheBytes =
        Objects.requireNonNullElseGet(
            options.caches().hostBytes(),
            () ->
                Math.min(
                    Math.max(1 << 20, readRoot(stores).sizeBytes() / TIP_BYTES_PER_HOST_CACHE_BYTE),
                    Runtime.getRuntime().maxMemory() / 3 / hostCount));
    summary.getHosts().forEach(host -> fleet.addPackedHost(host, cacheBytes));
    long jobsPerSecond = summary.getJobCount() / summary.getDurationSeconds();
    long cachedBytes =
        Math.min(2 * cacheBytes * hostCount, summary.getJobCount() * HEAP_BYTES_PER_JOB / 4);
    MachineResources.reserveHeap(MIN_HEAP_BYTES + cachedBytes + jobsPerSecond * HEAP_BYTES_PER_JOB);
    setup.put(
        "hosts",
        ("%d packed into one process, each with its own connections and a %d KiB cache, empty at the start;"
                + " they verify an object that another host holds by comparing bytes")
            .formatted(hostCount, cacheBytes >> 10));
    setup.put("jobs", "in-process: they receive, verify and hash every file, and write none");
  }

  private void warmUp(JobRunner runner, HostFleet fleet, SimulatedNetwork network)
      throws InterruptedException {
    progress.accept("Warming up for " + options.warmUp().toSeconds() + " s");
    setup.put(
        "warm_up",
        options.warmUp().toSeconds()
            + " s of reads and merges unrelated to the trace, checked but not timed");
    List<PackedHost> packedHosts =
        IntStream.range(0, options.jobMode().usesProcesses() ? 0 : WARM_UP_HOST_COUNT)
            .mapToObj(fleet::createWarmUpHost)
            .toList();
    List<SimulatedHost> hosts =
        options.jobMode().usesProcesses()
            ? fleet.getHosts()
            : packedHosts.stream().map(PackedHost::getHost).toList();
    try {
      // With no delay a few hosts run the most jobs. Only with the delay do reads overlap, wait and
      // get batched, which takes other branches.
      int fastHostCount =
          Math.min(hosts.size(), Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 3, 12));
      WarmUp.runLoad(runner, hosts.subList(0, fastHostCount), options.warmUp().dividedBy(2));
      network.setRegionDelays(options.delays());
      WarmUp.runLoad(runner, hosts, options.warmUp().dividedBy(2));
    } finally {
      packedHosts.forEach(PackedHost::close);
    }
  }

  private List<CounterSampler.Source> listCounterSources(
      HostFleet fleet, SimulatedNetwork network) {
    List<CounterSampler.Source> sources = new ArrayList<>();
    for (NodeProcess node : nodes) {
      sources.add(
          new CounterSampler.Source(
              node.getName(),
              node.node().role().getWireName(),
              node.node().region(),
              node.getMonitor()::readCounters,
              Duration.ofSeconds(1)));
    }
    if (!options.jobMode().usesProcesses()) {
      sources.add(
          new CounterSampler.Source(
              "packed-hosts", Role.HOST.getWireName(), fleet::readPackedCounters));
    }
    sources.add(
        new CounterSampler.Source("simulator", "simulator", MachineResources::readOwnCounters));
    sources.add(
        new CounterSampler.Source(
            "network",
            "network",
            () -> Map.of(Counters.CROSS_REGION_BYTES, (double) network.getCrossRegionBytes())));
    return sources;
  }
}
