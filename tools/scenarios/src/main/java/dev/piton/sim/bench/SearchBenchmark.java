package dev.piton.sim.bench;

import dev.piton.api.Deadline;
import dev.piton.api.Revision;
import dev.piton.api.query.GrepPage;
import dev.piton.api.query.PageRequest;
import dev.piton.client.PitonClient;
import dev.piton.cluster.NodeLauncher;
import dev.piton.config.Role;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.sim.bench.BenchmarkReport.Comparison;
import dev.piton.sim.bench.BenchmarkReport.Figure;
import dev.piton.sim.history.Counters;
import dev.piton.sim.local.MachineResources;
import dev.piton.sim.report.LatencyRecorder;
import dev.piton.sim.run.NodeMonitor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Times searches of the whole repository through a host against Git, and checks each result. */
public final class SearchBenchmark {
  private static final int REGION_CORE_COUNT = 4;
  private static final int MAX_GIT_SAMPLE_COUNT = 3;
  private static final int WORD_COUNT = 20;
  private static final int MAX_RARE_MATCH_COUNT = 50;
  private static final Pattern WORD = Pattern.compile("[A-Za-z0-9_]{10,40}");

  /** It has no literal, and means the same to Git. */
  private static final String UNNARROWED_PATTERN = "[A-Z][0-9]{6}[a-z]{3}";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration INDEX_TIMEOUT = Duration.ofMinutes(30);

  /**
   * One search: Piton's arguments, and the sorted {@code PATH} or {@code PATH:LINE} of Git's
   * results.
   */
  private record Search(List<String> arguments, List<String> expected) {}

  private record Line(String location, String text) {}

  private final BenchmarkOptions options;
  private final Consumer<String> progress;
  private final GitOrigin origin;
  private final CacheCluster cluster;
  private final Random random = new Random(1);
  private final Map<String, String> setup = new LinkedHashMap<>();
  private final List<Comparison> comparisons = new ArrayList<>();

  private SearchBenchmark(
      BenchmarkOptions options, Consumer<String> progress, GitOrigin origin, CacheCluster cluster) {
    this.options = options;
    this.progress = progress;
    this.origin = origin;
    this.cluster = cluster;
  }

  /** As {@link CacheBenchmark#runBenchmark}. */
  public static BenchmarkReport runBenchmark(
      BenchmarkOptions options, @Nullable Path backup, Consumer<String> progress)
      throws IOException, InterruptedException {
    return CacheCluster.runOnStore(
        options,
        backup,
        progress,
        (origin, cluster) ->
            new SearchBenchmark(options, progress, origin, cluster).runMeasurements());
  }

  private BenchmarkReport runMeasurements() throws IOException, InterruptedException {
    setup.put("machine", MachineResources.describeMachine());
    setup.put("git", origin.runGit("version"));
    setup.put(
        "cluster",
        CacheCluster.DESCRIPTION
            + "; the region cache has at most "
            + REGION_CORE_COUNT
            + " cores, and Git all");
    List<String> files =
        FileCatalog.splitFields(origin.runGit("ls-tree", "-rz", "--name-only", GitOrigin.MAIN));
    setup.put("files", Integer.toString(files.size()));
    measureBuild();
    progress.accept("Measuring searches");
    List<String> words = drawRareWords(files);
    List<Line> lines =
        runGitGrep(
            words.stream()
                .flatMap(word -> Stream.of("-e", word))
                .collect(Collectors.toCollection(() -> new ArrayList<>(List.of("-iF")))));
    Figure gitLiteral = timeGit(() -> runGitGrep(List.of("-F", "-e", words.getFirst())));
    compareSearches(
        "search_literal",
        words.stream().map(word -> createSearch(word, lines)).toList(),
        options.sampleCount(),
        gitLiteral);
    compareSearches(
        "search_pattern",
        words.stream().map(word -> createSearch("(?i)\\w*" + word + "\\b", lines)).toList(),
        options.sampleCount(),
        gitLiteral);

    List<Line> scanned = new ArrayList<>();
    Figure gitScan =
        timeGit(() -> scanned.addAll(runGitGrep(List.of("-E", "-e", UNNARROWED_PATTERN))));
    Search scan = createSearch(UNNARROWED_PATTERN, scanned.stream().distinct().toList());
    compareSearches(
        "search_scan",
        List.of(scan),
        Math.min(options.sampleCount(), MAX_GIT_SAMPLE_COUNT),
        gitScan);

    List<String> names =
        random
            .ints(WORD_COUNT * 10L, 0, files.size())
            .mapToObj(index -> "/" + files.get(index))
            .map(path -> path.substring(path.lastIndexOf('/')))
            .filter(name -> name.matches("/[\\w.-]+"))
            .limit(WORD_COUNT)
            .toList();
    Figure gitListing =
        timeGit(() ->
            origin
                .commands()
                .runCommand(
                    origin.directory(),
                    List.of(
                        "sh",
                        "-c",
                        "git ls-tree -r --name-only $0 | sed s,^,/, | grep -F $1",
                        GitOrigin.MAIN,
                        names.getFirst())));
    compareSearches(
        "find_by_name",
        names.stream()
            .map(name ->
                new Search(
                    List.of("ls", "--json", "--glob", "**" + name),
                    files.stream()
                        .filter(path -> path.endsWith(name) || name.equals("/" + path))
                        .sorted()
                        .toList()))
            .toList(),
        options.sampleCount(),
        gitListing);
    compareFetches(scan);
    return new BenchmarkReport(setup, comparisons);
  }

