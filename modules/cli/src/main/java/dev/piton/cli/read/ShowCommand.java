package dev.piton.cli.read;

import dev.piton.api.RequestContext;
import dev.piton.api.Revision;
import dev.piton.api.query.LogEntry;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.Queries;
import dev.piton.api.query.ShowPage;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Output;
import dev.piton.cli.framework.PagedListing;
import dev.piton.cli.framework.PathArguments;
import dev.piton.cli.framework.RevisionOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cli.framework.TerminalText;
import dev.piton.cli.patch.PatchFormat;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "show", description = "Show a changeset and the files that it touched.")
public final class ShowCommand implements Subcommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "REV[:PATH]",
      description = "As in Git: a changeset with its patch, or a file.")
  @Nullable String target;

  @Option(
      names = {"-s", "--no-patch"},
      description = "Print only the header and the message.")
  boolean omitsFiles;

  @Mixin PatchFormat format;
  @Mixin RevisionOption revision;
  @Mixin JsonOption json;

  @Override
  public void run(Invocation invocation) throws IOException {
    format.checkOptions(json);
    if (target == null) {
      showChangeset(invocation, revision.getRevision(), format.needsContent());
      return;
    }
    if (revision.findRevision() != null) {
      throw new CommandException(
          ExitCode.USAGE,
          "show takes REV or --rev; for the changes to a path, use piton log -p -1 REV -- PATH");
    }
    int separator =
        target.indexOf(
            ':', target.matches("(?s)(git|tag|branch):.*") ? target.indexOf(':') + 1 : 0);
    Revision named;
    RepositoryPath path;
    try {
      named = invocation.parseRevision(separator < 0 ? target : target.substring(0, separator));
      path = separator < 0 ? null : PathArguments.parsePath(target.substring(separator + 1));
    } catch (PitonException e) {
      throw new CommandException(ExitCode.USAGE, String.valueOf(e.getMessage()), e);
    }
    if (path == null) {
      showChangeset(invocation, named, !format.isListing());
    } else {
      CatCommand cat = new CatCommand();
      cat.path = path;
      cat.revision = new RevisionOption(named);
      cat.json = json;
      cat.run(invocation);
    }
  }

  private void showChangeset(Invocation invocation, Revision named, boolean printsChanges)
      throws IOException {
    Queries queries = invocation.getQueries();
    Revision pinned = invocation.pinRevision(named);
    PagedListing<ShowPage, ShowPage.File> listing =
        PagedListing.of(page -> queries.showChangeset(pinned, page), "files", ShowPage::files);
    Output output = invocation.getStdout();
    if (json.isEnabled()) {
      listing.printJson(output);
    } else if (omitsFiles || printsChanges) {
      ShowPage page =
          RequestContext.getCurrent()
              .computeWithMemory(() -> queries.showChangeset(pinned, PageRequest.of(1)));
      printHeader(output, page);
      if (!omitsFiles) {
        format.printChanges(output, new ChangesetPatch(invocation, page.changeset(), List.of()));
      }
    } else {
      listing.visitItems(
          output,
          page -> printHeader(output, page),
          file ->
              output.printLine(
                  format.omitsStatuses() ? TerminalText.quotePath(file.path()) : formatFile(file)));
    }
  }

  private static void printHeader(Output output, ShowPage page) {
    LogEntry entry =
        new LogEntry(
            page.changeset(),
            page.sequence(),
            page.onBranch(),
            page.author(),
            page.proposer(),
            page.time(),
            page.message());
    String extraFields =
        ChangesetText.formatField("parent", page.parent())
            + ChangesetText.formatField("branch", page.branch())
            + ChangesetText.formatField("draft", page.draft())
            + ChangesetText.formatField(
                "state", page.state() == null ? null : page.state().getWireName())
            + ChangesetText.formatField("change", page.change())
            + ChangesetText.formatField("landed_as", page.landedAs())
            + ChangesetText.formatField("git", page.gitCommit())
            + page.editors().stream()
                .map(editor -> ChangesetText.formatField("editor", editor))
                .collect(Collectors.joining());
    ChangesetText.printDetails(output, entry, extraFields);
    output.print(page.fileCount() > 0 ? "\n" : "");
  }

  private static String formatFile(ShowPage.File file) {
    String mode = file.mode() == null ? "deleted" : file.mode().getWireName();
    String source =
        file.copyFrom() == null ? "" : " (from " + TerminalText.quotePath(file.copyFrom()) + ")";
    return "%-10s %s%s".formatted(mode, TerminalText.quotePath(file.path()), source);
  }
}
