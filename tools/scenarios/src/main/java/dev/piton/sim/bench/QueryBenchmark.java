package dev.piton.sim.bench;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Revision;
import dev.piton.api.query.Page;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.Queries;
import dev.piton.model.RepositoryPath;
import dev.piton.sim.bench.BenchmarkReport.Comparison;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Times log, diff, grep and status against Git on a local clone. Both are warm. Not thread-safe.
 */
final class QueryBenchmark {
  private static final int LOG_LIMIT = 100;
  private static final int DIFF_DISTANCE = 1000;
  private static final int GREP_FILE_COUNT = 500;
  private static final int MODIFIED_FILE_COUNT = 10;
  private static final Revision MAIN = Revision.main();

  private final BenchmarkOptions options;
  private final GitOrigin origin;
  private final Commands commands;
  private final Queries queries;
  private final FileCatalog catalog;

  /** {@code commands} and {@code queries} reach the same host. */
  QueryBenchmark(BenchmarkOptions options, GitOrigin origin, Commands commands, Queries queries)
      throws IOException, InterruptedException {
    this.options = options;
    this.origin = origin;
    this.commands = commands;
    this.queries = queries;
    catalog = FileCatalog.read(origin);
  }

  List<Comparison> compareQueries(Map<String, String> setup)
      throws IOException, InterruptedException {
    List<String> commits =
        origin.runGit("rev-list", "--first-parent", "--reverse", GitOrigin.MAIN).lines().toList();
    String directory = findDirectory(GREP_FILE_COUNT);
    setup.put(
        "query_directory",
        catalog.fileCountByDirectory().get(directory) + " of " + catalog.files().size() + " files");
    return List.of(
        compareLogs(directory, commits),
        compareDiffs(commits),
        compareGreps("grep_literal", "return", directory),
        compareGreps("grep_regex", "[0-9]{4}[a-z]", directory),
        compareStatus(setup));
  }

  private String findDirectory(int fileCount) {
    return Collections.min(
            catalog.fileCountByDirectory().entrySet(),
            Comparator.comparingInt(entry -> Math.abs(entry.getValue() - fileCount)))
        .getKey();
  }

  private Comparison compareLogs(String directory, List<String> commits)
      throws IOException, InterruptedException {
    String limit = "--max-count=" + LOG_LIMIT;
    return compareQuery(
        "log",
        origin
            .runGit(
                "rev-list", "--first-parent", limit, GitOrigin.MAIN, "--", toPathspec(directory))
            .lines()
            .toList(),
        () ->
            queries
                .readLog(MAIN, List.of(RepositoryPath.of(directory)), PageRequest.of(LOG_LIMIT))
                .changesets()
                .stream()
                .map(entry -> commits.get(requireNonNull(entry.sequence()).intValue() - 1))
                .toList(),
        List.of("log", "--oneline", "--limit=" + LOG_LIMIT, "--", directory),
        List.of(
            "log",
            "--first-parent",
            "--format=%H %an %at %s",
            limit,
            GitOrigin.MAIN,
            "--",
            toPathspec(directory)));
  }

  private Comparison compareDiffs(List<String> commits) throws IOException, InterruptedException {
    int from = Math.max(1, commits.size() - DIFF_DISTANCE);
    String commit = commits.get(from - 1);
    return compareQuery(
        "diff",
        FileCatalog.splitFields(
            origin.runGit("diff", "-z", "--name-only", "--no-renames", commit, GitOrigin.MAIN)),
        () ->
            readAllPages(
                page -> queries.diffFiles(new Revision.Sequence(from), MAIN, List.of(), page),
                page -> page.files().stream().map(file -> file.path().toString())),
        List.of("diff", "--name-status", "--from=" + from),
        List.of("diff", "--name-status", "--no-renames", commit, GitOrigin.MAIN));
  }