  private void measureBuild() throws IOException, InterruptedException {
    progress.accept("Measuring index_build");
    cluster.restartEmpty(Role.CENTRAL, null);
    cluster.waitUntilReady(Role.CENTRAL);
    cluster
        .fixture
        .getCluster()
        .startNode(cluster.getNode(Role.REGION).name(), createPinnedLauncher());
    cluster.waitUntilReady(Role.REGION);
    long startNanos = System.nanoTime();
    double startCpuSeconds = cluster.readCpuSeconds(Role.REGION);
    NodeMonitor region = cluster.fixture.getMonitor(cluster.getNode(Role.REGION));
    for (Deadline deadline = Deadline.after(INDEX_TIMEOUT);
        region.readMetric("search_index_sequence") == 0;
        Thread.sleep(POLL_INTERVAL)) {
      if (deadline.isExpired()) {
        throw new IOException("the region cache built no index within timeout=" + INDEX_TIMEOUT);
      }
    }
    Figure build =
        Figure.of(
            "piton",
            (System.nanoTime() - startNanos) / 1e9,
            Map.of("cpu_s", cluster.readCpuSeconds(Role.REGION) - startCpuSeconds));
    comparisons.add(Comparison.of("index_build", "s", build, List.of()));
    Figure tip =
        Figure.of(
            "compressed_tip",
            cluster.readCounter(Role.REGION, Counters.UPSTREAM_BYTES) / 1e6,
            Map.of());
    comparisons.add(
        Comparison.of(
            "index_size",
            "MB",
            Figure.of("piton", region.readMetric("search_index_bytes") / 1e6, Map.of()),
            List.of(tip)));
    cluster.restartEmpty(Role.HOST, null);
    cluster.waitUntilReady(Role.HOST);
    cluster.waitUntilIdle(Role.CENTRAL, Role.REGION, Role.HOST);
  }

  private NodeLauncher createPinnedLauncher() throws IOException {
    int coreCount = Runtime.getRuntime().availableProcessors();
    if (coreCount <= REGION_CORE_COUNT) {
      return cluster.fixture.getLauncher();
    }
    // The first of the cores that this process may use.
    Path script = options.workDirectory().resolve("pinned-piton");
    Files.writeString(
        script,
        """
        #!/bin/sh
        cores=$(taskset -cp $$ | sed 's/.*: //' | tr , '\\n' | while IFS=- read -r first last; do seq "$first" "${last:-$first}"; done | head -n %d | paste -sd,)
        exec taskset -c "$cores" "$PINNED_EXECUTABLE" "$@"
        """
            .formatted(REGION_CORE_COUNT));
    Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwx------"));
    Map<String, String> environment = new HashMap<>(cluster.fixture.getLauncher().environment());
    environment.put("PINNED_EXECUTABLE", options.executable().toString());
    return new NodeLauncher(script, environment);
  }

  /** Draws words of random files, and keeps those that few lines have in either case. */
  private List<String> drawRareWords(List<String> files) throws IOException, InterruptedException {
    PitonClient host = cluster.fixture.openClient(cluster.fixture.getUrl(Role.HOST));
    Set<String> words = new LinkedHashSet<>();
    for (int attempt = 0; words.size() < WORD_COUNT && attempt < 100 * WORD_COUNT; attempt++) {
      String text =
          origin
              .commands()
              .tryCommand(
                  origin.directory(),
                  List.of(
                      "git",
                      "cat-file",
                      "blob",
                      GitOrigin.MAIN + ":" + files.get(random.nextInt(files.size()))))
              .output();
      List<String> candidates =
          text.contains("\0")
              ? List.of()
              : WORD.matcher(text).results().map(MatchResult::group).distinct().toList();
      if (!candidates.isEmpty()) {
        String word = candidates.get(random.nextInt(candidates.size()));
        GrepPage page =
            host.grepFiles(
                Revision.main(), List.of(), "(?i)" + word, PageRequest.of(MAX_RARE_MATCH_COUNT));
        while (page.next() != null && page.matches().isEmpty()) {
          page =
              host.grepFiles(
                  Revision.main(),
                  List.of(),
                  "(?i)" + word,
                  new PageRequest(MAX_RARE_MATCH_COUNT, page.next()));
        }
        if (page.matches().size() < MAX_RARE_MATCH_COUNT) {
          words.add(word);
        }
      }
    }
    if (words.isEmpty()) {
      throw PitonException.invalidRequest(
          "the repository has no rare word of 10 characters to search for");
    }
    return List.copyOf(words);
  }

