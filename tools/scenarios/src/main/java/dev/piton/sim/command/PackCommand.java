package dev.piton.sim.command;

import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.Subcommand;
import dev.piton.sim.history.PackedHistory;
import dev.piton.sim.machine.TraceShares;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "pack",
    description =
        "Shrink a machine's history to about a tenth, by leaving out what its trace says.")
final class PackCommand implements Subcommand {
  @Parameters(
      index = "0",
      paramLabel = "HISTORY",
      description = "The output of `piton sim replay`.")
  Path history;

  @Parameters(
      index = "1",
      paramLabel = "FILE",
      description = "The output, named *" + CheckCommand.PACKED_SUFFIX + " for `piton sim check`.")
  Path packed;

  @Option(
      names = "--trace",
      paramLabel = "DIR",
      required = true,
      description = "The output of `piton sim split` that was replayed.")
  Path shares;

  @Override
  public void run(Invocation invocation) throws IOException {
    PackedHistory.packHistory(history, node -> TraceShares.readJobs(shares, node), packed);
  }
}
