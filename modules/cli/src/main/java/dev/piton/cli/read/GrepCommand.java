package dev.piton.cli.read;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Revision;
import dev.piton.api.query.GrepPage;
import dev.piton.api.query.Queries;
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
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "grep",
    description = "Search text files on the server, and print PATH:LINE:TEXT.",
    footer = "%nFinding no match is not an error. Put -- before a pattern that starts with -.")
public final class GrepCommand implements Subcommand {
  private static final Pattern EXCLUSION = Pattern.compile(":(?:[!^]|\\(exclude\\))");

  @Parameters(
      index = "0",
      paramLabel = "PATTERN",
      description = "A regular expression in RE2 syntax.")
  String pattern;

  @Parameters(
      index = "1..*",
      paramLabel = "PATH",
      description =
          "Files or directories, from the repository root. Default: all. As in Git, ':!PATH' excludes one.")
  List<String> pathspecs = new ArrayList<>();

  @Option(
      names = "--exclude",
      paramLabel = "PATH",
      description = "Skip this file or directory. Repeatable.")
  List<RepositoryPath> excludeOptions = new ArrayList<>();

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
    List<RepositoryPath> paths = new ArrayList<>();
    List<RepositoryPath> excludedPaths = new ArrayList<>(excludeOptions);
    for (String pathspec : pathspecs) {
      Matcher exclusion = EXCLUSION.matcher(pathspec);
      if (exclusion.lookingAt()) {
        excludedPaths.add(parsePath(pathspec.substring(exclusion.end())));
      } else {
        paths.add(parsePath(pathspec));
      }
    }
    AbsentPaths absentPaths =
        new AbsentPaths(invocation, Stream.concat(paths.stream(), excludedPaths.stream()).toList());
    Revision pinned = invocation.pinRevision(revision.getRevision());
    absentPaths.rejectPatternsAt(pinned, "at this revision");
    AtomicReference<Revision> searched = new AtomicReference<>();
    PagedListing<GrepPage, GrepPage.Match> listing =
        PagedListing.of(
            request -> {
              GrepPage page = queries.grepFiles(pinned, paths, excludedPaths, expression, request);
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

  private static RepositoryPath parsePath(String text) {
    try {
      return PathArguments.parsePath(text);
    } catch (PitonException e) {
      throw new CommandException(ExitCode.USAGE, String.valueOf(e.getMessage()), e);
    }
  }
}
