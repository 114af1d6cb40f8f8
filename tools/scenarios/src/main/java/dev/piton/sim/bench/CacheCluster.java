package dev.piton.sim.bench;

import dev.piton.api.Deadline;
import dev.piton.client.ClientOptions;
import dev.piton.client.HttpTransport;
import dev.piton.client.PitonClient;
import dev.piton.client.routing.RoutingPolicy;
import dev.piton.cluster.LocalCluster;
import dev.piton.cluster.LocalNode;
import dev.piton.config.HostPort;
import dev.piton.config.NodeConfig;
import dev.piton.config.Role;
import dev.piton.io.FileOperations;
import dev.piton.sim.local.ClusterFixture;
import dev.piton.sim.network.SimulatedNetwork;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node of each tier, whose caches can be emptied and moved away from their upstream. */
final class CacheCluster {
  static final String DESCRIPTION =
      "1 node of each tier; heaps of 1 GiB, and 256 MiB with cache_memory=16 MiB on the host; TLS between nodes";

  private static final List<String> SHAPE =
      List.of("--stores=1", "--centrals=1", "--regions=1", "--region-caches=1", "--hosts=1");
  private static final long HOST_MEMORY_BYTES = 16 << 20;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  final ClusterFixture fixture;
  private final BenchmarkOptions options;

  CacheCluster(BenchmarkOptions options, ClusterFixture fixture) {
    this.options = options;
    this.fixture = fixture;
  }

  interface Measurements {
    BenchmarkReport runMeasurements(GitOrigin origin, CacheCluster cluster)
        throws IOException, InterruptedException;
  }

  /** Runs {@code measurements} after {@link #startStore}, and then stops every node. */
  static BenchmarkReport runOnStore(
      BenchmarkOptions options,
      @Nullable Path backup,
      Consumer<String> progress,
      Measurements measurements)
      throws IOException, InterruptedException {
    GitOrigin origin = GitOrigin.create(options.repository(), options.workDirectory());
    try (ClusterFixture fixture =
        new ClusterFixture(options.executable(), options.workDirectory().resolve("cluster"))) {
      CacheCluster cluster = new CacheCluster(options, fixture);
      progress.accept("Filling the store");
      cluster.startStore(origin, backup);
      return measurements.runMeasurements(origin, cluster);
    }
  }

  /** Leaves only the store running, with {@code backup} or else an import of {@code origin}. */
  void startStore(GitOrigin origin, @Nullable Path backup)
      throws IOException, InterruptedException {
    runPiton(Commands.buildCommand(SHAPE, "cluster", "up", fixture.getDirectory().toString()));
    LocalCluster cluster = fixture.getCluster();
    cluster.stop();
    cluster.updateConfig(getNode(Role.HOST).name(), CacheCluster::limitMemory);
    LocalNode store = getNode(Role.STORE);
    if (backup != null) {
      FileOperations.deleteRecursively(store.dataDirectory());
      runPiton(List.of("restore", backup.toString(), "--config", store.configFile().toString()));
    }
    cluster.startNode(store.name(), fixture.getLauncher());
    waitUntilReady(Role.STORE);
    if (backup == null) {
      runPiton(List.of("import", origin.directory().toString()));
    }
  }

  /** Makes a large checkout exceed the host's memory. */
  private static NodeConfig limitMemory(NodeConfig config) {
    return new NodeConfig(
        config.name(),
        config.role(),
        config.region(),
        config.epoch(),
        config.dataDirectory(),
        config.listeners(),
        config.upstreams(),
        config.raft(),
        config.keys(),
        new NodeConfig.Capacity(HOST_MEMORY_BYTES, null, null));
  }

  private void runPiton(List<String> arguments) throws IOException, InterruptedException {
    (LocalCluster.exists(fixture.getDirectory())
            ? createCommands(Role.STORE)
            : new Commands(options.workDirectory(), Map.of()))
        .runCommand(
            options.workDirectory(),
            Commands.buildCommand(arguments, options.executable().toString()));
  }

  Commands createCommands(Role role) {
    return new Commands(
        options.workDirectory(),
        Map.of("PITON_URL", fixture.getUrl(role), "PITON_TOKEN", fixture.getCluster().getToken()));
  }