  private List<Line> runGitGrep(List<String> arguments) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(Commands.buildCommand(arguments, "env", "LC_ALL=C", "git", "grep", "-zIn"));
    command.add(GitOrigin.MAIN);
    // Each line is REVISION:PATH, NUL, the line number, NUL and the text. No match is exit code 1.
    return Stream.of(
            origin.commands().tryCommand(origin.directory(), command).output().split("\n", -1))
        .filter(line -> !line.isEmpty())
        .map(line -> line.substring(GitOrigin.MAIN.length() + 1).split("\0", 3))
        .map(fields -> new Line(fields[0] + ":" + fields[1], fields[2]))
        .toList();
  }

  private static Search createSearch(String pattern, List<Line> lines) {
    // A leading \w* changes no result, and would take this matcher quadratic time.
    Pattern compiled = Pattern.compile(pattern.replace("\\w*", ""));
    return new Search(
        List.of("grep", "--json", "--", pattern),
        lines.stream()
            .filter(line -> compiled.matcher(line.text).find())
            .map(Line::location)
            .sorted()
            .toList());
  }

  private Figure timeGit(Callable<?> run) throws IOException {
    LatencyRecorder latencies = new LatencyRecorder();
    for (int sample = 0; sample < Math.min(options.sampleCount(), MAX_GIT_SAMPLE_COUNT); sample++) {
      long startNanos = System.nanoTime();
      try {
        run.call();
      } catch (Exception e) {
        throw new IOException("Git failed", e);
      }
      latencies.addNanos(System.nanoTime() - startNanos);
    }
    return Figure.ofMedian(latencies, "git");
  }

  /** The first round is timed too, since an agent repeats no search. */
  private void compareSearches(String name, List<Search> searches, int sampleCount, Figure git)
      throws IOException, InterruptedException {
    LatencyRecorder latencies = new LatencyRecorder();
    double startCpuSeconds = cluster.readCpuSeconds(Role.REGION);
    for (int sample = 0; sample < sampleCount; sample++) {
      latencies.addNanos(timeSearch(searches.get(sample % searches.size())));
    }
    Figure piton = Figure.ofMedian(latencies, "piton");
    piton
        .details()
        .put(
            "region_cpu_ms",
            1000 * (cluster.readCpuSeconds(Role.REGION) - startCpuSeconds) / sampleCount);
    comparisons.add(Comparison.of(name, "p50 ms", piton, List.of(git)));
  }

  private long timeSearch(Search search) throws IOException, InterruptedException {
    Commands host =
        new Commands(
            options.workDirectory(),
            Map.of(
                "PITON_URL",
                "unix://" + cluster.getNode(Role.HOST).socket(),
                "PITON_TOKEN",
                cluster.fixture.getCluster().getToken()));
    Commands.Result result =
        host.runCommand(
            options.workDirectory(),
            Commands.buildCommand(search.arguments, options.executable().toString()));
    JsonNode json = JsonMapper.shared().readTree(result.output());
    List<String> actual =
        json.path(json.has("matches") ? "matches" : "entries")
            .valueStream()
            .map(item ->
                item.get("path").asString()
                    + (item.has("line") ? ":" + item.get("line").asLong() : ""))
            .sorted()
            .toList();
    if (!actual.equals(search.expected)) {
      throw new IOException(
          "search=%s differs from Git's result: item_count=%d, expected_count=%d"
              .formatted(search.arguments, actual.size(), search.expected.size()));
    }
    return result.durationNanos();
  }

  /**
   * Keeps the region cache at its limit with fetches, alone and beside searches that read
   * everything.
   */
  private void compareFetches(Search scan) throws IOException, InterruptedException {
    progress.accept("Measuring fetches_beside_scans");
    List<CheckoutJob> jobs = CheckoutJob.drawJobs(origin.directory(), CheckoutBenchmark.JOB_COUNT);
    PitonClient host = cluster.fixture.openClient(cluster.fixture.getUrl(Role.HOST));
    ChangesetId tip = host.readMain().changeset();
    try (RegionFetchBenchmark fetches = new RegionFetchBenchmark(cluster, options.duration());
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int round = 0; round < 4; round++) {
        fetches.measureLatency("warm_up", jobs, tip);
      }
      Figure alone = fetches.measureLatency("piton_alone", jobs, tip);
      AtomicBoolean isDone = new AtomicBoolean();
      Runnable load =
          () -> {
            for (String cursor = null; !isDone.get(); ) {
              cursor =
                  host.grepFiles(
                          Revision.main(),
                          List.of(),
                          scan.arguments.getLast(),
                          new PageRequest(PageRequest.MAX_LIMIT, cursor))
                      .next();
            }
          };
      List<CompletableFuture<Void>> loads =
          Stream.generate(() -> CompletableFuture.runAsync(load, executor))
              .limit(REGION_CORE_COUNT)
              .toList();
      try {
        comparisons.add(
            Comparison.of(
                "fetches_beside_scans",
                "p50 ms",
                fetches.measureLatency("piton", jobs, tip),
                List.of(alone)));
      } finally {
        isDone.set(true);
      }
      loads.forEach(CompletableFuture::join);
    }
  }
}
