package dev.piton.cli.read;

import dev.piton.api.Revision;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Output;
import dev.piton.cli.framework.Subcommand;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "watch",
    description = "Print each changeset that lands, in order, until interrupted.",
    footer =
        "%nEach line has the id, the sequence number and the first line of the message, or with --json one object. To resume after a failure, pass the last id to --after. A restore reuses sequence numbers, but no id.")
public final class WatchCommand implements Subcommand {
  @Option(
      names = "--after",
      paramLabel = "REV",
      description = "Start after this changeset id or sequence number. Default: main's tip.")
  Revision after = Revision.main();

  @Parameters(
      paramLabel = "PATH",
      description = "Only changesets that touch these files or directories.")
  List<RepositoryPath> paths = new ArrayList<>();

  @Mixin JsonOption json;

  @Override
  public void run(Invocation invocation) {
    Output output = invocation.getStdout();
    Revision start =
        after.isMoving() ? new Revision.Id(after.resolveId(invocation.getRepository())) : after;
    warnOfAbsentPaths(invocation);
    invocation
        .getQueries()
        .watchChangesets(
            start,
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
