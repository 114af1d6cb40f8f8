package dev.piton.sim.bench;

import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.query.LogEntry;
import dev.piton.api.query.WatchListener;
import dev.piton.client.PitonClient;
import dev.piton.cluster.LocalCluster;
import dev.piton.config.HostPort;
import dev.piton.config.Role;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.sim.bench.BenchmarkReport.Comparison;
import dev.piton.sim.bench.BenchmarkReport.Figure;
import dev.piton.sim.local.ClusterFixture;
import dev.piton.sim.network.SimulatedNetwork;
import dev.piton.sim.report.LatencyRecorder;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Measures the delay from a land's acknowledgement to watchers in another region, and the stores'
 * requests with and without them. Each watcher has its own connection to the host. Not thread-safe.
 */
final class WatchBenchmark {
  private static final Duration ROUND_TRIP = Duration.ofMillis(80);
  private static final Duration LAND_INTERVAL = Duration.ofMillis(100);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int WATCHER_COUNT = 5000;

  /** One client has at most 2,048 connections to a node. */
  private static final int CLIENT_COUNT = 4;

  /** A land wakes the watchers of one directory, which are 1% of all. */
  private static final int DIRECTORY_COUNT = 100;

  private record Delivery(int watcherIndex, LogEntry entry, long atNanos) {}

  private final ClusterFixture fixture;
  private final PitonClient stores;
  private final int landCount;
  private final BlockingQueue<Delivery> deliveries = new LinkedBlockingQueue<>();
  private int nextLandIndex;

  private WatchBenchmark(ClusterFixture fixture, PitonClient stores, int landCount) {
    this.fixture = fixture;
    this.stores = stores;
    this.landCount = landCount;
  }

  /** Restarts the region cache behind a delayed link, and afterwards restarts it without. */
  static List<Comparison> compareWatches(ClusterFixture fixture, BenchmarkOptions options)
      throws IOException, InterruptedException {
    LocalCluster cluster = fixture.getCluster();
    String region = cluster.getNodes(Role.REGION).getFirst().name();
    URI upstream = cluster.getNodes(Role.CENTRAL).getFirst().tlsUrl();
    try (PitonClient stores =
        PitonClient.connect(fixture.listStoreUrlsFromLeader(), cluster.getToken())) {
      int port =
          fixture
              .getNetwork()
              .openLink(
                  new SimulatedNetwork.Endpoint(region, 1),
                  new SimulatedNetwork.Endpoint("central", 0),
                  upstream.getPort());
      replaceUpstream(
          cluster,
          options,
          region,
          new HostPort(upstream.getHost(), port).toUrl(upstream.getScheme()));
      fixture.waitUntilIdle(Benchmark.IDLE_TIMEOUT);
      fixture.getNetwork().setRoundTrip(ROUND_TRIP);
      List<Comparison> comparisons =
          new WatchBenchmark(fixture, stores, options.sampleCount())
              .measureLands(fixture.getUrl(Role.HOST));
      replaceUpstream(cluster, options, region, upstream);
      return comparisons;
    }
  }

  /** Restarts the cache {@code name}, by the executable under test, with one upstream. */
  private static void replaceUpstream(
      LocalCluster cluster, BenchmarkOptions options, String name, URI upstream)
      throws IOException, InterruptedException {
    cluster.stopNode(name);
    cluster.updateConfig(name, config -> config.withUpstreams(List.of(upstream)));
    new Commands(options.workDirectory(), Map.of())
        .runCommand(
            options.workDirectory(),
            List.of(
                options.executable().toString(),
                "cluster",
                "start",
                cluster.getDirectory().toString(),
                name));
    cluster.waitUntilReady(name, Benchmark.IDLE_TIMEOUT);
  }

