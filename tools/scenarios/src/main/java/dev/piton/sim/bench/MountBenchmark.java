package dev.piton.sim.bench;

import static java.util.Objects.requireNonNull;

import dev.piton.config.Role;
import dev.piton.sim.bench.BenchmarkReport.Comparison;
import dev.piton.sim.bench.BenchmarkReport.Figure;
import dev.piton.sim.history.Counters;
import dev.piton.sim.local.ClusterFixture;
import dev.piton.sim.local.MachineResources;
import dev.piton.sim.report.LatencyRecorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Times whole jobs with a mount, beside {@code tar x}, {@code piton checkout} and a directory that
 * exists already. A job sets up, reads and removes its files. Not thread-safe.
 */
public final class MountBenchmark {
  private static final List<String> SHAPE =
      List.of("--stores=1", "--centrals=1", "--regions=1", "--region-caches=1", "--hosts=1");
  private static final int START_SAMPLE_COUNT = 200;
  private static final int MAX_LONG_SAMPLE_COUNT = 5;
  private static final int MAX_COLD_SAMPLE_COUNT = 3;
  private static final int SMALL_JOB_FILE_COUNT = 300;
  private static final Duration COLD_ROUND_TRIP = Duration.ofMillis(2);

  private static final String MOUNT = "\"$PITON\" mount job --rev $TIP %s >/dev/null; cd job; %s";
  private static final String CHECKOUT =
      "\"$PITON\" checkout job --rev $TIP %s >/dev/null; (cd job; %s); rm -rf job";
  private static final String TAR =
      "mkdir job; tar xf \"$WORK/tip.tar\" -C job; (cd job; %s); rm -rf job";

  /** What precedes each run of a method, untimed. */
  private interface Preparation {
    void prepareRun() throws IOException, InterruptedException;
  }

  private record Method(String name, String script, Preparation preparation) {
    Method(String name, String script) {
      this(name, script, () -> {});
    }
  }

  private final BenchmarkOptions options;
  private final CacheCluster cluster;
  private final MountJobs jobs;
  private final Consumer<String> progress;
  private final List<Comparison> comparisons = new ArrayList<>();

  /** Starts each job's command line. */
  private String[] prefix = {};

  private MountBenchmark(
      BenchmarkOptions options, CacheCluster cluster, MountJobs jobs, Consumer<String> progress) {
    this.options = options;
    this.cluster = cluster;
    this.jobs = jobs;
    this.progress = progress;
  }

  /** Throws at the first wrong file. No node is running when this returns or throws. */
  public static BenchmarkReport runBenchmark(BenchmarkOptions options, Consumer<String> progress)
      throws IOException, InterruptedException {
    GitOrigin origin = GitOrigin.create(options.repository(), options.workDirectory());
    try (ClusterFixture fixture =
        new ClusterFixture(options.executable(), options.workDirectory().resolve("cluster"))) {
      String executable = options.executable().toString();
      new Commands(options.workDirectory(), Map.of())
          .runCommand(
              options.workDirectory(),
              Commands.buildCommand(
                  SHAPE, executable, "cluster", "up", fixture.getDirectory().toString()));
      CacheCluster cluster = new CacheCluster(options, fixture);
      MountJobs jobs =
          new MountJobs(
              options,
              cluster.createCommands(Role.HOST),
              fixture.openClient(fixture.getUrl(Role.REGION)));
      // Fails before the import if mounts are unavailable, or a tool is absent.
      jobs.runScript(
          "\"$PITON\" mount job; for tool in rg make cc taskset; do $tool --version; done");
      progress.accept("Importing " + options.repository());
      cluster
          .createCommands(Role.STORE)
          .runCommand(
              options.workDirectory(),
              List.of(executable, "import", origin.directory().toString()));
      jobs.prepareFiles(origin);
      var _ = fixture.waitUntilIdle(Benchmark.IDLE_TIMEOUT);
      MountBenchmark benchmark = new MountBenchmark(options, cluster, jobs, progress);
      benchmark.runComparisons(FileCatalog.read(origin).selectDirectories(SMALL_JOB_FILE_COUNT));
      Map<String, String> setup = new LinkedHashMap<>();
      setup.put("machine", MachineResources.describeMachine());
      setup.put("cluster", String.join(" ", SHAPE));
      setup.put("file_system", Files.getFileStore(options.workDirectory()).type());
      return new BenchmarkReport(setup, benchmark.comparisons);
    }
  }

