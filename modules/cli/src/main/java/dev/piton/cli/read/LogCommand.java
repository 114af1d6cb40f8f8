package dev.piton.cli.read;

import dev.piton.api.Revision;
import dev.piton.api.query.DiffPage;
import dev.piton.api.query.LogEntry;
import dev.piton.api.query.LogOptions;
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

  @Option(names = "--follow", description = "Continue across the renames of one file.")
  boolean followsRenames;

  @Option(
      names = "--name-status",
      description = "Also list each changeset's files among the paths.")
  boolean includesFiles;

  @Mixin RevisionOption revision;
  @Mixin JsonOption json;

  @Override
  public void run(Invocation invocation) {
    if (maxCount < 1) {
      throw new CommandException(ExitCode.USAGE, "--limit=" + maxCount + " is less than 1");
    }
    if (followsRenames && paths.size() != 1) {
      throw new CommandException(ExitCode.USAGE, "--follow needs exactly one PATH");
    }
    LogOptions options = new LogOptions(followsRenames, includesFiles);
    Queries queries = invocation.getQueries();
    Revision pinned = invocation.pinRevision(revision.getRevision());
    AbsentPaths absentPaths = new AbsentPaths(invocation, paths);
    PagedListing<LogPage, LogEntry> listing =
        new PagedListing<>(
            request -> {
              LogPage page = queries.readLog(pinned, paths, options, request);
              if (paths.size() == 1 && !page.changesets().isEmpty()) {
                absentPaths.removeFile(paths.getFirst());
              }
              return page;
            },
            "changesets",
            page -> page.changesets().stream().map(entry -> completeFiles(queries, entry)).toList(),
            PageRequest.DEFAULT_LIMIT,
            maxCount);
    if (json.isEnabled()) {
      listing.printJson(invocation.getStdout());
    } else {
      listing.printText(invocation.getStdout(), this::formatEntry);
    }
    absentPaths.removePresentUpTo(pinned).printWarnings("at this revision or any before it");
  }

  /** Reads the rest of a list of files that was too long for its page. */
  private LogEntry completeFiles(Queries queries, LogEntry entry) {
    if (entry.files() == null || entry.filesNext() == null) {
      return entry;
    }
    List<DiffPage.File> files = new ArrayList<>(entry.files());
    Revision ignored = new Revision.Id(entry.changeset()); // The cursor names both sides.
    for (String cursor = entry.filesNext(); cursor != null; ) {
      DiffPage page =
          queries.diffFiles(
              ignored, ignored, paths, new PageRequest(PageRequest.MAX_LIMIT, cursor));
      files.addAll(page.files());
      cursor = page.next();
    }
    return entry.withFiles(files, null);
  }

  private String formatEntry(LogEntry entry) {
    StringBuilder text =
        new StringBuilder(
            isOneLine
                ? ChangesetText.formatSummary(entry)
                : ChangesetText.formatDetails(entry, ""));
    if (entry.files() != null && !entry.files().isEmpty()) {
      entry.files().forEach(file -> text.append('\n').append(ChangesetText.formatFile(file)));
      text.append(isOneLine ? "" : "\n");
    }
    return text.toString();
  }
}
