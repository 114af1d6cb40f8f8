package dev.piton.cli.search;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.FileContent;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.query.FileSelection;
import dev.piton.api.query.GrepPage;
import dev.piton.api.query.GrepQuery;
import dev.piton.api.query.ListPage;
import dev.piton.api.query.PageRequest;
import dev.piton.cli.framework.CommandException;
import dev.piton.cli.framework.ExitCode;
import dev.piton.cli.framework.Invocation;
import dev.piton.cli.framework.JsonOption;
import dev.piton.cli.framework.Output;
import dev.piton.cli.framework.PagedListing;
import dev.piton.cli.framework.PathArguments;
import dev.piton.cli.framework.RevisionOption;
import dev.piton.cli.framework.Subcommand;
import dev.piton.cli.read.AbsentPaths;
import dev.piton.cli.read.ListCommand;
import dev.piton.cli.read.RevisionParameters;
import dev.piton.cli.workspace.Workspaces;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.query.glob.FileMatcher;
import dev.piton.query.glob.Pathspec;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.scan.WorkspaceStatus;
import dev.piton.workspace.state.WorkspaceException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "grep",
    description = "Search text files, and print PATH:LINE:TEXT.",
    footer =
        "%nIn a workspace and without --rev, it searches all files of the base, with the local edits.%nFinding no match is not an error. Put -- before a pattern that starts with -.")
public final class GrepCommand implements Subcommand {
  @Parameters(
      paramLabel = "PATTERN [REV] [PATH...]",
      hideParamSyntax = true,
      description =
          "A regular expression in RE2 syntax; then files or directories from the repository root (default: all), or Git's pathspecs, such as '*.java' and ':!tests'.")
  List<String> parameters = new ArrayList<>();

  @Option(
      names = "--exclude",
      paramLabel = "PATH",
      description = "Skip this file or directory. Repeatable.")
  List<RepositoryPath> excludeOptions = new ArrayList<>();

  @Option(
      names = "--glob",
      paramLabel = "GLOB",
      description = "Search only the files that match, such as '**/*.java'. Repeatable.")
  List<String> globs = new ArrayList<>();

  @Spec CommandSpec command;
  @Mixin GrepOptions options;
  @Mixin RevisionOption revision;
  @Mixin JsonOption json;

  @Override
  public void run(Invocation invocation) {
    List<String> arguments = new ArrayList<>(parameters);
    if (options.patterns.isEmpty() && arguments.isEmpty()) {
      throw new CommandException(ExitCode.USAGE, "Missing required parameter: 'PATTERN'");
    }
    List<String> patterns =
        options.patterns.isEmpty() ? List.of(arguments.removeFirst()) : options.patterns;
    if (options.getBeforeCount() < 0 || options.getAfterCount() < 0) {
      throw new CommandException(ExitCode.USAGE, "the N of -A, -B and -C is less than 0");
    }
    if (json.isEnabled() && (options.hasContext() || options.printsCounts || options.isQuiet)) {
      throw new CommandException(
          ExitCode.USAGE,
          "--json prints the matches; it does not combine with -A, -B, -C, -c or -q");
    }
    RevisionParameters named =
        RevisionParameters.parse(
            invocation, command, arguments, revision.findRevision() == null ? 1 : 0);
    GrepQuery query =
        new GrepQuery(
            parseSelection(named.rest()), options.buildPattern(patterns), options.printsPaths);
    if (!searchFiles(
        invocation,
        query,
        named.revisions().isEmpty() ? revision.findRevision() : named.revisions().getFirst())) {
      options.checkBasicSyntax(invocation, patterns);
      ListCommand.warnOfRootGlobs(invocation, globs);
      if (options.isQuiet) {
        throw new CommandException(ExitCode.ERROR, "no match");
      }
    }
  }

  private FileSelection parseSelection(List<String> arguments) {
    List<RepositoryPath> paths = new ArrayList<>();
    List<RepositoryPath> excludedPaths = new ArrayList<>(excludeOptions);
    List<String> pathspecs = new ArrayList<>();
    try {
      for (String argument : arguments) {
        if (argument.isEmpty()) {
          throw new CommandException(ExitCode.USAGE, PathArguments.EMPTY_PATH_MESSAGE);
        }
        Pathspec pathspec = Pathspec.parsePathspec(argument);
        RepositoryPath path = pathspec.findLiteralPath();
        if (path == null) {
          pathspecs.add(argument);
        } else {
          (pathspec.isExclusion() ? excludedPaths : paths).add(path);
        }
      }
      globs.forEach(Pathspec::parseGlob);
    } catch (PitonException e) {
      throw new CommandException(ExitCode.USAGE, String.valueOf(e.getMessage()), e);
    }
    return new FileSelection(paths, excludedPaths, pathspecs, globs);
  }

