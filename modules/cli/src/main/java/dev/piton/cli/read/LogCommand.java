package dev.piton.cli.read;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.Revision;
import dev.piton.api.query.DiffPage;
import dev.piton.api.query.LogEntry;
import dev.piton.api.query.LogOptions;
import dev.piton.api.query.LogPage;
import dev.piton.api.query.PageRequest;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.CommandJson;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Output;
import dev.piton.cli.framework.PagedListing;
import dev.piton.cli.framework.RevisionOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cli.framework.TerminalText;
import dev.piton.cli.patch.PatchFormat;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.core.JsonGenerator;

@Command(name = "log", description = "List the changesets that touched some paths, newest first.")
public final class LogCommand implements Subcommand {
  /** In characters of paths, which percent-encoding can make nine times as long. */
  private static final int PATCH_BATCH_LENGTH = 4000;

  /** Few, since each changeset takes a diff, and a page is printed only when it is complete. */
  private static final int CONTENT_PAGE_SIZE = 20;

  @Parameters(
      paramLabel = "[REV | REV..REV] [PATH...]",
      hideParamSyntax = true,
      description = "Files or directories, from the repository root. Default: all.")
  List<String> parameters = new ArrayList<>();

  @Option(
      names = {"-n", "--limit", "--max-count"},
      paramLabel = "COUNT",
      description = "Print at most this many; -5 is -n 5. Default: all.")
  long maxCount = Long.MAX_VALUE;

  @Option(
      names = "--oneline",
      description = "Print only the id, the sequence number and the first line.")
  boolean isOneLine;

  @Option(names = "--follow", description = "Continue across the renames of one file.")
  boolean followsRenames;

  @SuppressWarnings("UnusedVariable") // History is linear, so these change nothing.
  @Option(
      names = {"--first-parent", "--no-merges"},
      hidden = true)
  boolean[] defaultFlags = {};

  @Spec CommandSpec command;
  @Mixin LogFilterOptions filters;
  @Mixin PatchFormat format;
  @Mixin RevisionOption revision;
  @Mixin JsonOption json;

  @Override
  public void run(Invocation invocation) {
    if (maxCount < 1) {
      throw new CommandException(ExitCode.USAGE, "--limit=" + maxCount + " is less than 1");
    }
    format.checkOptions(json);
    RevisionParameters named =
        RevisionParameters.parse(
            invocation, command, parameters, revision.findRevision() == null ? 2 : 0);
    List<RepositoryPath> paths = named.getPaths();
    if (named.revisions().size() > 1 && !named.isRange()) {
      throw new CommandException(ExitCode.USAGE, "log takes one revision, or a range A..B");
    }
    if (followsRenames && paths.size() != 1) {
      throw new CommandException(ExitCode.USAGE, "--follow needs exactly one PATH");
    }
    // A followed file has other names in earlier changesets, which only their lists tell.
    LogOptions options =
        new LogOptions(
            followsRenames,
            format.isListing()
                || (followsRenames && (format.needsContent() || filters.searchesContent())));
    Revision pinned =
        invocation.pinRevision(
            named.revisions().isEmpty() ? revision.getRevision() : named.revisions().getLast());
    LogFilter filter =
        filters.isActive() || named.isRange()
            ? new LogFilter(invocation, filters, findExcludedPosition(invocation, named))
            : null;
    AbsentPaths absentPaths = new AbsentPaths(invocation, paths);
    PagedListing<LogPage, LogEntry> listing =
        new PagedListing<>(
            request -> {
              LogPage page =
                  invocation
                      .getQueries()
                      .readLog(
                          pinned,
                          paths,
                          options,
                          filter == null
                              ? request
                              : new PageRequest(
                                  filters.searchesContent()
                                      ? CONTENT_PAGE_SIZE
                                      : PageRequest.DEFAULT_LIMIT,
                                  request.cursor()));
              if (paths.size() == 1 && !page.changesets().isEmpty()) {
                absentPaths.removeFile(paths.getFirst());
              }
              return filter == null
                  ? page
                  : filter.filterPage(page, request.limit(), entry -> selectPaths(entry, paths));
            },
            "changesets",
            LogPage::changesets,
            // One more than a page holds, so that only the last page is cut.
            PageRequest.DEFAULT_LIMIT + (filter == null ? 0 : 1),
            maxCount);
    if (json.isEnabled()) {
      listing.printJson(
          invocation.getStdout(),
          (generator, entry) -> writeEntry(invocation, paths, generator, entry));
    } else {
      listing.visitItems(
          invocation.getStdout(), _ -> {}, entry -> printEntry(invocation, paths, entry));
    }
    absentPaths.removePresentUpTo(pinned).printWarnings("at this revision or any before it");
  }

