package dev.piton.cli.read;

import dev.piton.api.Revision;
import dev.piton.api.query.LogEntry;
import dev.piton.api.query.LogPage;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.Queries;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.PagedListing;
import dev.piton.cli.framework.RevisionOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.model.RepositoryPath;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "log", description = "List the changesets that touched some paths, newest first.")
public final class LogCommand implements Subcommand {
  @Parameters(
      paramLabel = "PATH",
      description = "Files or directories, from the repository root. Default: all.")
  List<RepositoryPath> paths = new ArrayList<>();

  @Option(
      names = {"-n", "--limit"},
      paramLabel = "COUNT",
      description = "Print at most this many. Default: all.")
  long maxCount = Long.MAX_VALUE;

  @Option(
      names = "--oneline",
      description = "Print only the id, the sequence number and the first line.")
  boolean isOneLine;

  @Mixin RevisionOption revision;
  @Mixin JsonOption json;

  @Override
  public void run(Invocation invocation) {
    if (maxCount < 1) {
      throw new CommandException(ExitCode.USAGE, "--limit=" + maxCount + " is less than 1");
    }
    Queries queries = invocation.getQueries();
    Revision pinned = invocation.pinRevision(revision.getRevision());
    AbsentPaths absentPaths = new AbsentPaths(invocation, paths);
    PagedListing<LogPage, LogEntry> listing =
        new PagedListing<>(
            request -> {
              LogPage page = queries.readLog(pinned, paths, request);
              if (paths.size() == 1 && !page.changesets().isEmpty()) {
                absentPaths.removeFile(paths.getFirst());
              }
              return page;
            },
            "changesets",
            LogPage::changesets,
            PageRequest.DEFAULT_LIMIT,
            maxCount);
    if (json.isEnabled()) {
      listing.printJson(invocation.getStdout());
    } else {
      listing.printText(
          invocation.getStdout(),
          entry ->
              isOneLine
                  ? ChangesetText.formatSummary(entry)
                  : ChangesetText.formatDetails(entry, ""));
    }
    absentPaths.removePresentUpTo(pinned).printWarnings("at this revision or any before it");
  }
}
