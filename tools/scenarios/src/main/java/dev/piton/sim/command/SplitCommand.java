package dev.piton.sim.command;

import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.Subcommand;
import dev.piton.sim.machine.TraceShares;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "split",
    description =
        "Divide a trace among a deployment's hosts, so that each replay parses only its own share.")
final class SplitCommand implements Subcommand {
  @Parameters(
      paramLabel = "DIR",
      description = "Receives totals.json and NODE.jsonl; absent or empty.")
  Path directory;

  @Option(
      names = "--deployment",
      paramLabel = "DIR",
      required = true,
      description = "The output of `piton deploy`.")
  Path deployment;

  @Option(names = "--trace", paramLabel = "FILE", required = true, description = "The whole trace.")
  Path trace;

  @Override
  public void run(Invocation invocation) throws IOException {
    int shareCount = TraceShares.splitTrace(deployment, trace, directory);
    ReportOptions.createStepPrinter(invocation)
        .accept("Wrote " + shareCount + " shares to " + directory);
  }
}
