package dev.piton.sim.bench;

import dev.piton.config.Role;
import dev.piton.io.FileOperations;
import dev.piton.sim.bench.BenchmarkReport.Comparison;
import dev.piton.sim.bench.BenchmarkReport.Figure;
import dev.piton.sim.local.ClusterFixture;
import dev.piton.sim.local.MachineResources;
import dev.piton.sim.report.LatencyRecorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Measures the commands of a workspace of the whole repository, beside Git in a work tree. */
public final class WorkspaceBenchmark {
  private static final int MAX_SAMPLE_COUNT = 5;
  private static final int SCATTERED_FILE_COUNT = 100;

  /** Compiles the daemon's code, and lets both tools record the status of every file. */
  private static final int WARM_UP_COUNT = 3;

  private final BenchmarkOptions options;
  private final Consumer<String> progress;
  private final GitOrigin origin;
  private final CacheCluster cluster;
  private final Commands host;
  private final Path workspace;
  private final Path workTree;
  private final List<String> files;
  private final Random random = new Random();
  private final Map<String, LatencyRecorder> latenciesByMethod = new LinkedHashMap<>();
  private final List<Comparison> comparisons = new ArrayList<>();

  private WorkspaceBenchmark(
      BenchmarkOptions options, Consumer<String> progress, GitOrigin origin, CacheCluster cluster)
      throws IOException, InterruptedException {
    this.options = options;
    this.progress = progress;
    this.origin = origin;
    this.cluster = cluster;
    host = cluster.createCommands(Role.HOST);
    workspace = options.jobDirectory().resolve("workspace");
    workTree = options.jobDirectory().resolve("work-tree");
    files = FileCatalog.read(origin).files();
  }

  /** As {@link CacheBenchmark#runBenchmark}. */
  public static BenchmarkReport runBenchmark(
      BenchmarkOptions options, @Nullable Path backup, Consumer<String> progress)
      throws IOException, InterruptedException {
    GitOrigin origin = GitOrigin.create(options.repository(), options.workDirectory());
    try (ClusterFixture fixture =
        new ClusterFixture(options.executable(), options.workDirectory().resolve("cluster"))) {
      CacheCluster cluster = new CacheCluster(options, fixture);
      progress.accept("Filling the store and the caches");
      cluster.startStore(origin, backup);
      for (Role role : List.of(Role.CENTRAL, Role.REGION, Role.HOST)) {
        cluster.restartCache(role, null);
        cluster.waitUntilReady(role);
      }
      return new WorkspaceBenchmark(options, progress, origin, cluster).runMeasurements();
    }
  }

  private BenchmarkReport runMeasurements() throws IOException, InterruptedException {
    runPiton(options.jobDirectory(), "checkout workspace");
    cluster.waitUntilIdle(Role.CENTRAL, Role.REGION, Role.HOST);
    addComparison(new ConcurrentCheckouts(options, origin, host).compareSmallJobs());
    compareWholeCheckouts();
    compareReuse();
    compareCommands();
    Map<String, String> setup = new LinkedHashMap<>();
    setup.put("machine", MachineResources.describeMachine());
    setup.put("executable", options.executable().toString());
    setup.put("git", origin.runGit("version"));
    setup.put("cluster", CacheCluster.DESCRIPTION);
    setup.put("workspace", files.size() + " files on " + Files.getFileStore(workspace).type());
    return new BenchmarkReport(setup, comparisons);
  }

  private void compareWholeCheckouts() throws IOException, InterruptedException {
    for (int sample = 0; sample < Math.min(getSampleCount(), 3); sample++) {
      FileOperations.deleteRecursively(workspace);
      FileOperations.deleteRecursively(workTree);
      origin.runGit("clone", "-q", "--shared", "--no-checkout", ".", workTree.toString());
      recordTime("piton", runPiton(options.jobDirectory(), "checkout workspace"));
      recordTime("git", runGit("git checkout -q main"));
    }
    checkEqualFiles();
    finishComparison("whole_checkout");
  }

