package dev.piton.cli.read;

import dev.piton.api.Revision;
import dev.piton.api.query.LogEntry;
import dev.piton.api.query.Queries;
import dev.piton.api.query.ShowPage;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Output;
import dev.piton.cli.framework.PagedListing;
import dev.piton.cli.framework.RevisionOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cli.framework.TerminalText;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "show",
    description = "Show a changeset and the files that it touched.",
    footer = "%nFor the changed lines, run: piton diff --from PARENT --to REV")
public final class ShowCommand implements Subcommand {
  @Mixin RevisionOption revision;
  @Mixin JsonOption json;

  @Override
  public void run(Invocation invocation) {
    Queries queries = invocation.getQueries();
    Revision pinned = invocation.pinRevision(revision.getRevision());
    PagedListing<ShowPage, ShowPage.File> listing =
        PagedListing.of(page -> queries.showChangeset(pinned, page), "files", ShowPage::files);
    if (json.isEnabled()) {
      listing.printJson(invocation.getStdout());
    } else {
      Output output = invocation.getStdout();
      listing.visitItems(
          output, page -> printHeader(output, page), file -> output.printLine(formatFile(file)));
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
            + ChangesetText.formatField("git", page.gitCommit());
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
