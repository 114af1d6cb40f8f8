package dev.piton.query;

import dev.piton.api.BlameRanges;
import dev.piton.api.MainRequest;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.Revision;
import dev.piton.api.query.BlameResult;
import dev.piton.api.query.DiffPage;
import dev.piton.api.query.DraftPathsPage;
import dev.piton.api.query.FileSelection;
import dev.piton.api.query.GrepPage;
import dev.piton.api.query.GrepQuery;
import dev.piton.api.query.ListPage;
import dev.piton.api.query.LogOptions;
import dev.piton.api.query.LogPage;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.PatchOptions;
import dev.piton.api.query.Queries;
import dev.piton.api.query.Searches;
import dev.piton.api.query.ShowPage;
import dev.piton.api.query.WatchListener;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.query.narrow.SearchAccelerator;
import dev.piton.query.read.Proposers;
import dev.piton.query.read.RedactedFiles;
import dev.piton.query.read.Snapshot;
import dev.piton.query.watch.WatchService;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/**
 * Implements {@link Queries} from the primitives of a repository. A node has one instance, which
 * its watchers share. Each call's memory is bounded; the caller bounds the number of calls.
 */
public final class RepositoryQueries implements Queries {
  private final Repository repository;
  private final Proposers proposers;
  private final Searches searches;
  private final TreeQueries trees;
  private final ChangesetQueries changesets;
  private final LogQueries logs;
  private final WatchService watches;

  private final DraftPaths draftPaths;

  /** Cursors are valid within {@code epoch} only. */
  public RepositoryQueries(Repository repository, String epoch) {
    this(repository, epoch, new TreeSearches(repository, epoch, SearchAccelerator.NONE));
  }

  public RepositoryQueries(Repository repository, String epoch, Searches searches) {
    this.searches = searches;
    this.repository = repository;
    proposers = new Proposers(repository);
    trees = new TreeQueries(repository, epoch);
    changesets = new ChangesetQueries(repository, proposers, epoch);
    logs = new LogQueries(repository, proposers, trees, epoch);
    watches = new WatchService(repository);

    draftPaths = new DraftPaths(repository, epoch);
  }

  @Override
  public ListPage listFiles(
      Revision revision, RepositoryPath path, boolean isRecursive, PageRequest page) {
    return trees.listFiles(revision, path, isRecursive, page);
  }

  @Override
  public ShowPage showChangeset(Revision revision, PageRequest page) {
    return changesets.showChangeset(revision, page);
  }

  @Override
  public LogPage readLog(
      Revision revision, List<RepositoryPath> paths, LogOptions options, PageRequest page) {
    return logs.readLog(revision, selectPaths(paths), options, page);
  }

  @Override
  public DraftPathsPage listDraftPaths(ChangesetId draft, PageRequest page) {
    return draftPaths.listPaths(draft, page);
  }

  @Override
  public BlameResult blameFile(Revision revision, RepositoryPath path) {
    Snapshot snapshot = Snapshot.resolveRevision(repository, revision, MainRequest.ofBlame(path));
    BlameRanges ranges =
        proposers.completeBlame(repository.readBlame(snapshot.changeset(), path)).ranges();
    RedactedFiles.checkDownload(repository, snapshot, List.of(path));
    RequestContext.getCurrent().holdMemory(ranges.estimateHeapBytes());
    return BlameResult.of(snapshot.changeset(), snapshot.sequence(), ranges);
  }

  @Override
  public DiffPage diffFiles(
      Revision from,
      Revision to,
      List<RepositoryPath> paths,
      boolean findsRenames,
      PageRequest page) {
    return trees.diffFiles(from, to, selectPaths(paths), findsRenames, page);
  }

  @Override
  public void writePatch(
      Revision from,
      Revision to,
      List<RepositoryPath> paths,
      PatchOptions options,
      OutputStream output)
      throws IOException {
    trees.writePatch(from, to, selectPaths(paths), options, output);
  }

  @Override
  public ListPage findFiles(Revision revision, FileSelection files, PageRequest page) {
    return searches.findFiles(revision, files, page);
  }

  @Override
  public GrepPage grepFiles(Revision revision, GrepQuery query, PageRequest page) {
    return searches.grepFiles(revision, query, page);
  }

  @Override
  public void watchChangesets(Revision after, List<RepositoryPath> paths, WatchListener listener) {
    watches.watchChangesets(watches.resolveSequence(after), selectPaths(paths), listener);
  }

  private static List<RepositoryPath> selectPaths(List<RepositoryPath> paths) {
    return paths.isEmpty() ? List.of(RepositoryPath.ROOT) : paths;
  }
}