  private void runComparisons(List<String> smallJobPaths) throws IOException, InterruptedException {
    String readTenth = jobs.createReader("tenth", jobs.getFiles(), 10);
    String readAll = jobs.createReader("all", jobs.getFiles(), 100);
    compareStart();
    for (int pass = 0; pass < 2; pass++) {
      jobs.runScript(MOUNT.formatted("", readAll));
    }
    compareWholeJobs("mount_later_tenth", readTenth, () -> {});
    compareWholeJobs("mount_later_all", readAll, () -> {});
    compareSteps();
    compareWholeJobs("mount_first_tenth", readTenth, this::dropKernelCaches);
    compareWholeJobs("mount_first_all", readAll, this::dropKernelCaches);
    compareSmallJobs(smallJobPaths);
    compareOnOneCore(readTenth, readAll);
    compareColdHosts(readTenth, readAll);
  }

  private void compareStart() throws IOException, InterruptedException {
    progress.accept("Measuring mount_usable");
    Map<String, TimedRun> runs = new LinkedHashMap<>();
    String file = MountJobs.PROJECT + "/Makefile";
    runs.put("piton", () -> jobs.runScript("exec \"$PITON\" mount job --rev $TIP").durationNanos());
    runs.put(
        "cat", () -> jobs.runScript("exec \"$PITON\" cat " + file + " --rev $TIP").durationNanos());
    runs.put("empty_container", () -> jobs.runScript("exec true").durationNanos());
    comparisons.add(
        TimedRun.compareRuns("mount_usable", runs, START_SAMPLE_COUNT, jobs.getFiles().size()));
  }

  private void compareWholeJobs(String name, String reader, Preparation preparation)
      throws IOException, InterruptedException {
    compareMethods(
        name,
        reader,
        MAX_LONG_SAMPLE_COUNT,
        new Method("piton", MOUNT.formatted("", reader), preparation),
        new Method("tar", TAR.formatted(reader)),
        new Method("checkout", CHECKOUT.formatted("", reader)));
  }

  /** The peer only runs the step, in files that are already there and cached. */
  private void compareSteps() throws IOException, InterruptedException {
    Map<String, String> steps = new LinkedHashMap<>();
    steps.put("mount_compile", "cd " + MountJobs.PROJECT + "; make -s; ./main; rm main *.o");
    steps.put("mount_rg", "rg --count --fixed-strings requireNonNull . | sort | cksum");
    steps.put(
        "mount_outputs",
        "mkdir outputs; cd outputs; seq 5000 | split -l 1 -a 4; ls | wc -l; cd ..; rm -r outputs");
    for (Map.Entry<String, String> step : steps.entrySet()) {
      jobs.runScript(MOUNT.formatted("", step.getValue()));
      compareMethods(
          step.getKey(),
          step.getValue(),
          2 * MAX_LONG_SAMPLE_COUNT,
          new Method("piton", MOUNT.formatted("", step.getValue())),
          new Method("existing_directory", "cd \"$WORK/plain\"; " + step.getValue()));
    }
  }

  private void compareSmallJobs(List<String> paths) throws IOException, InterruptedException {
    List<String> files =
        jobs.getFiles().stream()
            .filter(file -> paths.stream().anyMatch(path -> file.startsWith(path + "/")))
            .toList();
    String reader = jobs.createReader("small", files, 100);
    String arguments =
        String.join(
            " ", paths.stream().map(path -> "'" + path.replace("'", "'\\''") + "'").toList());
    compareMethods(
        "mount_first_300",
        reader,
        2 * MAX_LONG_SAMPLE_COUNT,
        new Method("piton", MOUNT.formatted(arguments, reader), this::dropKernelCaches),
        new Method("checkout", CHECKOUT.formatted(arguments, reader)));
  }

