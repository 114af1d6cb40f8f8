package dev.piton.sim.command;

import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.git.JgitEnvironment;
import dev.piton.model.PitonException;
import dev.piton.security.TlsContexts;
import dev.piton.sim.bench.Benchmark;
import dev.piton.sim.bench.BenchmarkOptions;
import dev.piton.sim.bench.BenchmarkReport;
import dev.piton.sim.bench.CacheBenchmark;
import dev.piton.sim.bench.GitRemoteBenchmark;
import dev.piton.sim.bench.LandSections;
import dev.piton.sim.bench.MountBenchmark;
import dev.piton.sim.bench.SearchBenchmark;
import dev.piton.sim.bench.Section;
import dev.piton.sim.bench.Shard;
import dev.piton.sim.bench.StoreClients;
import dev.piton.sim.bench.WorkspaceBenchmark;
import dev.piton.sim.generate.RepositoryGenerator;
import dev.piton.sim.generate.RepositoryShape;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "bench",
    description =
        "Measure Piton beside Git and the lower bounds on this machine, and check every response.")
final class BenchCommand implements Subcommand {
  private static final long SEED = 1;
  private static final double CACHES_SCALE = 10;

  /** The caches hold the tip, so a longer history would only slow the import. */
  private static final int CACHES_COMMIT_COUNT = 2000;

  @Option(
      names = "--repository",
      paramLabel = "GIT_DIR",
      description = "The repository to import (default: a generated one).")
  @Nullable Path repository;

  @Option(
      names = "--scale",
      paramLabel = "X",
      description =
          "Of the generated repository; 1 is 30,000 files and 10,000 commits (default: 1; 10 for caches, workspaces, search and git).")
  @Nullable Double scale;

  @Option(
      names = "--backup",
      paramLabel = "DIR",
      description =
          "For the sections caches, workspaces, search and git: a backup of the imported --repository, which replaces the import.")
  @Nullable Path backup;

  @Option(
      names = "--executable",
      paramLabel = "FILE",
      description = "The bin/piton under test (default: this one).")
  @Nullable Path executable;

