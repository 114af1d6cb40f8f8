package dev.piton.cli.read;

import dev.piton.api.Revision;
import dev.piton.api.query.FileSelection;
import dev.piton.api.query.ListPage;
import dev.piton.api.query.Queries;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.PagedListing;
import dev.piton.cli.framework.RevisionOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cli.framework.TerminalText;
import dev.piton.model.FileMode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicBoolean;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "ls", description = "List a directory. A directory's name ends with a slash.")
public final class ListCommand implements Subcommand {
  @Parameters(
      paramLabel = "PATH",
      arity = "0..1",
      description = "A directory or file, from the repository root. Default: the root.")
  RepositoryPath path = RepositoryPath.ROOT;

  @Option(
      names = {"-r", "-R", "--recursive"},
      description = "List every file beneath PATH.")
  boolean isRecursive;

  @Option(
      names = {"-l", "--long"},
      description = "Also print each mode, id and size in bytes.")
  boolean isLong;

  @Option(
      names = "--glob",
      paramLabel = "GLOB",
      description = "List the files at any depth that match, such as '**/BUILD'. Repeatable.")
  List<String> globs = new ArrayList<>();

  @Mixin RevisionOption revision;
  @Mixin JsonOption json;

  @Override
  public void run(Invocation invocation) {
    Queries queries = invocation.getQueries();
    Revision pinned = invocation.pinRevision(revision.getRevision());
    AtomicBoolean hasEntry = new AtomicBoolean();
    FileSelection files = new FileSelection(List.of(path), List.of(), List.of(), globs);
    PagedListing<ListPage, ListPage.Entry> listing =
        PagedListing.of(
            request -> {
              ListPage page =
                  globs.isEmpty()
                      ? queries.listFiles(pinned, path, isRecursive, request)
                      : queries.findFiles(pinned, files, request);
              hasEntry.compareAndSet(false, !page.entries().isEmpty());
              return page;
            },
            "entries",
            ListPage::entries);
    if (json.isEnabled()) {
      listing.printJson(invocation.getStdout());
    } else {
      listing.printText(invocation.getStdout(), this::formatEntry);
    }
    if (!hasEntry.get() && !globs.isEmpty()) {
      new AbsentPaths(invocation, List.of(path))
          .removePresentAt(pinned)
          .printWarnings("at this revision");
      warnOfRootGlobs(invocation, globs);
    }
  }

  /** Follows an empty result. Other tools match a glob without a slash at any depth. */
  public static void warnOfRootGlobs(Invocation invocation, List<String> globs) {
    for (String glob : globs) {
      if (!glob.contains("/") && !glob.equals("**")) {
        invocation.printWarning(
            "glob=%s matches only in the repository's root; **/%s matches at any depth"
                .formatted(PitonException.quoteValue(glob), glob));
      }
    }
  }

  private String formatEntry(ListPage.Entry entry) {
    String name =
        TerminalText.quotePath(entry.path() + (entry.mode() == FileMode.DIRECTORY ? "/" : ""));
    return isLong
        ? String.format(
            Locale.ROOT,
            "%-10s %-64s %12d %s",
            entry.mode().getWireName(),
            entry.id(),
            entry.size(),
            name)
        : name;
  }
}
