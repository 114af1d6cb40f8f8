package dev.piton.sim.local;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Deadline;
import dev.piton.api.Repository;
import dev.piton.client.PitonClient;
import dev.piton.cluster.ClusterShape;
import dev.piton.cluster.LocalCluster;
import dev.piton.cluster.LocalNode;
import dev.piton.cluster.NodeLauncher;
import dev.piton.config.Role;
import dev.piton.sim.network.SimulatedNetwork;
import dev.piton.sim.run.NodeMonitor;
import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A cluster on this machine, with its simulated network and its clients. Closing kills the nodes,
 * also on an interrupted thread, and keeps their data. Only the read methods are thread-safe.
 */
public final class ClusterFixture implements AutoCloseable {
  private static final double IDLE_CORES_PER_NODE = 0.1;

  private final Path directory;
  private final NodeLauncher launcher;
  private final SimulatedNetwork network = new SimulatedNetwork();
  private final List<Runnable> closeActions = new ArrayList<>();
  private final List<MemoryGroup> memoryGroups = new ArrayList<>();
  private @Nullable ClusterWiring wiring;

  /** The cluster in {@code directory} need not exist yet. {@code executable} runs its nodes. */
  public ClusterFixture(Path executable, Path directory) {
    this.directory = directory;
    Map<String, String> environment = new HashMap<>(System.getenv());
    // The simulator's own JVM options are not the nodes'.
    environment.remove("PITON_JAVA_OPTIONS");
    launcher = new NodeLauncher(executable, environment);
  }

  /** Starts no node. */
  public void createIfAbsent(ClusterShape shape) throws IOException {
    if (!LocalCluster.exists(directory)) {
      LocalCluster.create(directory, shape);
    }
  }

  public LocalCluster getCluster() {
    try {
      return LocalCluster.open(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Path getDirectory() {
    return directory;
  }

  public NodeLauncher getLauncher() {
    return launcher;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  /** Routes the links between regions through the network. Must precede the start of the nodes. */
  public void routeLinks() throws IOException {
    routeLinks(List.of());
  }

  /** Also routes the links that {@code faults} can affect. */
  ClusterWiring routeLinks(List<TraceEvent.Fault> faults) throws IOException {
    wiring = new ClusterWiring(getCluster(), network, faults);
    wiring.rewireNodes();
    return wiring;
  }

  /** Returns a control group that this fixture deletes. */
  MemoryGroup createMemoryGroup(String nodeName, long limitBytes) throws IOException {
    memoryGroups.add(MemoryGroup.create(nodeName, limitBytes));
    return memoryGroups.getLast();
  }

  /** Starts every stopped node, and returns once all are ready. */
  public void startNodes() throws IOException, InterruptedException {
    getCluster().start(launcher);
  }

  /** Returns the stores' URLs in the form of PITON_URL. */
  public String listStoreUrls() {
    return joinUrls(getCluster().getNodes(Role.STORE));
  }

  public String listStoreUrlsFromLeader() {
    List<LocalNode> stores = new ArrayList<>();
    for (LocalNode store : getCluster().getNodes(Role.STORE)) {
      stores.add(getMonitor(store).isLeader() ? 0 : stores.size(), store);
    }
    return joinUrls(stores);
  }

  private static String joinUrls(List<LocalNode> nodes) {
    return nodes.stream().map(node -> node.url().toString()).collect(Collectors.joining(","));
  }

  /** Returns the URL of the first node of {@code role}: for a host, that of its Unix socket. */
  public String getUrl(Role role) {
    LocalNode node = getCluster().getNodes(role).getFirst();
    return role == Role.HOST ? "unix://" + node.socket() : node.url().toString();
  }

  /** Returns a client that this fixture closes. */
  public PitonClient openClient(String urls) {
    PitonClient client = PitonClient.connect(urls, getCluster().getToken());
    closeActions.add(client::close);
    return client;
  }

  /**
   * Returns a client in {@code region} that bypasses every cache. Requires {@link #routeLinks()}.
   */
  public PitonClient openStoreClient(int region) {
    return openClient(requireNonNull(wiring).routeStores(region));
  }

  /**
   * Returns hosts in this JVM, of which host N is in region N mod 3. Requires {@link
   * #routeLinks()}.
   */
  public List<Repository> openPackedHosts(int hostCount, long cacheBytes) throws IOException {
    HostFleet fleet = new HostFleet(requireNonNull(wiring));
    closeActions.add(fleet::close);
    List<Repository> hosts = new ArrayList<>();
    for (int number = 0; number < hostCount; number++) {
      fleet.addPackedHost(number, cacheBytes);
      hosts.add(requireNonNull(fleet.getHost(number).getRepository()));
    }
    return hosts;
  }

  public NodeMonitor getMonitor(LocalNode node) {
    return new NodeMonitor(node.url(), getCluster().getToken());
  }

  /** Returns each counter, summed over the stores. */
  public Map<String, Double> readStoreCounters() throws IOException {
    Map<String, Double> totals = new HashMap<>();
    for (LocalNode store : getCluster().getNodes(Role.STORE)) {
      getMonitor(store)
          .readCounters()
          .forEach((name, value) -> totals.merge(name, value, Double::sum));
    }
    return totals;
  }

  /**
   * Waits for work that a long-running cluster has behind it: loading the tip and deriving blame
   * after an import, and compilation after a warm-up. Returns false on timeout.
   */
  public boolean waitUntilIdle(Duration timeout) throws IOException, InterruptedException {
    // A spare store has never been started.
    return waitUntilIdle(
        getCluster().getNodes().stream().filter(node -> node.pid() != null).toList(), timeout);
  }

  public static boolean waitUntilIdle(List<LocalNode> nodes, Duration timeout)
      throws IOException, InterruptedException {
    Deadline deadline = Deadline.after(timeout);
    while (!deadline.isExpired()) {
      double startSeconds = readCpuSeconds(nodes);
      Thread.sleep(Duration.ofSeconds(1));
      if (readCpuSeconds(nodes) - startSeconds < IDLE_CORES_PER_NODE * nodes.size()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the user and system time of all threads of {@code nodes}, from the kernel. */
  public static double readCpuSeconds(List<LocalNode> nodes) throws IOException {
    double seconds = 0;
    for (LocalNode node : nodes) {
      Duration cpuTime =
          node.findProcess()
              .flatMap(process -> process.info().totalCpuDuration())
              .orElseThrow(() ->
                  new IOException(
                      "node=%s has exited; --keep keeps log_file=%s"
                          .formatted(node.name(), node.logFile())));
      seconds += cpuTime.toNanos() / 1e9;
    }
    return seconds;
  }

  /** Kills every node, even if this thread has been interrupted. Can be repeated. */
  public void killNodes() throws IOException {
    boolean isInterrupted = Thread.interrupted();
    try {
      if (LocalCluster.exists(directory)) {
        getCluster().kill();
      }
    } catch (InterruptedException _) {
      isInterrupted = true;
    } finally {
      if (isInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (network) {
      try {
        closeActions.reversed().forEach(Runnable::run);
      } finally {
        killNodes();
        for (MemoryGroup group : memoryGroups) {
          group.close();
        }
      }
    }
  }
}
