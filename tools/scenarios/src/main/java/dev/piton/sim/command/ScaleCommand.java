package dev.piton.sim.command;

import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.git.JgitEnvironment;
import dev.piton.sim.generate.RepositoryShape;
import dev.piton.sim.scale.ScaleComparison;
import dev.piton.sim.scale.ScaleOptions;
import dev.piton.sim.scale.ScaleReport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "scale",
    description =
        "Compare latencies on a small and a large generated repository, and time the replacement of a store.",
    footer =
        "%nDIR keeps the repositories and clusters, so a second run skips the import. A wrong response fails the command.")
final class ScaleCommand implements Subcommand {
  private static final long SEED = 1;

  @Parameters(paramLabel = "DIR", description = "For the repositories and the clusters.")
  Path directory;

  @Option(
      names = "--scale",
      paramLabel = "X",
      description =
          "Of the large repository; 100 is 3 million files and 1 million commits (default: 100).")
  double scale = 100;

  @Option(
      names = "--small-scale",
      paramLabel = "X",
      description = "Of the small repository (default: 1).")
  double smallScale = 1;

  @Option(
      names = "--max-change-files",
      paramLabel = "N",
      description = "The most files that one commit changes (default: 3).")
  int maxChangeFileCount = 3;

  @Option(
      names = "--stores",
      paramLabel = "N",
      description = "Of each cluster. Below 3, no store is replaced (default: 3).")
  int storeCount = 3;

  @Option(
      names = "--samples",
      paramLabel = "N",
      description = "Jobs of each kind in a round (default: 300).")
  int sampleCount = 300;

  @Option(
      names = "--rounds",
      paramLabel = "N",
      description = "After one untimed round (default: 3).")
  int roundCount = 3;

  @Option(
      names = "--idle-timeout",
      paramLabel = "SECONDS",
      description = "The longest wait for background work after an import (default: 3600).")
  int idleTimeoutSeconds = 3600;

  @Mixin JsonOption json;

  @Override
  public void run(Invocation invocation) throws IOException, InterruptedException {
    JgitEnvironment.install(1);
    RepositoryShape smallShape = createShape(smallScale);
    RepositoryShape largeShape = createShape(scale);
    if (smallShape.fileCount() >= largeShape.fileCount()) {
      throw new CommandException(
          ExitCode.USAGE, "--scale=" + scale + " must exceed --small-scale=" + smallScale);
    }
    ScaleReport report =
        ScaleComparison.runComparison(
            new ScaleOptions(
                invocation.getExecutable(),
                directory,
                smallShape,
                largeShape,
                storeCount,
                sampleCount,
                roundCount,
                Duration.ofSeconds(idleTimeoutSeconds)),
            ReportOptions.createStepPrinter(invocation));
    ReportOptions.printReport(invocation, json, report);
  }

  private RepositoryShape createShape(double repositoryScale) {
    return RepositoryShape.ofScale(SEED, repositoryScale, true)
        .withMaxChangeFileCount(maxChangeFileCount);
  }
}