  private List<Comparison> measureLands(String hostUrl) throws IOException, InterruptedException {
    Figure unwatched = countStoreRequests("no_watchers", readStoreRequests(), landChanges(0));
    double startCount = readStoreRequests();
    List<PitonClient> clients =
        Stream.generate(() -> PitonClient.connect(hostUrl, fixture.getCluster().getToken()))
            .limit(CLIENT_COUNT)
            .toList();
    try (ExecutorService watchers = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        startWatchers(clients, watchers);
        LatencyRecorder latencies = landChanges(WATCHER_COUNT / DIRECTORY_COUNT);
        Figure watched = countStoreRequests("piton", startCount, latencies);
        return List.of(
            Comparison.of(
                "watch_delay",
                "p50 ms",
                Figure.ofMedian(latencies, "piton"),
                List.of(Figure.of("round_trip", (double) ROUND_TRIP.toMillis(), Map.of()))),
            Comparison.of("watch_store_load", "requests per land", watched, List.of(unwatched)));
      } finally {
        watchers.shutdownNow();
      }
    } finally {
      clients.forEach(PitonClient::close);
    }
  }

  private void startWatchers(List<PitonClient> clients, ExecutorService watchers)
      throws IOException, InterruptedException {
    long afterSequence = clients.getFirst().readMain().sequence();
    for (int index = 0; index < WATCHER_COUNT; index++) {
      int watcherIndex = index;
      PitonClient host = clients.get(index % clients.size());
      CountDownLatch established = new CountDownLatch(1);
      WatchListener listener =
          new WatchListener() {
            @Override
            public void acceptChangeset(LogEntry entry) {
              deliveries.add(new Delivery(watcherIndex, entry, System.nanoTime()));
            }

            @Override
            public void acceptHeartbeat(long throughSequence) {
              established.countDown();
            }
          };
      // The future keeps the exception with which every watch ends; a missed event is a timeout.
      var _ =
          watchers.submit(() ->
              host.watchChangesets(
                  afterSequence, List.of(RepositoryPath.of(getDirectory(watcherIndex))), listener));
      if (!established.await(TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
        throw new IOException(
            "watcher_index=" + index + " was not established within timeout=" + TIMEOUT);
      }
    }
  }

  /** Lands changes, and expects each one at {@code deliveryCount} watchers of its directory. */
  private LatencyRecorder landChanges(int deliveryCount) throws IOException, InterruptedException {
    LatencyRecorder latencies = new LatencyRecorder();
    ChangesetId base = stores.readMain().changeset();
    for (int remainingCount = landCount; remainingCount > 0; remainingCount--) {
      String directory = getDirectory(nextLandIndex);
      String key = "benchmark-watch-" + nextLandIndex++;
      Change change =
          Change.of(
              base,
              "Benchmark <benchmark@example.com>",
              key,
              List.of(FileEdit.writeText(directory + "/file", key)));
      LandResult result = stores.land(stores.getCaller(), new LandRequest.OfChange(key, change));
      long acknowledgedNanos = System.nanoTime();
      if (!(result instanceof LandResult.Landed landed)) {
        throw new IOException("key=" + key + " did not land: " + result);
      }
      base = landed.changeset();
      Set<Integer> notified = new HashSet<>();
      while (notified.size() < deliveryCount) {
        Delivery delivery = deliveries.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        if (delivery == null
            || !delivery.entry().changeset().equals(base)
            || !getDirectory(delivery.watcherIndex()).equals(directory)
            || !notified.add(delivery.watcherIndex())) {
          throw new IOException(
              "expected changeset="
                  + base
                  + " once per watcher of path="
                  + directory
                  + ", but got "
                  + delivery);
        }
        latencies.addNanos(Math.max(0, delivery.atNanos() - acknowledgedNanos));
      }
      Thread.sleep(LAND_INTERVAL);
    }
    return latencies;
  }

  private Figure countStoreRequests(String method, double startCount, LatencyRecorder latencies)
      throws IOException {
    double requestCount = readStoreRequests() - startCount;
    return Figure.of(
        method,
        requestCount / landCount,
        Map.of("requests", requestCount, "events", (double) latencies.getCount()));
  }

  private double readStoreRequests() throws IOException {
    return fixture.readStoreCounters().getOrDefault("requests", 0.0);
  }

  private static String getDirectory(int index) {
    return "benchmark-watch/" + index % DIRECTORY_COUNT;
  }
}