  private Comparison compareGreps(String name, String pattern, String directory)
      throws IOException, InterruptedException {
    List<String> gitArguments =
        List.of("grep", "-zInE", pattern, GitOrigin.MAIN, "--", toPathspec(directory));
    // Each line is REVISION:PATH, NUL, the line number, NUL and the text. No match is exit code 1.
    List<String> expected =
        splitLines(
                origin
                    .commands()
                    .tryCommand(origin.directory(), Commands.buildCommand(gitArguments, "git"))
                    .output())
            .map(line ->
                line.substring(
                    GitOrigin.MAIN.length() + 1, line.indexOf('\0', line.indexOf('\0') + 1)))
            .toList();
    return compareQuery(
        name,
        expected,
        () ->
            readAllPages(
                page ->
                    queries.grepFiles(MAIN, List.of(RepositoryPath.of(directory)), pattern, page),
                page -> page.matches().stream().map(match -> match.path() + "\0" + match.line())),
        List.of("grep", "--", pattern, directory),
        gitArguments);
  }

  private Comparison compareQuery(
      String name,
      List<String> expected,
      Supplier<List<String>> query,
      List<String> pitonArguments,
      List<String> gitArguments)
      throws IOException, InterruptedException {
    Set<String> expectedItems = new HashSet<>(expected);
    Map<String, TimedRun> runs = new LinkedHashMap<>();
    runs.put(
        "piton",
        createRun(
            commands,
            options.workDirectory(),
            Commands.buildCommand(pitonArguments, options.executable().toString()),
            expected.size()));
    runs.put(
        "piton_sdk",
        () -> {
          long startNanos = System.nanoTime();
          List<String> items = query.get();
          long durationNanos = System.nanoTime() - startNanos;
          if (items.size() != expected.size() || !expectedItems.equals(new HashSet<>(items))) {
            throw new IOException(
                "query=%s differs from Git's result: item_count=%d, expected_count=%d"
                    .formatted(name, items.size(), expected.size()));
          }
          return durationNanos;
        });
    runs.put(
        "git",
        createRun(
            origin.commands(),
            origin.directory(),
            Commands.buildCommand(gitArguments, "git"),
            expected.size()));
    return compareRuns(name, runs, expected.size());
  }

  /** Git's work tree holds only the workspace's files, so its index is as small as Piton's. */
  private Comparison compareStatus(Map<String, String> setup)
      throws IOException, InterruptedException {
    String executable = options.executable().toString();
    WorkspacePair pair = WorkspacePair.create(options, origin, commands, catalog);
    List<String> modified = pair.files().stream().limit(MODIFIED_FILE_COUNT).toList();
    pair.editFiles(modified);
    setup.put("status_workspace", pair.files().size() + " files");
    Map<String, TimedRun> runs = new LinkedHashMap<>();
    // Piton's first line names the changeset.
    runs.put(
        "piton",
        createRun(commands, pair.workspace(), List.of(executable, "status"), modified.size() + 1));
    runs.put(
        "git",
        createRun(
            origin.commands(),
            pair.workTree(),
            List.of("git", "status", "--short"),
            modified.size()));
    return compareRuns("status", runs, modified.size());
  }

  private static TimedRun createRun(
      Commands runner, Path directory, List<String> command, long expectedLineCount) {
    return () -> {
      Commands.Result result = runner.tryCommand(directory, command);
      long lineCount = splitLines(result.output()).count();
      if (lineCount != expectedLineCount || !result.errors().isBlank()) {
        throw new IOException(
            "command=%s printed line_count=%d; expected %d: %s"
                .formatted(command, lineCount, expectedLineCount, result.errors().strip()));
      }
      return result.durationNanos();
    };
  }

  private Comparison compareRuns(String name, Map<String, TimedRun> runs, int itemCount)
      throws IOException, InterruptedException {
    return TimedRun.compareRuns(name, runs, options.sampleCount(), itemCount);
  }

  private static <P extends Page> List<String> readAllPages(
      Function<PageRequest, P> query, Function<P, Stream<String>> itemReader) {
    List<String> items = new ArrayList<>();
    Page.visitPages(
        PageRequest.of(PageRequest.MAX_LIMIT),
        query,
        page -> itemReader.apply(page).forEach(items::add));
    return items;
  }

  private static String toPathspec(String path) {
    return ":(literal)" + path;
  }

  /** Unlike {@link String#lines}, it does not split at a CR. */
  private static Stream<String> splitLines(String text) {
    return Stream.of(text.split("\n", -1)).filter(line -> !line.isEmpty());
  }
}
