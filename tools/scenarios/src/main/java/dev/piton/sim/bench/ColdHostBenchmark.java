package dev.piton.sim.bench;

import dev.piton.api.Repository;
import dev.piton.cache.CacheOptions;
import dev.piton.cache.CacheRepository;
import dev.piton.cache.HostCache;
import dev.piton.client.ClientOptions;
import dev.piton.client.HttpTransport;
import dev.piton.client.PitonClient;
import dev.piton.client.routing.RoutingPolicy;
import dev.piton.cluster.LocalCluster;
import dev.piton.cluster.LocalNode;
import dev.piton.config.Role;
import dev.piton.model.ChangesetId;
import dev.piton.security.TlsContexts;
import dev.piton.sim.bench.BenchmarkReport.Figure;
import dev.piton.sim.history.ContentDigest;
import dev.piton.sim.run.LoadDriver;
import dev.piton.sim.run.SdkReadExecutor;
import dev.piton.sim.run.SimulatedHost;
import dev.piton.sim.trace.Operation;
import dev.piton.sim.trace.TraceEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Measures the server CPU time of a checkout by a machine that has none of its files. */
final class ColdHostBenchmark {
  static final int JOB_COUNT = 500;

  private static final int HOST_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 32);
  private static final long HOST_CACHE_BYTES = 32 << 20;
  private static final Duration START_DURATION = Duration.ofSeconds(3);
  private static final Duration UPSTREAM_TIMEOUT = Duration.ofSeconds(30);

  /** Appends the CPU time of Git's server side, without the shell's, to a file beside itself. */
  private static final String UPLOAD_PACK_SCRIPT =
      """
      TIMEFORMAT='%3U %3S'
      { time git upload-pack "$@" 2>&3; } 3>&2 2>>"$0.seconds"
      """;

  private static final Pattern SECONDS = Pattern.compile("\\d+\\.\\d+");

  private ColdHostBenchmark() {}

  /**
   * Runs hosts in this process, each with its own TLS connection and a new cache for every job.
   * Returns the steady state, and then the first seconds, in which the node compiles its code.
   */
  static List<Figure> measurePiton(LocalCluster cluster, List<CheckoutJob> jobs, Duration duration)
      throws IOException, InterruptedException {
    List<LocalNode> regionCaches = cluster.getNodes(Role.REGION);
    LocalNode region = regionCaches.getFirst();
    ClientOptions options =
        ClientOptions.ofNode(
            "cold-hosts",
            List.of(region.tlsUrl().toString()),
            cluster.readConfig(region.name()).epoch(),
            RoutingPolicy.HOST,
            UPSTREAM_TIMEOUT);
    try (HttpTransport transport =
        new HttpTransport(TlsContexts.createNodeContext(cluster.issueHostKeys("cold-hosts")))) {
      List<PitonClient> clients =
          Stream.generate(() -> new PitonClient(options, transport)).limit(HOST_COUNT).toList();
      try {
        AtomicLong jobCounter = new AtomicLong();
        LoadDriver.Step step =
            (hostIndex, _) -> {
              CheckoutJob job = jobs.get((int) (jobCounter.getAndIncrement() % jobs.size()));
              try (CacheRepository cache =
                  HostCache.open(clients.get(hostIndex), CacheOptions.ofMemory(HOST_CACHE_BYTES))) {
                job.checkDigest("piton", digestCheckout(cache, job.paths(), null));
              }
              return true;
            };
        Figure start = measurePhase("piton_first_seconds", regionCaches, START_DURATION, step);
        LoadDriver.runClosedLoop(HOST_COUNT, duration, step);
        return List.of(measurePhase("piton", regionCaches, duration, step), start);
      } finally {
        clients.forEach(PitonClient::close);
      }
    }
  }

  private static Figure measurePhase(
      String method, List<LocalNode> nodes, Duration duration, LoadDriver.Step step)
      throws IOException, InterruptedException {
    CpuMeter cpu = new CpuMeter(nodes);
    LoadDriver.Result loop = LoadDriver.runClosedLoop(HOST_COUNT, duration, step);
    Map<String, Double> details = Figure.describeLatencies(loop.latencies());
    details.put("checkouts_per_second", loop.getRatePerSecond());
    details.put("server_cores", cpu.readSeconds() / loop.seconds());
    return cpu.computeRate(method, loop.latencies().getCount(), details);
  }

  /** Runs a blobless sparse clone for each job, and adds up the CPU time of git upload-pack. */
  static Figure measureSparseClones(
      GitOrigin origin, CheckoutBenchmark checkouts, List<CheckoutJob> jobs)
      throws IOException, InterruptedException {
    Path script =
        Files.writeString(origin.directory().resolveSibling("upload-pack"), UPLOAD_PACK_SCRIPT);
    CheckoutBenchmark.Method method =
        CheckoutBenchmark.createSparseCloneMethod(
            origin, "bash '" + script.toString().replace("'", "'\\''") + "'");
    for (CheckoutJob job : jobs) {
      checkouts.timeCheckout(method, job);
    }
    double cpuSeconds =
        SECONDS
            .matcher(Files.readString(Path.of(script + ".seconds")))
            .results()
            .map(MatchResult::group)
            .mapToDouble(Double::parseDouble)
            .sum();
    return Figure.of(
        method.name(), jobs.size() / cpuSeconds, Map.of("count", (double) jobs.size()));
  }

  /** Returns the {@link ContentDigest} sum of {@code paths} at main's tip. */
  static long digestCheckout(
      Repository repository, List<String> paths, @Nullable ChangesetId pinned)
      throws IOException, InterruptedException {
    TraceEvent.Read read = new TraceEvent.Read(0, 0, Operation.CHECKOUT, paths, null, null);
    return new SdkReadExecutor()
        .runRead(new SimulatedHost(0, repository, null), repository, read, pinned)
        .inspectResponse()
        .digest();
  }
}
