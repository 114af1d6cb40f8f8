package dev.piton.cli.read;

import dev.piton.api.Revision;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Output;
import dev.piton.cli.framework.Subcommand;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "watch",
    description = "Print each changeset that lands, in order, until interrupted.",
    footer =
        "%nEach line has the id, the sequence number and the first line of the message, or with --json one object. To resume after a failure, pass the last sequence number to --after.")
public final class WatchCommand implements Subcommand {
  @Option(
      names = "--after",
      paramLabel = "SEQUENCE",
      description = "Start after this sequence number. Default: main's tip.")
  @Nullable Long afterSequence;

  @Parameters(
      paramLabel = "PATH",
      description = "Only changesets that touch these files or directories.")
  List<RepositoryPath> paths = new ArrayList<>();

  @Mixin JsonOption json;

  @Override
  public void run(Invocation invocation) {
    if (afterSequence != null && afterSequence < 0) {
      throw new CommandException(ExitCode.USAGE, "--after=" + afterSequence + " is negative");
    }
    Output output = invocation.getStdout();
    long startSequence =
        afterSequence != null ? afterSequence : invocation.getRepository().readMain().sequence();
    warnOfAbsentPaths(invocation);
    invocation
        .getQueries()
        .watchChangesets(
            startSequence,
            paths,
            entry -> {
              if (json.isEnabled()) {
                output.printJson(entry);
              } else {
                ChangesetText.printSummary(output, entry);
              }
              output.flush();
            });
  }

  private void warnOfAbsentPaths(Invocation invocation) {
    try {
      new AbsentPaths(invocation, paths).removePresentUpTo(Revision.main()).printWarnings("yet");
    } catch (PitonException e) {
      // A watch can start while main is unavailable.
      if (!e.getCode().isTransient()) {
        throw e;
      }
    }
  }
}
