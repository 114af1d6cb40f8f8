package dev.piton.mcp;

import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Deadline;
import dev.piton.api.PrefetchedTrees;
import dev.piton.api.Revision;
import dev.piton.api.query.FileSelection;
import dev.piton.api.query.GrepPage;
import dev.piton.api.query.GrepQuery;
import dev.piton.api.query.ListPage;
import dev.piton.api.query.Page;
import dev.piton.api.query.PageRequest;
import dev.piton.client.PitonClient;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileMode;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import dev.piton.query.grep.LinePattern;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The tools that find files by name and by content. Thread-safe. */
record SearchTools(PitonClient client) {
  private static final int DEFAULT_LIMIT = 100;
  private static final int MAX_GLOB_COUNT = 256;
  private static final Pattern GLOB_SYNTAX = Pattern.compile("[*?\\[]");
  private static final Pattern INNERMOST_BRACES =
      Pattern.compile("(?<!\\\\)\\{([^{},]*+,[^{}]*+)\\}");
  private static final int MAX_LINE_LENGTH = 300;

  /** A call that has found nothing for this long returns its cursor. */
  private static final Duration EMPTY_RESULT_TIMEOUT = Duration.ofSeconds(15);

  private record Entry(RepositoryPath path, FileMode mode, long size) {}

  private record Listing(ChangesetId changeset, List<Entry> entries, @Nullable String next) {}

  Object findFiles(Arguments arguments) {
    Revision revision = arguments.getRevision("rev");
    RepositoryPath directory =
        RepositoryPath.parseSelector(requireNonNullElse(arguments.findText("path"), "."));
    FileSelection files =
        new FileSelection(
            List.of(directory), List.of(), List.of(), expandBraces(arguments.getTexts("globs")));
    ListPage page =
        readFirstResults(
            arguments,
            request ->
                files.globs().isEmpty()
                    ? client.listFiles(revision, directory, false, request)
                    : client.findFiles(revision, files, request),
            ListPage::entries);

    return new Listing(
        page.changeset(),
        page.entries().stream()
            .map(entry -> new Entry(entry.path(), entry.mode(), entry.size()))
            .toList(),
        page.next());
  }

  Object searchText(Arguments arguments) {
    Revision revision = arguments.getRevision("rev");
    String pattern = arguments.getText("pattern");
    GrepQuery query =
        new GrepQuery(
            new FileSelection(
                arguments.getPaths("paths"),
                arguments.getPaths("exclude"),
                expandBraces(arguments.getTexts("exclude")).stream()
                    .filter(text ->
                        GLOB_SYNTAX.matcher(text).find()
                            || !arguments.getTexts("exclude").contains(text))
                    .map(glob -> ":(exclude,glob)" + glob)
                    .toList(),
                expandBraces(arguments.getTexts("globs"))),
            (arguments.getFlag("ignore_case") ? "(?i)" : "")
                + (arguments.getFlag("literal") ? LinePattern.quoteLiteral(pattern) : pattern),
            arguments.getFlag("first_match"));
    GrepPage page =
        readFirstResults(
            arguments, request -> client.grepFiles(revision, query, request), GrepPage::matches);
    checkPathsExist(page, page.matches(), query.files());
    List<GrepPage.Match> matches =
        page.matches().stream()
            .map(match -> {
              String text = TextExcerpt.truncateText(match.text(), MAX_LINE_LENGTH);
              return new GrepPage.Match(
                  match.path(), match.line(), text, !text.equals(match.text()));
            })
            .toList();
    return new GrepPage(page.changeset(), page.sequence(), matches, page.next());
  }

  /**
   * Agents write {@code *.{ts,tsx}}, which Git's globs take literally. The result has both
   * readings.
   */
  private static List<String> expandBraces(List<String> globs) {
    Set<String> result = new LinkedHashSet<>(globs);
    Deque<String> pending = new ArrayDeque<>(globs);
    Set<String> visited = new HashSet<>();
    while (!pending.isEmpty()) {
      String glob = pending.pop();
      Matcher braces = INNERMOST_BRACES.matcher(glob);
      if (!braces.find()) {
        result.add(glob);
        Limits.checkLimit("expanded globs count", result.size(), MAX_GLOB_COUNT);
      } else if (visited.add(glob)) {
        for (String choice : braces.group(1).split(",", -1)) {
          pending.push(glob.substring(0, braces.start()) + choice + glob.substring(braces.end()));
        }
      }
    }
    return List.copyOf(result);
  }

  /** Skips the empty pages of a long search, which a model could take for its end. */
  private static <P extends Page> P readFirstResults(
      Arguments arguments, Function<PageRequest, P> query, Function<P, List<?>> results) {
    Deadline deadline = Deadline.after(EMPTY_RESULT_TIMEOUT);
    PageRequest first = arguments.getPage(DEFAULT_LIMIT);
    P page = query.apply(first);
    while (results.apply(page).isEmpty() && page.next() != null && !deadline.isExpired()) {
      page = query.apply(new PageRequest(first.limit(), page.next()));
    }
    return page;
  }

  /** A mistyped path must not read as "no match". */
  private void checkPathsExist(Page page, List<?> results, FileSelection files) {
    if (results.isEmpty() && !files.paths().isEmpty()) {
      PrefetchedTrees trees = PrefetchedTrees.fetchPaths(client, page.changeset(), files.paths());
      files.paths().forEach(path -> trees.requireValue(page.changeset(), path));
    }
  }
}
