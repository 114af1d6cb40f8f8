package dev.piton.sim.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.cluster.LocalCluster;
import dev.piton.config.NodeConfig.Capacity;
import dev.piton.config.Role;
import dev.piton.io.FileOperations;
import dev.piton.sim.bench.BenchmarkReport.Comparison;
import dev.piton.sim.bench.BenchmarkReport.Figure;
import dev.piton.sim.local.ClusterFixture;
import dev.piton.sim.local.MachineResources;
import dev.piton.sim.report.LatencyRecorder;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the same {@code git} against a region cache and against {@code git http-backend}. */
public final class GitRemoteBenchmark {
  private static final int JOB_COUNT = 10;
  private static final int MAX_LARGE_SAMPLE_COUNT = 3;

  /** Above this, the clone of every file is not measured: a heap of 1 GiB may refuse its plan. */
  private static final int MAX_WHOLE_CLONE_FILE_COUNT = 1_000_000;

  /** The arguments are the URL and then the paths. */
  private static final String SPARSE_CLONE =
      """
      git clone -q --depth 1 --filter=blob:none --no-checkout "$1" job; shift; cd job
      git sparse-checkout set --cone --sparse-index "$@"; git checkout -q main
      """;

  private static final String CLONE = "git clone -q \"$1\" job";
  private static final String WHOLE_CLONE = "git clone -q --bare --depth 1 \"$1\" job";

  private interface CpuClock {
    double readSeconds() throws IOException;
  }

  /** One way to get a job's files, and what it has taken so far. */
  private static final class Method {
    final String name;
    final String script;
    final Function<CheckoutJob, String> url;
    final CpuClock clock;
    final LatencyRecorder latencies = new LatencyRecorder();
    double cpuSeconds;

    Method(String name, String script, Function<CheckoutJob, String> url, CpuClock clock) {
      this.name = name;
      this.script = script;
      this.url = url;
      this.clock = clock;
    }
  }

  private final BenchmarkOptions options;
  private final GitOrigin origin;
  private final CacheCluster cluster;
  private final Commands client;
  private final List<CheckoutJob> jobs;
  private final List<Comparison> comparisons = new ArrayList<>();

  private GitRemoteBenchmark(BenchmarkOptions options, GitOrigin origin, CacheCluster cluster)
      throws IOException {
    this.options = options;
    this.origin = origin;
    this.cluster = cluster;
    this.jobs = CheckoutJob.drawJobs(origin.directory(), JOB_COUNT);
    Map<String, String> variables = new HashMap<>(origin.commands().variables());
    variables.putAll(
        Map.of(
            "GIT_CONFIG_COUNT", "1",
            "GIT_CONFIG_KEY_0", "http.extraHeader",
            "GIT_CONFIG_VALUE_0",
                "Authorization: Bearer " + cluster.fixture.getCluster().getToken(),
            "no_proxy", "127.0.0.1"));
    this.client = new Commands(options.workDirectory(), variables);
  }

  /** As {@link CacheBenchmark#runBenchmark}. */
  public static BenchmarkReport runBenchmark(
      BenchmarkOptions options, @Nullable Path backup, Consumer<String> progress)
      throws IOException, InterruptedException {
    GitOrigin origin = GitOrigin.create(options.repository(), options.workDirectory());
    try (ClusterFixture fixture =
            new ClusterFixture(options.executable(), options.workDirectory().resolve("cluster"));
        HttpBackend backend = new HttpBackend(origin)) {
      CacheCluster cluster = new CacheCluster(options, fixture);
      progress.accept("Filling the store and the cache");
      cluster.startStore(origin, backup);
      // Archives the commits of a backup, and returns once their ids are derived.
      cluster
          .createCommands(Role.STORE)
          .runCommand(
              options.workDirectory(),
              List.of(options.executable().toString(), "import", origin.directory().toString()));
      String region = cluster.getNode(Role.REGION).name();
      List<URI> upstreams = List.of(cluster.getNode(Role.STORE).tlsUrl());
      fixture.getCluster().updateConfig(region, config -> config.withUpstreams(upstreams));
      restartRegion(cluster, false);
      progress.accept("Measuring git");
      return new GitRemoteBenchmark(options, origin, cluster).runMeasurements(backend);
    }
  }

  /** The new process has the tip on its disk, and has served no Git client. */
  private static void restartRegion(CacheCluster cluster, boolean warmsGitTrees)
      throws IOException, InterruptedException {
    LocalCluster nodes = cluster.fixture.getCluster();
    String region = cluster.getNode(Role.REGION).name();
    nodes.stopNode(region);
    nodes.updateConfig(
        region, config -> config.withCapacity(new Capacity(null, null, null, warmsGitTrees)));
    nodes.startNode(region, cluster.fixture.getLauncher());
    cluster.waitUntilReady(Role.REGION);
    cluster.waitUntilIdle(Role.STORE, Role.REGION);
  }

