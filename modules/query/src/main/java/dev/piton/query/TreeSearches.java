package dev.piton.query;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Deadline;
import dev.piton.api.PrefetchedTrees;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.query.FileSelection;
import dev.piton.api.query.GrepPage;
import dev.piton.api.query.GrepQuery;
import dev.piton.api.query.ListPage;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.Searches;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeId;
import dev.piton.query.glob.FileMatcher;
import dev.piton.query.grep.GrepScan;
import dev.piton.query.grep.LinePattern;
import dev.piton.query.narrow.SearchAccelerator;
import dev.piton.query.read.RedactedFiles;
import dev.piton.query.read.Snapshot;
import dev.piton.query.read.TreeScanner;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Searches by walking a revision's trees, except what an accelerator rules out. Thread-safe. */
public final class TreeSearches implements Searches {
  private static final int MAX_PAGE_PATH_LENGTH = 2 << 20;

  private final Repository repository;
  private final SearchAccelerator accelerator;
  private final CursorCodec<RepositoryPath> findCursors;
  private final CursorCodec<GrepScan.Position> grepCursors;

  /** Any node of the same {@code epoch} continues a cursor, whatever its accelerator. */
  public TreeSearches(Repository repository, String epoch, SearchAccelerator accelerator) {
    this.repository = repository;
    this.accelerator = accelerator;
    findCursors = CursorCodec.ofPaths("find", epoch);
    grepCursors =
        new CursorCodec<>("grep", epoch, GrepScan.Position::writeTo, GrepScan.Position::readFrom);
  }

  @Override
  public ListPage findFiles(Revision revision, FileSelection files, PageRequest page) {
    FileMatcher matcher = new FileMatcher(files);
    CursorCodec.Cursor<RepositoryPath> cursor = findCursors.decodeCursor(page);
    Snapshot snapshot =
        TreeQueries.resolveSnapshot(repository, revision, cursor, matcher.getScannedPaths());
    List<ListPage.Entry> entries = new ArrayList<>();
    RepositoryPath end =
        collectEntries(
            snapshot.root(),
            matcher,
            cursor == null ? RepositoryPath.ROOT : cursor.position(),
            page.limit(),
            entries);
    String next = end == null ? null : findCursors.encodeCursor(snapshot.changeset(), end);
    if (cursor == null && entries.isEmpty() && !files.paths().isEmpty()) {
      // A mistyped path must not read as "no match".
      PrefetchedTrees trees =
          PrefetchedTrees.fetchPaths(repository, snapshot.changeset(), files.paths());
      files.paths().forEach(path -> trees.requireValue(snapshot.changeset(), path));
    }
    return new ListPage(snapshot.changeset(), snapshot.sequence(), entries, next);
  }

  /**
   * Returns the last path that the page covers, which is past {@code start}, or null at the end.
   */
  private @Nullable RepositoryPath collectEntries(
      TreeId root,
      FileMatcher matcher,
      RepositoryPath start,
      int limit,
      List<ListPage.Entry> entries) {
    BiPredicate<RepositoryPath, TreeId> filter = matcher.createTreeFilter(accelerator);
    TreeScanner scanner =
        TreeScanner.listFilesExcept(
            repository,
            root,
            matcher.getScannedPaths(),
            matcher.getExcludedPaths(),
            filter == null ? null : new TreeScanner.TreeFilter(filter, true),
            start);
    Deadline deadline = Deadline.after(GrepScan.PAGE_TIME);
    Runnable pacer = accelerator.createPacer();
    RepositoryPath after = null;
    long pathLength = 0;
    for (List<Difference> files = scanner.readDifferences(TreeScanner.BATCH_COUNT);
        !files.isEmpty();
        files = scanner.readDifferences(TreeScanner.BATCH_COUNT)) {
      for (Difference file : files) {
        if (after != null && deadline.isExpired()) {
          return after;
        }
        if (matcher.matchesScannedFile(file.path())) {
          if (entries.size() == limit || pathLength >= MAX_PAGE_PATH_LENGTH) {
            return after;
          }
          entries.add(ListPage.Entry.of(file.path(), requireNonNull(file.newValue())));
          pathLength += file.path().toString().length();
        }
        after = file.path();
      }
      pacer.run();
    }
    return null;
  }

  @Override
  public GrepPage grepFiles(Revision revision, GrepQuery query, PageRequest page) {
    LinePattern pattern = new LinePattern(query.pattern());
    FileMatcher matcher = new FileMatcher(query.files());
    CursorCodec.Cursor<GrepScan.Position> cursor = grepCursors.decodeCursor(page);
    Snapshot snapshot =
        TreeQueries.resolveSnapshot(repository, revision, cursor, matcher.getScannedPaths());
    Predicate<RepositoryPath> isSelected =
        path ->
            matcher.matchesScannedFile(path)
                && matcher.getExcludedPaths().stream().noneMatch(path::isWithin);
    if (!accelerator.equals(SearchAccelerator.NONE)) {
      RedactedFiles.checkIndexedSearch(repository, snapshot, matcher.getScannedPaths(), isSelected);
    } else if (cursor == null) {
      // A later page reads each of its files whatever the pattern, and so fails by itself.
      RedactedFiles.checkScan(repository, snapshot, matcher.getScannedPaths(), isSelected);
    }
    GrepScan scan =
        new GrepScan(
            pattern, cursor == null ? GrepScan.Position.START : cursor.position(), page.limit());
    GrepScan.Position end =
        scan.scanFiles(repository, snapshot.root(), matcher, query.isFirstMatchOnly(), accelerator);
    String next = end == null ? null : grepCursors.encodeCursor(snapshot.changeset(), end);
    return new GrepPage(snapshot.changeset(), snapshot.sequence(), scan.getMatches(), next);
  }
}
