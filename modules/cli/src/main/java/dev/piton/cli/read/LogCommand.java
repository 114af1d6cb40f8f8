package dev.piton.cli.read;

import static java.util.Objects.requireNonNull;

import dev.piton.api.RequestContext;
import dev.piton.api.Revision;
import dev.piton.api.query.DiffPage;
import dev.piton.api.query.LogEntry;
import dev.piton.api.query.LogOptions;
import dev.piton.api.query.LogPage;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.Queries;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.CommandJson;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Output;
import dev.piton.cli.framework.PagedListing;
import dev.piton.cli.framework.RevisionOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.model.RepositoryPath;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JsonGenerator;

@Command(name = "log", description = "List the changesets that touched some paths, newest first.")
public final class LogCommand implements Subcommand {
  @Parameters(
      paramLabel = "PATH",
      description = "Files or directories, from the repository root. Default: all.")
  List<RepositoryPath> paths = new ArrayList<>();

  @Option(
      names = {"-n", "--limit"},
      paramLabel = "COUNT",
      description = "Print at most this many; -5 is -n 5. Default: all.")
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
            LogPage::changesets,
            PageRequest.DEFAULT_LIMIT,
            maxCount);
    if (json.isEnabled()) {
      listing.printJson(
          invocation.getStdout(), (generator, entry) -> writeEntry(invocation, generator, entry));
    } else {
      listing.visitItems(invocation.getStdout(), _ -> {}, entry -> printEntry(invocation, entry));
    }
    absentPaths.removePresentUpTo(pinned).printWarnings("at this revision or any before it");
  }

  /** Also reads the rest of a list of files that was too long for its page, one page at a time. */
  private void visitFiles(Invocation invocation, LogEntry entry, Consumer<DiffPage.File> visitor) {
    requireNonNull(entry.files()).forEach(visitor);
    Revision ignored = new Revision.Id(entry.changeset()); // The cursor names both sides.
    for (String cursor = entry.filesNext(); cursor != null; ) {
      invocation.getStdout().reportProgress();
      PageRequest request = new PageRequest(PageRequest.MAX_LIMIT, cursor);
      DiffPage page =
          RequestContext.getCurrent()
              .computeWithMemory(
                  () -> invocation.getQueries().diffFiles(ignored, ignored, paths, request));
      page.files().forEach(visitor);
      cursor = page.next();
    }
  }

  private void writeEntry(Invocation invocation, JsonGenerator generator, LogEntry entry) {
    if (entry.filesNext() == null) {
      generator.writePOJO(entry);
      return;
    }
    generator.writeStartObject();
    CommandJson.MAPPER
        .valueToTree(entry.withFiles(List.of(), null))
        .forEachEntry((name, value) -> {
          if (name.equals("files")) {
            generator.writeArrayPropertyStart(name);
            visitFiles(invocation, entry, generator::writePOJO);
            generator.writeEndArray();
          } else {
            generator.writePOJOProperty(name, value);
          }
        });
    generator.writeEndObject();
  }

  private void printEntry(Invocation invocation, LogEntry entry) {
    Output output = invocation.getStdout();
    if (isOneLine) {
      ChangesetText.printSummary(output, entry);
    } else {
      ChangesetText.printDetails(output, entry, "");
      output.print("\n");
    }
    if (entry.files() != null && !entry.files().isEmpty()) {
      visitFiles(invocation, entry, file -> output.printLine(ChangesetText.formatFile(file)));
      output.print(isOneLine ? "" : "\n");
    }
  }
}