  private BenchmarkReport runMeasurements(HttpBackend backend)
      throws IOException, InterruptedException {
    String base = cluster.fixture.getUrl(Role.REGION) + "/git/";
    CpuClock node = () -> cluster.readCpuSeconds(Role.REGION);
    Method hint = new Method("piton", SPARSE_CLONE, job -> base + "paths/" + joinPaths(job), node);
    Method view = new Method("piton", CLONE, job -> base + "view/" + joinPaths(job), node);
    Method plain = new Method("piton", SPARSE_CLONE, _ -> base + "repo", node);
    Method git = new Method("git", SPARSE_CLONE, _ -> backend.getUrl(), backend::readCpuSeconds);
    runSamples(List.of(hint, view), 10 * options.sampleCount(), 5 * options.sampleCount());
    int largeCount = Math.min(options.sampleCount(), MAX_LARGE_SAMPLE_COUNT);
    runSamples(List.of(plain, git), 2 * largeCount, 2 * largeCount);
    addComparisons("git_hint", hint, git);
    addComparisons("git_view", view, git);
    addComparisons("git_blobless", plain, git);
    addComparisons("git_hint_first", runFirstSample(hint, false), git);
    addComparisons("git_view_first", runFirstSample(view, false), git);
    addComparisons("git_blobless_first", runFirstSample(plain, false), git);
    addComparisons("git_blobless_first_warmed", runFirstSample(plain, true), git);

    if (countFiles() <= MAX_WHOLE_CLONE_FILE_COUNT) {
      Method whole = new Method("piton", WHOLE_CLONE, plain.url, node);
      Method gitWhole = new Method("git", WHOLE_CLONE, git.url, git.clock);
      Method first = runFirstSample(whole, false);
      runSamples(List.of(whole, gitWhole), 0, largeCount);
      addComparisons("git_depth_1", whole, gitWhole);
      addComparisons("git_depth_1_first", first, gitWhole);
    }

    Map<String, String> setup = new LinkedHashMap<>();
    setup.put("machine", MachineResources.describeMachine());
    setup.put("git", origin.runGit("version"));
    setup.put("cluster", "a region cache with a heap of 1 GiB on one store; clients without TLS");
    return new BenchmarkReport(setup, comparisons);
  }

  private long countFiles() throws IOException, InterruptedException {
    List<String> command =
        List.of("bash", "-eo", "pipefail", "-c", "git ls-tree -r --name-only main | wc -l");
    return Long.parseLong(client.runCommand(origin.directory(), command).output().strip());
  }

  /** Returns a copy of {@code method} with the first clone of a restarted node. */
  private Method runFirstSample(Method method, boolean warmsGitTrees)
      throws IOException, InterruptedException {
    restartRegion(cluster, warmsGitTrees);
    Method first = new Method(method.name, method.script, method.url, method.clock);
    runSamples(List.of(first), 0, 1);
    return first;
  }

  /** The methods alternate. */
  private void runSamples(List<Method> methods, int warmUpCount, int sampleCount)
      throws IOException, InterruptedException {
    Path directory = options.jobDirectory().resolve("job");
    for (int sample = -warmUpCount; sample < sampleCount; sample++) {
      CheckoutJob job = jobs.get(Math.floorMod(sample, jobs.size()));
      for (Method method : methods) {
        double startSeconds = method.clock.readSeconds();
        Commands.Result result =
            client.runCommand(
                options.jobDirectory(),
                Commands.buildCommand(
                    job.paths(), "bash", "-ec", method.script, "bash", method.url.apply(job)));
        if (sample >= 0) {
          method.cpuSeconds += method.clock.readSeconds() - startSeconds;
          method.latencies.addNanos(result.durationNanos());
          checkFiles(directory, job);
        }
        FileOperations.deleteRecursively(directory);
      }
    }
  }

  /** Git has checked each object against its id, so equal trees mean equal files. */
  private void checkFiles(Path directory, CheckoutJob job)
      throws IOException, InterruptedException {
    String[] arguments =
        Stream.concat(Stream.of("rev-parse"), job.paths().stream().map(path -> "main:" + path))
            .toArray(String[]::new);
    String actual = new GitOrigin(client, directory).runGit(arguments);
    if (!actual.equals(origin.runGit(arguments))) {
      throw new IOException("a clone has other trees at paths=" + job.paths());
    }
  }

  private void addComparisons(String name, Method piton, Method git) {
    comparisons.add(
        Comparison.of(
            name,
            "p50 ms",
            Figure.ofMedian(piton.latencies, piton.name),
            List.of(Figure.ofMedian(git.latencies, git.name))));
    comparisons.add(
        Comparison.of(name + "_cpu", "server CPU ms", getCpu(piton), List.of(getCpu(git))));
  }

  private static Figure getCpu(Method method) {
    return Figure.of(method.name, 1000 * method.cpuSeconds / method.latencies.getCount(), Map.of());
  }

  private static String joinPaths(CheckoutJob job) {
    return job.paths().stream()
        .map(path -> URLEncoder.encode(path, UTF_8).replace("+", "%20").replace("%2F", "/"))
        .collect(Collectors.joining(","));
  }
}
