package dev.piton.cli.read;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Revision;
import dev.piton.api.query.GrepPage;
import dev.piton.api.query.Queries;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Output;
import dev.piton.cli.framework.PagedListing;
import dev.piton.cli.framework.RevisionOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cli.framework.TerminalText;
import dev.piton.model.RepositoryPath;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "grep",
    description = "Search text files on the server, and print PATH:LINE:TEXT.",
    footer = "%nFinding no match is not an error. Put -- before a pattern that starts with -.")
public final class GrepCommand implements Subcommand {
  @Parameters(
      index = "0",
      paramLabel = "PATTERN",
      description = "A regular expression in RE2 syntax.")
  String pattern;

  @Parameters(
      index = "1..*",
      paramLabel = "PATH",
      description = "Files or directories, from the repository root. Default: all.")
  List<RepositoryPath> paths = new ArrayList<>();

  @Option(
      names = {"-i", "--ignore-case"},
      description = "Match either letter case.")
  boolean ignoresCase;

  @Mixin RevisionOption revision;
  @Mixin JsonOption json;

  @Override
  public void run(Invocation invocation) {
    Queries queries = invocation.getQueries();
    Output output = invocation.getStdout();
    String expression = ignoresCase ? "(?i)" + pattern : pattern;
    Revision pinned = invocation.pinRevision(revision.getRevision());
    AbsentPaths absentPaths = new AbsentPaths(invocation, paths);
    AtomicReference<Revision> searched = new AtomicReference<>();
    PagedListing<GrepPage, GrepPage.Match> listing =
        PagedListing.of(
            request -> {
              GrepPage page = queries.grepFiles(pinned, paths, expression, request);
              searched.set(new Revision.Id(page.changeset()));
              page.matches().forEach(match -> absentPaths.removeFile(match.path()));
              return page;
            },
            "matches",
            GrepPage::matches);
    if (json.isEnabled()) {
      listing.printJson(output);
    } else {
      listing.printText(
          output,
          match ->
              TerminalText.quotePath(match.path())
                  + ":"
                  + match.line()
                  + ":"
                  + output.escapeFileLine(match.text())
                  + (match.truncated() ? " [truncated]" : ""));
    }
    absentPaths.removePresentAt(requireNonNull(searched.get())).printWarnings("at this revision");
  }
}