  LocalNode getNode(Role role) {
    return fixture.getCluster().getNodes(role).getFirst();
  }

  /**
   * Starts the cache of {@code role} with an empty disk, and returns once it listens.
   *
   * @param roundTrip to its upstream; null for a direct connection
   */
  void restartEmpty(Role role, @Nullable Duration roundTrip)
      throws IOException, InterruptedException {
    fixture.getCluster().killNode(getNode(role).name());
    FileOperations.deleteRecursively(getNode(role).dataDirectory());
    restartCache(role, roundTrip);
  }

  /** As {@link #restartEmpty}, with the disk. */
  void restartCache(Role role, @Nullable Duration roundTrip)
      throws IOException, InterruptedException {
    LocalCluster cluster = fixture.getCluster();
    LocalNode node = getNode(role);
    cluster.stopNode(node.name());
    URI directUrl = getNode(getUpstreamRole(role)).tlsUrl();
    URI url = roundTrip == null ? directUrl : openLink(node, directUrl, roundTrip);
    cluster.updateConfig(node.name(), config -> config.withUpstreams(List.of(url)));
    cluster.startNode(node.name(), fixture.getLauncher());
    Deadline deadline = Deadline.after(START_TIMEOUT);
    while (!fixture.getMonitor(node).isListening() && !deadline.isExpired()) {
      readCpuSeconds(role); // Throws if the node has exited.
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private URI openLink(LocalNode node, URI upstream, Duration roundTrip) throws IOException {
    SimulatedNetwork network = fixture.getNetwork();
    network.setRoundTrip(roundTrip);
    int port =
        network.openLink(
            new SimulatedNetwork.Endpoint("far-" + node.name(), 1),
            new SimulatedNetwork.Endpoint("upstream", 0),
            upstream.getPort());
    return new HostPort(upstream.getHost(), port).toUrl(upstream.getScheme());
  }

  private static Role getUpstreamRole(Role role) {
    return switch (role) {
      case HOST -> Role.REGION;
      case REGION -> Role.CENTRAL;
      case CENTRAL, STORE -> Role.STORE;
    };
  }

  void waitUntilReady(Role role) throws IOException, InterruptedException {
    fixture.getCluster().waitUntilReady(getNode(role).name(), START_TIMEOUT);
  }

  /** Returns whether the nodes of {@code roles} became idle in time. */
  boolean waitUntilIdle(Role... roles) throws IOException, InterruptedException {
    return ClusterFixture.waitUntilIdle(
        Stream.of(roles).map(this::getNode).toList(), Benchmark.IDLE_TIMEOUT);
  }

  double readCpuSeconds(Role role) throws IOException {
    return ClusterFixture.readCpuSeconds(List.of(getNode(role)));
  }

  double readCounter(Role role, String name) throws IOException {
    return fixture.getMonitor(getNode(role)).readCounters().getOrDefault(name, 0.0);
  }

  /** Returns the bytes that the node's reads have taken from the device, not the page cache. */
  long readDeviceBytes(Role role) throws IOException {
    String prefix = "read_bytes: ";
    return Files.readAllLines(Path.of("/proc/" + getNode(role).pid() + "/io")).stream()
        .filter(line -> line.startsWith(prefix))
        .mapToLong(line -> Long.parseLong(line.substring(prefix.length())))
        .sum();
  }

  void dropPageCache(Role role) throws IOException, InterruptedException {
    PageCache.dropFiles(getNode(role).dataDirectory());
  }

  void fillPageCache(Role role) throws IOException {
    PageCache.loadFiles(getNode(role).dataDirectory());
  }

  /** Returns a client with a host's connections to the region cache. */
  PitonClient openRegionClient(HttpTransport transport) {
    LocalNode region = getNode(Role.REGION);
    return new PitonClient(
        ClientOptions.ofNode(
            "cold-hosts",
            List.of(region.tlsUrl().toString()),
            fixture.getCluster().readConfig(region.name()).epoch(),
            RoutingPolicy.HOST,
            Duration.ofSeconds(30)),
        transport);
  }
}