  /** Returns whether any line matches. */
  private boolean searchFiles(Invocation invocation, GrepQuery query, @Nullable Revision named) {
    Path root = named == null ? invocation.findWorkspaceRoot() : null;
    if (root == null) {
      return searchRevision(
          invocation,
          query,
          invocation.pinRevision(requireNonNullElse(named, Revision.main())),
          null);
    }
    Revision base;
    LocalEdits edits;
    List<RepositoryPath> outsidePaths;
    // The lock ends before the output, whose reader may run another command in the workspace.
    try (Workspace workspace = Workspaces.openWorkspace(invocation)) {
      base = new Revision.Id(workspace.getState().base().changeset());
      WorkspaceStatus status = workspace.getStatus();
      edits = new LocalEdits(root, status.scan().changes(), query);
      outsidePaths = status.scan().outsidePaths();
    }
    boolean hasMatch = searchRevision(invocation, query, base, edits);
    if (!hasMatch && !outsidePaths.isEmpty()) {
      invocation.printWarning(
          "local files outside the checked-out paths were not searched: "
              + WorkspaceException.describePaths(outsidePaths));
    }
    return hasMatch;
  }

  private boolean searchRevision(
      Invocation invocation, GrepQuery query, Revision pinned, @Nullable LocalEdits edits) {
    AtomicBoolean hasMatch = new AtomicBoolean();
    AbsentPaths absentPaths =
        new AbsentPaths(
            invocation,
            Stream.concat(query.files().paths().stream(), query.files().excludedPaths().stream())
                .toList());
    Set<RepositoryPath> changedPaths = edits == null ? Set.of() : edits.getChangedPaths();
    changedPaths.forEach(absentPaths::removeFile);
    absentPaths.rejectPatternsAt(pinned, "at this revision");
    AtomicReference<ChangesetId> searched = new AtomicReference<>();
    printResult(
        invocation,
        request -> {
          GrepPage stored = invocation.getQueries().grepFiles(pinned, query, request);
          GrepPage page = edits == null ? stored : edits.applyTo(stored);
          searched.set(page.changeset());
          page.matches().forEach(match -> absentPaths.removeFile(match.path()));
          hasMatch.compareAndSet(false, !page.matches().isEmpty());
          return page;
        },
        (path, output) -> {
          if (edits != null && changedPaths.contains(path)) {
            Files.copy(edits.getFile(path), output);
          } else {
            copyFile(invocation.getRepository(), requireNonNull(searched.get()), path, output);
          }
        });
    absentPaths
        .removePresentAt(new Revision.Id(requireNonNull(searched.get())))
        .printWarnings("at this revision");
    if (!hasMatch.get()) {
      Revision searchedId = new Revision.Id(requireNonNull(searched.get()));
      query
          .files()
          .pathspecs()
          .forEach(
              pathspec -> warnIfNothingMatches(invocation, searchedId, pathspec, changedPaths));
    }
    return hasMatch.get();
  }

  /** A mistyped pathspec must not read as "no match". */
  private static void warnIfNothingMatches(
      Invocation invocation, Revision searched, String pathspec, Set<RepositoryPath> changedPaths) {
    FileSelection files = new FileSelection(List.of(), List.of(), List.of(pathspec), List.of());
    if (Pathspec.parsePathspec(pathspec).isExclusion()
        || changedPaths.stream().anyMatch(new FileMatcher(files)::matchesFile)) {
      return;
    }
    List<ListPage.Entry> entries = new ArrayList<>();
    new PagedListing<>(
            request -> invocation.getQueries().findFiles(searched, files, request),
            "entries",
            ListPage::entries,
            1,
            1)
        .visitItems(invocation.getStdout(), _ -> {}, entries::add);
    if (entries.isEmpty()) {
      invocation.printWarning(
          "pathspec="
              + PitonException.quoteValue(pathspec)
              + " matches no file at this revision; it starts at the repository root");
    }
  }

  private static void copyFile(
      Repository repository, ChangesetId changeset, RepositoryPath path, OutputStream output) {
    FileContent.visitFile(
        repository,
        changeset,
        path,
        _ -> {},
        chunk -> {
          try {
            output.write(chunk);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private void printResult(
      Invocation invocation,
      Function<PageRequest, GrepPage> search,
      MatchPrinter.ContentSource content) {
    Output output = invocation.getStdout();
    PagedListing<GrepPage, GrepPage.Match> listing =
        new PagedListing<>(
            search,
            "matches",
            GrepPage::matches,
            PageRequest.MAX_LIMIT,
            options.isQuiet ? 1 : Long.MAX_VALUE);
    if (json.isEnabled()) {
      listing.printJson(output);
    } else {
      MatchPrinter printer = new MatchPrinter(output, options, content);
      listing.visitItems(output, _ -> {}, options.isQuiet ? _ -> {} : printer::printMatch);
      printer.finishFile();
    }
  }
}
