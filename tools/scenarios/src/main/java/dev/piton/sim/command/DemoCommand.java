package dev.piton.sim.command;

import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.Subcommand;
import dev.piton.git.JgitEnvironment;
import dev.piton.sim.generate.PathCatalog;
import dev.piton.sim.generate.RepositoryGenerator;
import dev.piton.sim.generate.RepositoryShape;
import dev.piton.sim.generate.TraceGenerator;
import dev.piton.sim.generate.TraceShape;
import dev.piton.sim.generate.Workload;
import dev.piton.sim.local.CacheLimits;
import dev.piton.sim.local.LocalSimulation;
import dev.piton.sim.local.SimulationOptions;
import dev.piton.sim.network.RegionDelays;
import dev.piton.sim.order.ClockAssumptions;
import dev.piton.sim.report.Report;
import dev.piton.sim.report.ReportBuilder;
import dev.piton.sim.report.ReportText;
import dev.piton.sim.run.JobMode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** A small simulation that needs no input. */
@Command(
    name = "demo",
    description =
        "Start a temporary cluster, run jobs and merges on it, and print the checked results.")
public final class DemoCommand implements Subcommand {
  private static final long SEED = 1;
  private static final double SCALE = 0.03;
  private static final int HOST_COUNT = 12;
  private static final int DURATION_SECONDS = 6;
  private static final double JOB_RATE_FACTOR = 10;
  private static final Duration ROUND_TRIP = Duration.ofMillis(80);
  private static final Duration WARM_UP = Duration.ofSeconds(3);

  @Mixin ReportOptions output;

  @Override
  public void run(Invocation invocation) throws IOException, InterruptedException {
    JgitEnvironment.install(1);
    output.prepareOutput();
    Consumer<String> steps = ReportOptions.createStepPrinter(invocation);
    try (WorkDirectory work = WorkDirectory.create(invocation, null, false)) {
      Path repository = work.path().resolve("repo.git");
      Path trace = work.path().resolve("trace.jsonl");
      Path history = work.path().resolve("history.jsonl.gz");
      steps.accept("Generating a repository and a trace");
      RepositoryGenerator.generate(repository, RepositoryShape.ofScale(SEED, SCALE, false));
      TraceGenerator.generate(
          trace,
          new PathCatalog(repository),
          Workload.BUSY,
          new TraceShape(SEED, HOST_COUNT, DURATION_SECONDS, JOB_RATE_FACTOR, null));
      LocalSimulation.runSimulation(
          new SimulationOptions(
              invocation.getExecutable(),
              repository,
              trace,
              history,
              work.path(),
              3,
              1,
              1,
              1,
              null,
              RegionDelays.ofRoundTrip(ROUND_TRIP),
              false,
              WARM_UP,
              JobMode.SDK,
              null,
              0,
              CacheLimits.DEFAULT,
              null),
          steps);
      Report report =
          ReportBuilder.buildReport(repository, List.of(history), ClockAssumptions.SINGLE_CLOCK);
      output.publishReport(invocation, report, formatResults(report));
    }
  }

  private static List<String> formatResults(Report report) {
    List<String> lines = new ArrayList<>();
    lines.add("");
    lines.addAll(ReportText.formatSetup(report));
    lines.add("");
    lines.addAll(ReportText.formatOperations(report));
    lines.add(
        "A job in another region waits one round trip, %d ms, to learn main's true tip."
            .formatted(ROUND_TRIP.toMillis()));
    lines.add("");
    lines.add("Every response was checked against a model built from Git and the recorded merges:");
    lines.addAll(ReportText.formatVerdict(report));
    return lines;
  }
}
