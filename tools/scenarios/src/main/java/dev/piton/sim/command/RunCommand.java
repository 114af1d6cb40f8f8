package dev.piton.sim.command;

import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.Subcommand;
import dev.piton.git.JgitEnvironment;
import dev.piton.sim.InvalidInputException;
import dev.piton.sim.local.CacheLimits;
import dev.piton.sim.local.LocalSimulation;
import dev.piton.sim.local.SimulationOptions;
import dev.piton.sim.network.RegionDelays;
import dev.piton.sim.order.ClockAssumptions;
import dev.piton.sim.report.Report;
import dev.piton.sim.report.ReportBuilder;
import dev.piton.sim.run.JobMode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "run",
    description =
        "Start a cluster on this machine, import a repository, replay a trace and check every response.",
    footer = "%nThe exit code is 0 only if no promise was broken and enough jobs got a result.")
final class RunCommand implements Subcommand {
  private static final boolean IS_LARGE_MACHINE = Runtime.getRuntime().availableProcessors() >= 8;
  private static final Pattern ONE_WAY_DELAYS = Pattern.compile("([0-9]{1,4})/([0-9]{1,4})");

  @Option(
      names = "--repository",
      paramLabel = "GIT_DIR",
      required = true,
      description = "Its main is imported, or else its HEAD.")
  Path repository;

  @Option(
      names = "--trace",
      paramLabel = "FILE",
      required = true,
      description = "The jobs and faults to replay.")
  Path trace;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Keep the history here, for `piton sim check`.")
  @Nullable Path history;

  @Option(
      names = "--jobs",
      paramLabel = "MODE",
      description =
          "sdk: hosts and jobs share one process (default). process: each is a process, and checkouts write files. container: as process, and each read has new mount and PID namespaces. mount: as container, and checkouts are copied from mounts; it needs root.")
  JobMode jobMode = JobMode.SDK;

  @Option(names = "--round-trip", paramLabel = "MS", description = "Between regions (default: 80).")
  int roundTripMillis = 80;

  @Option(
      names = "--one-way-delays",
      paramLabel = "REGION=UP/DOWN",
      split = ",",
      description =
          "Replaces --round-trip for region 1 or 2: the milliseconds toward region 0 and back, such as 1=30/50.")
  Map<Integer, String> oneWayDelays = new HashMap<>();

  @Option(
      names = "--observe-main",
      description =
          "Also poll the nodes' status, sequence numbers, main and rebases, and check every read against the results.")
  boolean observesMain;

  @Option(names = "--stores", paramLabel = "N", description = "Default: 5, or 3 below 8 cores.")
  int storeCount = IS_LARGE_MACHINE ? 5 : 3;

  @Option(
      names = "--centrals",
      paramLabel = "N",
      description = "Default: 2, or 1 below 8 cores; at least one for each of --store-regions.")
  @Nullable Integer centralCount;

  @Option(
      names = "--store-regions",
      paramLabel = "N",
      description = "Spread the stores and central caches over N regions (default: 1).")
  int storeRegionCount = 1;

  @Option(
      names = "--leader-region",
      paramLabel = "R",
      description = "The region in which the leader should run.")
  @Nullable Integer leaderRegion;

  @Option(
      names = "--region-caches",
      paramLabel = "N",
      description = "Per region. Default: 2, or 1 below 8 cores.")
  int cachesPerRegion = IS_LARGE_MACHINE ? 2 : 1;

  @Option(
      names = "--host-cache",
      paramLabel = "MIB",
      description =
          "Per host, in memory and on disk together (default for packed hosts: about a tenth of the compressed tip).")
  @Nullable Integer hostCacheMebibytes;

  @Option(
      names = "--region-memory",
      paramLabel = "MIB",
      description =
          "Run each region cache in a control group of this much memory plus 1 GiB, page cache included.")
  @Nullable Integer regionMemoryMebibytes;

  @Option(
      names = "--region-disk",
      paramLabel = "MIB",
      description = "The disk of each region cache.")
  @Nullable Integer regionDiskMebibytes;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "Untimed load before the trace (default: 20).")
  int warmUpSeconds = 20;

  @Option(
      names = "--max-rate-p99",
      paramLabel = "MS",
      description =
          "Search for the highest rate of the trace's reads at which tip checkouts have this p99, and report on that trial.")
  @Nullable Integer maxRateP99Millis;

  @Option(
      names = "--work-directory",
      paramLabel = "DIR",
      description = "Where the cluster's directory is created (default: TMPDIR).")
  @Nullable Path workParent;

  @Option(names = "--keep", description = "Keep the cluster's directory, with its logs and data.")
  boolean isKept;

  @Mixin LargeJobOption largeJobs;

  @Mixin ReportOptions output;

  @Override
  public void run(Invocation invocation) throws IOException, InterruptedException {
    JgitEnvironment.install(1);
    output.prepareOutput();
    Consumer<String> steps = ReportOptions.createStepPrinter(invocation);
    try (WorkDirectory work = WorkDirectory.create(invocation, workParent, isKept)) {
      if (isKept) {
        steps.accept("Keeping " + work.path());
      }
      Path historyFile =
          Objects.requireNonNullElse(history, work.path().resolve("history.jsonl.gz"));
      LocalSimulation.runSimulation(
          new SimulationOptions(
              invocation.getExecutable(),
              repository,
              trace,
              historyFile,
              work.path(),
              storeCount,
              Objects.requireNonNullElse(
                  centralCount, Math.max(storeRegionCount, IS_LARGE_MACHINE ? 2 : 1)),
              cachesPerRegion,
              storeRegionCount,
              leaderRegion,
              parseDelays(),
              observesMain,
              Duration.ofSeconds(warmUpSeconds),
              jobMode,
              largeJobs.access,
              largeJobs.tarPeerCount,
              new CacheLimits(
                  toBytes(hostCacheMebibytes),
                  toBytes(regionMemoryMebibytes),
                  toBytes(regionDiskMebibytes)),
              maxRateP99Millis == null ? null : Duration.ofMillis(maxRateP99Millis)),
          steps);
      steps.accept("Checking the history");
      Report report =
          ReportBuilder.buildReport(
              repository, List.of(historyFile), ClockAssumptions.SINGLE_CLOCK);
      output.publishReport(invocation, report, report.formatLines());
    }
  }

  private static @Nullable Long toBytes(@Nullable Integer mebibytes) {
    return mebibytes == null ? null : (long) mebibytes << 20;
  }

  private RegionDelays parseDelays() {
    Map<Integer, RegionDelays.OneWayDelays> paths = new HashMap<>();
    oneWayDelays.forEach((region, text) -> {
      Matcher millis = ONE_WAY_DELAYS.matcher(text);
      if (!millis.matches()) {
        throw new InvalidInputException(
            "one-way-delays=%d=%s is not REGION=UP/DOWN with 0 to 9999 ms each"
                .formatted(region, text));
      }
      paths.put(
          region,
          new RegionDelays.OneWayDelays(
              Duration.ofMillis(Long.parseLong(millis.group(1))),
              Duration.ofMillis(Long.parseLong(millis.group(2)))));
    });
    return new RegionDelays(Duration.ofMillis(roundTripMillis), paths);
  }
}