  /** The host shares the job's core, and its helper, which it starts again, inherits that. */
  private void compareOnOneCore(String readTenth, String readAll)
      throws IOException, InterruptedException {
    String field = "Cpus_allowed_list:";
    String core =
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith(field))
            .map(line -> line.replaceFirst(".*\\D", ""))
            .findFirst()
            .orElseThrow();
    String pid = String.valueOf(cluster.getNode(Role.HOST).pid());
    // A thread that ends meanwhile makes taskset fail.
    Commands commands = cluster.createCommands(Role.HOST);
    List<String> taskset = List.of("taskset", "--all-tasks", "--pid", "--cpu-list", core, pid);
    if (commands.tryCommand(options.workDirectory(), taskset).exitCode() != 0) {
      commands.runCommand(options.workDirectory(), taskset);
    }
    prefix = new String[] {"taskset", "--cpu-list", core};
    compareWholeJobs("mount_one_core_tenth", readTenth, this::dropKernelCaches);
    compareWholeJobs("mount_one_core_all", readAll, this::dropKernelCaches);
    prefix = new String[0];
  }

  private void compareColdHosts(String readTenth, String readAll)
      throws IOException, InterruptedException {
    String readOne = "cksum <" + MountJobs.PROJECT + "/Makefile";
    compareMethods(
        "mount_cold_usable",
        readOne,
        MAX_COLD_SAMPLE_COUNT,
        new Method(
            "piton", MOUNT.formatted("", readOne).replace("--rev $TIP", ""), this::emptyHost));
    compareMethods(
        "mount_cold_tenth",
        readTenth,
        MAX_COLD_SAMPLE_COUNT,
        new Method("piton", MOUNT.formatted("", readTenth), this::emptyHost),
        new Method("tar", TAR.formatted(readTenth)));
    compareMethods(
        "mount_cold_all",
        readAll,
        MAX_COLD_SAMPLE_COUNT,
        new Method("piton", MOUNT.formatted(".", readAll), this::emptyHost),
        new Method("tar", TAR.formatted(readAll)),
        new Method("checkout", CHECKOUT.formatted("", readAll), this::emptyHost),
        new Method("no_named_path", MOUNT.formatted("", readAll), this::emptyHost));
  }

  /** Alternates the methods, each sample at a new tip. The archive stays at the first. */
  private void compareMethods(String name, String reader, int maxSampleCount, Method... methods)
      throws IOException, InterruptedException {
    progress.accept("Measuring " + name);
    Map<Method, LatencyRecorder> latencies = new LinkedHashMap<>();
    int sampleCount = Math.min(options.sampleCount(), maxSampleCount);
    Map<String, Double> counts = new LinkedHashMap<>();
    for (int sample = 0; sample < sampleCount; sample++) {
      jobs.landEdits();
      String expected = jobs.runInPlainDirectory(reader);
      for (Method method : methods) {
        method.preparation().prepareRun();
        Map<String, Double> before = method.name().equals("piton") ? readHostCounters() : null;
        Commands.Result result = jobs.runScript(method.script(), prefix);
        if (!method.name().equals("tar") && !result.output().equals(expected)) {
          throw new IOException("method=" + method.name() + " of " + name + " read wrong files");
        }
        latencies
            .computeIfAbsent(method, _ -> new LatencyRecorder())
            .addNanos(result.durationNanos());
        if (before != null) {
          readHostCounters()
              .forEach((key, value) ->
                  counts.merge(
                      key, (value - requireNonNull(before.get(key))) / sampleCount, Double::sum));
        }
      }
    }
    List<Figure> figures =
        latencies.entrySet().stream()
            .map(entry -> Figure.ofMedian(entry.getValue(), entry.getKey().name()))
            .toList();
    figures.getFirst().details().putAll(counts);
    comparisons.add(
        Comparison.of(name, "p50 ms", figures.getFirst(), figures.subList(1, figures.size())));
  }

  private Map<String, Double> readHostCounters() throws IOException {
    return Map.of(
        "host_cpu_ms",
        1000 * cluster.readCpuSeconds(Role.HOST),
        "fuse_requests",
        cluster.readCounter(Role.HOST, "fuse_requests"),
        "upstream_requests",
        cluster.readCounter(Role.HOST, Counters.UPSTREAM_REQUESTS),
        "upstream_mb",
        cluster.readCounter(Role.HOST, Counters.UPSTREAM_BYTES) / 1e6);
  }

  /**
   * Ends the helper, and so its FUSE connection. The host keeps its objects and its compiled code.
   */
  private void dropKernelCaches() throws IOException, InterruptedException {
    for (ProcessHandle helper :
        cluster.getNode(Role.HOST).findProcess().orElseThrow().children().toList()) {
      helper.destroy();
      helper.onExit().join();
    }
    jobs.runScript(MOUNT.formatted("", "true"));
  }

  private void emptyHost() throws IOException, InterruptedException {
    cluster.restartEmpty(Role.HOST, COLD_ROUND_TRIP);
    cluster.waitUntilReady(Role.HOST);
  }
}
