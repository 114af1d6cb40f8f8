package dev.piton.sim.generate;

import static java.lang.ProcessBuilder.Redirect.INHERIT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.git.JgitEnvironment;
import dev.piton.sim.trace.TraceEvent;
import dev.piton.sim.trace.TraceSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GeneratorTest {
  static {
    JgitEnvironment.install(1);
  }

  private static final RepositoryShape SHAPE = RepositoryShape.ofScale(7, 0.02, true);

  @TempDir Path directory;

  @Test
  void writesRepositoryThatGitVerifies() throws Exception {
    Path repository = generateRepository("repo.git", SHAPE);
    assertThat(runGit(repository, "fsck", "--strict", "--no-progress")).isEmpty();
    assertThat(runGit(repository, "rev-list", "--count", "main")).containsExactly("200");
    List<String> files = runGit(repository, "ls-tree", "-r", "--name-only", "main");
    assertThat(files).hasSizeBetween(580, 600).anyMatch(path -> path.split("/", -1).length == 17);
  }

  @Test
  void repositoryDependsOnlyOnShape() throws Exception {
    List<String> tip = runGit(generateRepository("first", SHAPE), "rev-parse", "main");
    assertThat(runGit(generateRepository("second", SHAPE), "rev-parse", "main")).isEqualTo(tip);
    assertThat(
            runGit(
                generateRepository("third", RepositoryShape.ofScale(8, 0.02, true)),
                "rev-parse",
                "main"))
        .isNotEqualTo(tip);
  }

  @Test
  void writesValidTracesWhoseJobRateFollowsHostCount() throws IOException {
    PathCatalog catalog = new PathCatalog(generateRepository("repo.git", SHAPE));
    Map<Workload, TraceSummary> summaries = new EnumMap<>(Workload.class);
    for (Workload workload : Workload.values()) {
      Path trace = directory.resolve(workload.getFileName());
      TraceGenerator.generate(trace, catalog, workload, new TraceShape(1, 30, 20, 1, 0.0));
      summaries.put(workload, TraceSummary.of(trace));
    }
    // Each host runs 5 jobs/s, and 5 more in each of two stampedes.
    assertThat(summaries.get(Workload.PEAK).getJobCount()).isBetween(3100L, 3500L);
    assertThat(summaries.get(Workload.PEAK).getHosts()).hasSize(30);
    assertThat(summaries.get(Workload.FAULTS).getFaults()).isNotEmpty();
  }

  @Test
  void largeJobsHaveTheStatedSizesAndOverlap() throws IOException {
    PathCatalog catalog =
        new PathCatalog(
            generateRepository("repo.git", RepositoryShape.ofScale(1, 5, true).withCommitCount(1)));
    LargeSelections selections = new LargeSelections(catalog, 1);
    SplittableRandom random = new SplittableRandom(2);
    List<List<String>> jobs =
        Stream.generate(() -> selections.drawPaths(random)).limit(4000).toList();
    ToIntFunction<List<String>> countFiles =
        paths -> paths.stream().mapToInt(catalog::getFileCount).sum();

    int[] sizes = jobs.stream().mapToInt(countFiles).sorted().toArray();
    assertThat(sizes[0]).isGreaterThanOrEqualTo(3000);
    assertThat(sizes[2800]).isBetween(9000, 11_000);
    assertThat(sizes[3800]).isBetween(27_000, 36_000);
    assertThat(sizes[3999]).isBetween(90_000, 100_000);
    double sharedSum = 0;
    for (int index = 1; index < jobs.size(); index++) {
      List<String> first = jobs.get(index - 1);
      List<String> second = jobs.get(index);
      sharedSum +=
          (double) countFiles.applyAsInt(first.stream().filter(second::contains).toList())
              / Math.min(countFiles.applyAsInt(first), countFiles.applyAsInt(second));
    }
    assertThat(sharedSum / jobs.size()).isBetween(0.36, 0.44);
  }

  @Test
  void replacesATenthOfTheHostsEachMinuteAndGivesThemNoJobMeanwhile() throws IOException {
    Path trace = directory.resolve("full.jsonl");
    TraceGenerator.generate(
        trace,
        new PathCatalog(generateRepository("repo.git", SHAPE)),
        Workload.FULL,
        new TraceShape(1, 1000, 120, 0.02, 1.0));
    Map<Integer, Long> resumeMicros = new HashMap<>();

    TraceSummary summary =
        TraceSummary.of(
            trace,
            event -> {
              int host = ((TraceEvent.OnHost) event).host();
              assertThat(event.atMicros())
                  .isGreaterThanOrEqualTo(resumeMicros.getOrDefault(host, 0L));
              if (event instanceof TraceEvent.Replacement replacement) {
                resumeMicros.put(host, event.atMicros() + 1000 * replacement.durationMillis());
              }
            });

    assertThat(summary.getReplacementCount()).isBetween(160L, 240L);
  }

  @Test
  void segmentsFollowEachOtherUnderTheirLabels() throws IOException {
    PathCatalog catalog = new PathCatalog(generateRepository("repo.git", SHAPE));
    Path trace = directory.resolve("segments.jsonl");
    TraceGenerator.generate(
        trace,
        catalog,
        List.of(
            new TraceSegment("day", Workload.MEAN, 10),
            new TraceSegment("rush", Workload.PEAK, 10)),
        new TraceShape(1, 30, 60, 1, null));

    Map<Long, Set<String>> labelsBySegment = new HashMap<>();
    TraceSummary.of(
        trace,
        event ->
            labelsBySegment
                .computeIfAbsent(event.atMicros() / 10_000_000, _ -> new HashSet<>())
                .add(((TraceEvent.Job) event).label()));

    assertThat(labelsBySegment)
        .isEqualTo(Map.of(0L, Set.of("day"), 1L, Set.of("rush", "rush/stampede")));
  }

  private Path generateRepository(String name, RepositoryShape shape) throws IOException {
    RepositoryGenerator.generate(directory.resolve(name), shape);
    return directory.resolve(name);
  }

  private static List<String> runGit(Path repository, String... arguments) throws Exception {
    List<String> command =
        Stream.concat(Stream.of("git", "--git-dir=" + repository), Stream.of(arguments)).toList();
    Process git = new ProcessBuilder(command).redirectError(INHERIT).start();
    List<String> lines = new String(git.getInputStream().readAllBytes(), UTF_8).lines().toList();
    assertThat(git.waitFor()).isZero();
    return lines;
  }
}