  @Option(
      names = "--sections",
      paramLabel = "NAME",
      split = ",",
      description =
          "Among import, checkout, container, cold, queries, watch, lands, drafts, large, hot, aged and floors (default: all of these), or caches, workspaces, search, git or mounts alone.")
  @Nullable List<Section> sections;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "Of each rate measurement and each warm-up (default: 8).")
  int durationSeconds = 8;

  @Option(
      names = "--land-duration",
      paramLabel = "SECONDS",
      description = "Of the rate of Piton's lands and drafts (default: --duration).")
  @Nullable Integer landDurationSeconds;

  @Option(
      names = "--writers",
      paramLabel = "N",
      description = "The concurrent writers (default: 256).")
  int writerCount = 256;

  @Option(
      names = "--samples",
      paramLabel = "N",
      description = "The timed checkout processes of each method (default: 40).")
  int sampleCount = 40;

  @Option(
      names = "--work-directory",
      paramLabel = "DIR",
      description = "For the cluster and the Git repositories (default: TMPDIR).")
  @Nullable Path workDirectory;

  @Option(
      names = "--job-directory",
      paramLabel = "DIR",
      description = "For the files of checkouts (default: the work directory).")
  @Nullable Path jobDirectory;

  @Option(names = "--keep", description = "Keep the work directory, with the nodes' logs.")
  boolean isKept;

  @Option(
      names = "--deployment",
      description =
          "Land on the running stores in PITON_URL, with PITON_TOKEN. Their main keeps the"
              + " changesets. Sections: lands (default), drafts, large, hot and aged.")
  boolean isDeployment;

  @Option(
      names = "--land-rate",
      paramLabel = "N",
      description =
          "With --deployment, offer N lands or drafts a second open-loop (default: a closed loop).")
  @Nullable Integer offeredLandRate;

  @Option(
      names = "--shard",
      paramLabel = "INDEX/COUNT",
      description =
          "With --deployment, when COUNT machines run this at once: each checks its own writes, and"
              + " its share of main's trees.")
  @Nullable String shard;

  @Mixin JsonOption json;

  @Override
  public void run(Invocation invocation) throws IOException, InterruptedException {
    if ((offeredLandRate != null || shard != null) && !isDeployment) {
      throw PitonException.invalidRequest(
          (shard == null ? "--land-rate" : "--shard") + " needs --deployment");
    }
    if (hasLargeRepository() && (isDeployment || Objects.requireNonNull(sections).size() > 1)) {
      throw PitonException.invalidRequest(
          "the sections caches, workspaces, search and git run alone, and without --deployment");
    }
    if (backup != null && (!hasLargeRepository() || repository == null)) {
      throw PitonException.invalidRequest(
          "--backup needs --sections caches, workspaces, search or git, and --repository");
    }
    if (isMountsSection() && (isDeployment || !List.of(Section.MOUNTS).equals(sections))) {
      throw PitonException.invalidRequest(
          "the section mounts runs alone, and without --deployment");
    }
    JgitEnvironment.install(1);
    Consumer<String> steps = ReportOptions.createStepPrinter(invocation);
    BenchmarkReport report =
        isDeployment ? measureDeployment(invocation, steps) : measureOwnCluster(invocation, steps);
    ReportOptions.printReport(invocation, json, report);
  }

  private BenchmarkReport measureDeployment(Invocation invocation, Consumer<String> steps)
      throws IOException, InterruptedException {
    try (StoreClients stores =
        new StoreClients(
            invocation.requireVariable("PITON_URL"),
            invocation.requireVariable("PITON_TOKEN"),
            invocation
                .getVariable("PITON_CA_FILE")
                .map(file ->
                    TlsContexts.createClientContext(invocation.getWorkingDirectory().resolve(file)))
                .orElse(null),
            shard == null ? Shard.ONLY : Shard.parse(shard))) {
      return LandSections.measureDeployment(
          stores,
          sections == null ? Set.of(Section.LANDS) : Set.copyOf(sections),
          writerCount,
          Duration.ofSeconds(durationSeconds),
          getLandDuration(),
          offeredLandRate,
          steps);
    }
  }

  private boolean isMountsSection() {
    return sections != null && sections.contains(Section.MOUNTS);
  }

  private boolean hasLargeRepository() {
    return sections != null
        && sections.stream()
            .anyMatch(
                List.of(Section.CACHES, Section.WORKSPACES, Section.SEARCH, Section.GIT)::contains);
  }

  private RepositoryShape getShape() {
    return hasLargeRepository()
        ? RepositoryShape.ofScale(SEED, Objects.requireNonNullElse(scale, CACHES_SCALE), false)
            .withCommitCount(CACHES_COMMIT_COUNT)
        : RepositoryShape.ofScale(SEED, Objects.requireNonNullElse(scale, 1.0), false);
  }

  private Duration getLandDuration() {
    return Duration.ofSeconds(Objects.requireNonNullElse(landDurationSeconds, durationSeconds));
  }

  private BenchmarkReport measureOwnCluster(Invocation invocation, Consumer<String> steps)
      throws IOException, InterruptedException {
    try (WorkDirectory work = WorkDirectory.create(invocation, workDirectory, isKept);
        WorkDirectory jobs =
            WorkDirectory.create(
                invocation, Objects.requireNonNullElse(jobDirectory, work.path()), false)) {
      BenchmarkOptions options =
          new BenchmarkOptions(
              Objects.requireNonNullElse(executable, invocation.getExecutable()),
              invocation.getExecutable(),
              Objects.requireNonNullElse(repository, work.path().resolve("repo.git")),
              work.path(),
              jobs.path(),
              sections == null ? Set.of(Section.values()) : Set.copyOf(sections),
              Duration.ofSeconds(durationSeconds),
              getLandDuration(),
              writerCount,
              sampleCount);
      if (isKept) {
        steps.accept("Keeping " + work.path());
      }
      if (repository == null) {
        steps.accept("Generating a repository");
        RepositoryGenerator.generate(options.repository(), getShape());
      }
      if (isMountsSection()) {
        return MountBenchmark.runBenchmark(options, steps);
      }
      if (List.of(Section.WORKSPACES).equals(sections)) {
        return WorkspaceBenchmark.runBenchmark(options, backup, steps);
      }
      if (List.of(Section.SEARCH).equals(sections)) {
        return SearchBenchmark.runBenchmark(options, backup, steps);
      }
      if (List.of(Section.GIT).equals(sections)) {
        return GitRemoteBenchmark.runBenchmark(options, backup, steps);
      }
      return hasLargeRepository()
          ? CacheBenchmark.runBenchmark(options, backup, steps)
          : Benchmark.runBenchmark(options, steps);
    }
  }
}