  private static long findExcludedPosition(Invocation invocation, RevisionParameters named) {
    if (!named.isRange()) {
      return -1;
    }
    Repository repository = invocation.getRepository();
    ChangesetId common =
        RevisionParameters.findCommonAncestor(
                repository,
                named.revisions().getFirst().resolveId(repository),
                named.revisions().getLast().resolveId(repository))
            .id();
    return LogFilter.countAncestors(repository, common);
  }

  /** Returns the entry's own files if a followed name or a search of content has chosen them. */
  private List<RepositoryPath> selectPaths(LogEntry entry, List<RepositoryPath> paths) {
    List<DiffPage.File> files = entry.files();
    return files == null || files.isEmpty() || (format.isListing() && !followsRenames)
        ? paths
        : files.stream()
            .flatMap(file -> Stream.of(file.path(), requireNonNullElse(file.from(), file.path())))
            .toList();
  }

  /** The entry's own files may exceed one URL. Each batch keeps a rename's two paths together. */
  private PatchFormat.Source createPatch(
      Invocation invocation, LogEntry entry, List<RepositoryPath> paths) {
    List<RepositoryPath> selected = selectPaths(entry, paths);
    if (selected.equals(paths)) {
      return new ChangesetPatch(invocation, entry.changeset(), paths);
    }
    return (contextLineCount, output) -> {
      Set<RepositoryPath> batch = new LinkedHashSet<>();
      int length = 0;
      for (int index = 0; index < selected.size(); index += 2) {
        for (RepositoryPath path : selected.subList(index, index + 2)) {
          length += batch.add(path) ? path.toString().length() + "&path=".length() : 0;
        }
        if (length >= PATCH_BATCH_LENGTH || index + 2 == selected.size()) {
          new ChangesetPatch(invocation, entry.changeset(), List.copyOf(batch))
              .writePatch(contextLineCount, output);
          batch.clear();
          length = 0;
        }
      }
    };
  }

  /** Also reads the rest of a list of files that was too long for its page, one page at a time. */
  private void visitFiles(
      Invocation invocation,
      List<RepositoryPath> paths,
      LogEntry entry,
      Consumer<DiffPage.File> visitor) {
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

  private void writeEntry(
      Invocation invocation, List<RepositoryPath> paths, JsonGenerator generator, LogEntry entry) {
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
            visitFiles(invocation, paths, entry, generator::writePOJO);
            generator.writeEndArray();
          } else {
            generator.writePOJOProperty(name, value);
          }
        });
    generator.writeEndObject();
  }

  private void printEntry(Invocation invocation, List<RepositoryPath> paths, LogEntry entry) {
    Output output = invocation.getStdout();
    if (isOneLine) {
      ChangesetText.printSummary(output, entry);
    } else {
      ChangesetText.printDetails(output, entry, "");
      output.print("\n");
    }
    if (format.needsContent()) {
      try {
        format.printChanges(output, createPatch(invocation, entry, paths));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      output.print(isOneLine ? "" : "\n");
    } else if (format.isListing() && !requireNonNull(entry.files()).isEmpty()) {
      visitFiles(
          invocation,
          paths,
          entry,
          file ->
              output.printLine(
                  format.omitsStatuses()
                      ? TerminalText.quotePath(file.path())
                      : ChangesetText.formatFile(file)));
      output.print(isOneLine ? "" : "\n");
    }
  }
}
