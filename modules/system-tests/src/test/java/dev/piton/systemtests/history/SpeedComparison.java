package dev.piton.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Revision;
import dev.piton.api.query.DiffPage;
import dev.piton.api.query.GrepPage;
import dev.piton.api.query.Page;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.Queries;
import dev.piton.model.RepositoryPath;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Times the same queries in Git and Piton, alternately and warm, and checks that they agree. */
final class SpeedComparison {
  private static final int WARM_UP_COUNT = 40;
  private static final int SAMPLE_COUNT = 11;
  private static final int LOG_LIMIT = 100;
  private static final int DIFF_DISTANCE = 1000;
  private static final int GREP_FILE_COUNT = 500;

  private final GitHistoryFixture git;
  private final Queries queries;
  private final List<String> report = new ArrayList<>();

  SpeedComparison(GitHistoryFixture git, Queries queries) {
    this.git = git;
    this.queries = queries;
  }

  /** Returns one line per query. Git's times include starting its process. */
  List<String> measureQueries() {
    String directory = findDirectory();
    List<RepositoryPath> paths = List.of(RepositoryPath.of(directory));
    Revision main = Revision.main();
    measureQuery(
        "log " + directory,
        () -> queries.readLog(main, paths, PageRequest.of(LOG_LIMIT)).changesets().size(),
        "log",
        "--first-parent",
        "--format=%H %an %at %s",
        "-n",
        LOG_LIMIT,
        "HEAD",
        "--",
        directory);
    long from = Math.max(1, git.getCommitCount() - DIFF_DISTANCE);
    measureQuery(
        "diff --from " + from,
        () ->
            countItems(
                page -> queries.diffFiles(new Revision.Sequence(from), main, List.of(), page),
                DiffPage::files),
        "diff",
        "--name-status",
        "--no-renames",
        git.getCommit(from),
        "HEAD");
    for (String pattern :
        List.of(
            "TODO",
            "(?i)deprecated",
            "class [A-Z][a-z]+Exception",
            "TODO|FIXME",
            "[0-9]{5}",
            "return")) {
      measureQuery(
          "grep " + pattern,
          () ->
              countItems(page -> queries.grepFiles(main, paths, pattern, page), GrepPage::matches),
          "grep",
          "-InE" + (pattern.startsWith("(?i)") ? "i" : ""),
          pattern.replace("(?i)", ""),
          "HEAD",
          "--",
          directory);
    }
    return report;
  }

  /** Returns the directory whose file count is nearest to {@link #GREP_FILE_COUNT}. */
  private String findDirectory() {
    Map<RepositoryPath, Integer> fileCounts = new TreeMap<>();
    for (String file : git.listFiles("HEAD").keySet()) {
      for (RepositoryPath path = RepositoryPath.of(file).getParent();
          !path.isRoot();
          path = path.getParent()) {
        fileCounts.merge(path, 1, Integer::sum);
      }
    }
    Map.Entry<RepositoryPath, Integer> nearest =
        Collections.min(
            fileCounts.entrySet(),
            Comparator.comparingInt(entry -> Math.abs(entry.getValue() - GREP_FILE_COUNT)));
    report.add(
        nearest.getKey() + " has " + nearest.getValue() + " files; times are min/median/max in ms");
    return nearest.getKey().toString();
  }

  private static <P extends Page> long countItems(
      Function<PageRequest, P> query, Function<P, List<?>> items) {
    AtomicLong count = new AtomicLong();
    Page.visitPages(
        PageRequest.of(PageRequest.MAX_LIMIT),
        query,
        page -> count.addAndGet(items.apply(page).size()));
    return count.get();
  }

  private void measureQuery(String name, LongSupplier query, Object... gitArguments) {
    LongSupplier gitQuery = () -> git.countOutputLines(gitArguments);
    long itemCount = gitQuery.getAsLong();
    IntStream.range(0, WARM_UP_COUNT)
        .forEach(_ -> assertThat(query.getAsLong()).as(name).isEqualTo(itemCount));
    List<Double> pitonTimes = new ArrayList<>();
    List<Double> gitTimes = new ArrayList<>();
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      pitonTimes.add(measureMillis(query, itemCount));
      gitTimes.add(measureMillis(gitQuery, itemCount));
    }
    report.add(
        "%s (%d items): Piton %s, Git %s"
            .formatted(name, itemCount, formatTimes(pitonTimes), formatTimes(gitTimes)));
  }

  private static double measureMillis(LongSupplier query, long expectedCount) {
    long startNanos = System.nanoTime();
    assertThat(query.getAsLong()).isEqualTo(expectedCount);
    return (System.nanoTime() - startNanos) / 1e6;
  }

  private static String formatTimes(List<Double> times) {
    List<Double> sorted = times.stream().sorted().toList();
    return "%.1f/%.1f/%.1f"
        .formatted(sorted.getFirst(), sorted.get(sorted.size() / 2), sorted.getLast());
  }
}
