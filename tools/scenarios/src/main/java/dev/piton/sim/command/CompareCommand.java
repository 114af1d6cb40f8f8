package dev.piton.sim.command;

import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.sim.naive.ComparisonRunner;
import dev.piton.sim.naive.DesignComparison;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "compare",
    description =
        "Measure tip stampede, merge contention and deep walks with naive designs and with Piton's.",
    footer = "%nThe cluster is temporary, in TMPDIR. A wrong response fails the command.")
final class CompareCommand implements Subcommand {
  @Option(
      names = "--stampede-jobs",
      paramLabel = "N",
      description = "Jobs in the second after a merge (default: 5000).")
  int jobCount = 5000;

  @Option(names = "--writers", paramLabel = "N", description = "Concurrent writers (default: 60).")
  int writerCount = 60;

  @Option(
      names = "--write-duration",
      paramLabel = "SECONDS",
      description = "Of each round of the writers (default: 3).")
  int writeSeconds = 3;

  @Option(names = "--rounds", paramLabel = "N", description = "For each design (default: 3).")
  int roundCount = 3;

  @Option(names = "--round-trip", paramLabel = "MS", description = "Between regions (default: 80).")
  int roundTripMillis = 80;

  @Mixin JsonOption json;

  @Override
  public void run(Invocation invocation) throws IOException, InterruptedException {
    ComparisonRunner runner =
        new ComparisonRunner(jobCount, writerCount, writeSeconds, roundCount, roundTripMillis);
    try (WorkDirectory work = WorkDirectory.create(invocation, null, false)) {
      DesignComparison comparison =
          runner.runComparison(
              invocation.getExecutable(),
              work.path().resolve("cluster"),
              ReportOptions.createStepPrinter(invocation));
      ReportOptions.printReport(invocation, json, comparison);
    }
  }
}