  /** Each checkout moves to a new changeset, which differs from the last in other files. */
  private void compareReuse() throws IOException, InterruptedException {
    List<String> methods = new ArrayList<>(List.of("piton_first"));
    for (int sample = 0; sample < getSampleCount(); sample++) {
      methods.add("piton");
    }
    for (int sample = 0; sample < getSampleCount(); sample++) {
      methods.add("piton_in_place");
    }
    List<String> changesets = new ArrayList<>();
    for (int index = 0; index <= methods.size(); index++) {
      editFiles(SCATTERED_FILE_COUNT);
      changesets.addFirst(runPiton(workspace, "land -m scattered").output().strip());
      runGit(WorkspacePair.GIT_COMMIT);
    }
    latenciesByMethod.put("piton", new LatencyRecorder());
    for (int index = 0; index < methods.size(); index++) {
      String method = methods.get(index);
      String command = "checkout workspace --clean --rev " + changesets.get(index + 1);
      // An earlier release lacks the option.
      boolean isInPlace = method.equals("piton_in_place");
      if (!isInPlace || runPiton(workspace, "checkout --help").output().contains("--in-place")) {
        recordTime(
            method, runPiton(options.jobDirectory(), command + (isInPlace ? " --in-place" : "")));
        recordTime("git", runGit("git reset -q --hard HEAD~; git clean -qfdx"));
      }
    }
    checkEqualFiles();
    finishComparison("reuse");
    runPiton(workspace, "update");
    runGit("git reset -q --hard main@{%d}".formatted(countGitResets()));
  }

  private long countGitResets() throws IOException, InterruptedException {
    return runGit("git reflog main")
        .output()
        .lines()
        .filter(line -> line.contains("reset:"))
        .count();
  }

  private void compareCommands() throws IOException, InterruptedException {
    Map<String, String> gitCommands = new LinkedHashMap<>();
    gitCommands.put("status", "git status --porcelain");
    gitCommands.put(
        "land -m edit", "git add -A; " + WorkspacePair.GIT_COMMIT.replace("-qam", "-qm"));
    gitCommands.put("commit -m edit", gitCommands.get("land -m edit"));
    for (Map.Entry<String, String> command : gitCommands.entrySet()) {
      boolean isStatus = command.getKey().equals("status");
      for (int sample = -WARM_UP_COUNT; sample < getSampleCount(); sample++) {
        editFiles(1);
        Commands.Result piton = runPiton(workspace, command.getKey());
        Commands.Result git = runGit(command.getValue());
        if (isStatus && piton.output().lines().count() != git.output().lines().count() + 1) {
          throw new IOException("the statuses differ: " + piton.output() + " and " + git.output());
        }
        if (sample >= 0) {
          recordTime("piton", piton);
          recordTime("git", git);
        }
        if (!isStatus && sample >= 0) {
          editFiles(1);
          recordTime("git_commit_a", runGit(WorkspacePair.GIT_COMMIT));
        }
      }
      finishComparison("workspace_" + command.getKey().split(" ", -1)[0]);
    }
    checkEqualFiles();
  }

  private void editFiles(int fileCount) throws IOException {
    for (int editedCount = 0; editedCount < fileCount; ) {
      String file = files.get(random.nextInt(files.size()));
      if (Files.isRegularFile(workspace.resolve(file), LinkOption.NOFOLLOW_LINKS)) {
        Files.writeString(workspace.resolve(file), "\n", StandardOpenOption.APPEND);
        Files.writeString(workTree.resolve(file), "\n", StandardOpenOption.APPEND);
        editedCount++;
      }
    }
  }

  private void checkEqualFiles() throws IOException, InterruptedException {
    runGit("diff -rq --no-dereference -x .git -x .piton . ../workspace >&2");
  }

  private int getSampleCount() {
    return Math.min(options.sampleCount(), MAX_SAMPLE_COUNT);
  }

  private Commands.Result runPiton(Path directory, String arguments)
      throws IOException, InterruptedException {
    return host.runCommand(
        directory,
        Commands.buildCommand(List.of(arguments.split(" ", -1)), options.executable().toString()));
  }

  private Commands.Result runGit(String script) throws IOException, InterruptedException {
    return origin.commands().runCommand(workTree, List.of("sh", "-ec", script));
  }

  private void recordTime(String method, Commands.Result result) {
    latenciesByMethod
        .computeIfAbsent(method, _ -> new LatencyRecorder())
        .addNanos(result.durationNanos());
  }

  private void finishComparison(String name) {
    List<Figure> figures = new ArrayList<>();
    latenciesByMethod.forEach((method, times) -> figures.add(Figure.ofMedian(times, method)));
    latenciesByMethod.clear();
    addComparison(Comparison.of(name, "p50 ms", figures.removeFirst(), figures));
  }

  private void addComparison(Comparison comparison) {
    comparisons.add(comparison);
    new BenchmarkReport(Map.of(), List.of(comparison))
        .formatLines().stream().filter(line -> !line.isEmpty()).forEach(progress);
  }
}
