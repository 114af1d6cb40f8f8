package dev.piton.sim.command;

import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cli.framework.TerminalText;
import dev.piton.git.JgitEnvironment;
import dev.piton.sim.generate.PathCatalog;
import dev.piton.sim.generate.RepositoryGenerator;
import dev.piton.sim.generate.RepositoryShape;
import dev.piton.sim.generate.TraceGenerator;
import dev.piton.sim.generate.TraceSegment;
import dev.piton.sim.generate.TraceShape;
import dev.piton.sim.generate.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "generate",
    description = "Write a seeded Git repository, DIR/repo.git, and traces for it.")
final class GenerateCommand implements Subcommand {
  @Parameters(paramLabel = "DIR", description = "The output directory.")
  Path directory;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Equal options give equal output (default: 1).")
  long seed = 1;

  @Option(
      names = "--scale",
      paramLabel = "X",
      description = "1 is 30,000 files and 10,000 commits; from 0.005 to 100 (default: 1).")
  double scale = 1;

  @Option(
      names = "--commits",
      paramLabel = "N",
      description = "The number of commits, up to 1,000,000.")
  @Nullable Integer commitCount;

  @Option(names = "--small-contents", description = "Files of about 100 bytes.")
  boolean smallContents;

  @Option(names = "--small-assets", description = "Binary files as small as source files.")
  boolean smallAssets;

  @Option(
      names = "--max-change-files",
      paramLabel = "N",
      description = "The most files that one commit changes (default: 1800).")
  int maxChangeFileCount = RepositoryShape.MAX_CHANGE_FILE_COUNT;

  @Option(
      names = "--repository",
      paramLabel = "GIT_DIR",
      description = "Write only traces, for this existing repository.")
  @Nullable Path repository;

  @Option(
      names = "--traces",
      paramLabel = "NAME",
      split = ",",
      description =
          "Among mean, busy, peak, full, stampede, large_stampede, contention, deep and faults (default: all).")
  @Nullable List<Workload> workloads;

  @Option(
      names = "--segments",
      paramLabel = "LABEL=WORKLOAD:SECONDS",
      split = ",",
      converter = SegmentConverter.class,
      description =
          "Write segments.jsonl, in which these workloads follow each other. WORKLOAD@X multiplies its large jobs by X.")
  @Nullable List<TraceSegment> segments;

  @Option(
      names = "--hosts",
      paramLabel = "N",
      description = "The job rate is proportional to it (default: 1000).")
  int hostCount = 1000;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "The length of each trace (default: 60).")
  int durationSeconds = 60;

  @Option(
      names = "--job-rate",
      paramLabel = "X",
      description = "Multiplies the jobs per host (default: 1).")
  double jobRateFactor = 1;

  @Option(
      names = "--large-job-rate",
      paramLabel = "X",
      description = "Also multiplies the large jobs (default: 1).")
  double largeJobRateFactor = 1;

  @Option(
      names = "--replaced-hosts",
      paramLabel = "FRACTION",
      description = "The hosts that are replaced each minute (default: 0.1 in full, otherwise 0).")
  @Nullable Double replacedFraction;

  @Option(
      names = "--git-jobs",
      paramLabel = "FRACTION",
      description = "The small checkouts of main that stock Git makes (default: 0).")
  double gitFraction;

  @Option(
      names = "--merge-rate",
      paramLabel = "N",
      description = "Merges per second, instead of each trace's own.")
  @Nullable Double mergesPerSecond;

  @Mixin JsonOption json;

  record Result(String repository, List<String> traces) {}

  @Override
  public void run(Invocation invocation) throws IOException {
    JgitEnvironment.install(1);
    TraceShape traceShape =
        new TraceShape(
            seed,
            hostCount,
            durationSeconds,
            jobRateFactor,
            mergesPerSecond,
            largeJobRateFactor,
            replacedFraction,
            gitFraction);
    RepositoryShape shape =
        RepositoryShape.ofScale(seed, scale, smallContents)
            .withSmallAssets(smallAssets)
            .withMaxChangeFileCount(maxChangeFileCount);
    Path gitDirectory = Objects.requireNonNullElse(repository, directory.resolve("repo.git"));
    if (repository == null) {
      RepositoryGenerator.generate(
          gitDirectory, commitCount == null ? shape : shape.withCommitCount(commitCount));
    }
    PathCatalog catalog = new PathCatalog(gitDirectory);
    Files.createDirectories(directory);
    List<String> traces = new ArrayList<>();
    if (segments != null) {
      Path trace = directory.resolve("segments.jsonl");
      TraceGenerator.generate(trace, catalog, segments, traceShape);
      traces.add(trace.toString());
    }
    List<Workload> defaultWorkloads = segments == null ? List.of(Workload.values()) : List.of();
    for (Workload workload : Objects.requireNonNullElse(workloads, defaultWorkloads)) {
      Path trace = directory.resolve(workload.getFileName());
      TraceGenerator.generate(trace, catalog, workload, traceShape);
      traces.add(trace.toString());
    }
    if (json.isEnabled()) {
      invocation.getStdout().printJson(new Result(gitDirectory.toString(), traces));
    } else {
      invocation.getStdout().printLine(TerminalText.escapeLine(gitDirectory.toString()));
      traces.forEach(trace -> invocation.getStdout().printLine(TerminalText.escapeLine(trace)));
    }
  }
}
