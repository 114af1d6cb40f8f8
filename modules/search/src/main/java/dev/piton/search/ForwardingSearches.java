package dev.piton.search;

import dev.piton.api.Deadline;
import dev.piton.api.MainRequest;
import dev.piton.api.PrefetchedTrees;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.Revision;
import dev.piton.api.query.FileSelection;
import dev.piton.api.query.GrepPage;
import dev.piton.api.query.GrepQuery;
import dev.piton.api.query.ListPage;
import dev.piton.api.query.PageRequest;
import dev.piton.api.query.Searches;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.query.glob.FileMatcher;
import dev.piton.query.grep.LinePattern;
import java.time.Duration;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;

/**
 * A host's searches. It sends a large one upstream, where the content and the index are. It runs a
 * small one itself, and any that the upstream cannot serve. Cursors work in both. Thread-safe.
 */
public final class ForwardingSearches implements Searches {
  private static final long MAX_LOCAL_FILE_COUNT = 512;
  private static final long MAX_LOCAL_BYTES = 4 << 20;

  /** After a failure, so that only one page in several waits for an unreachable upstream. */
  private static final Duration RETRY_PAUSE = Duration.ofSeconds(5);

  private final Repository repository;
  private final Searches local;
  private final Searches upstream;
  private final BooleanSupplier isUpstreamDown;
  private volatile Deadline nextAttempt = Deadline.after(Duration.ZERO);

  public ForwardingSearches(
      Repository repository, Searches local, Searches upstream, BooleanSupplier isUpstreamDown) {
    this.repository = repository;
    this.local = local;
    this.upstream = upstream;
    this.isUpstreamDown = isUpstreamDown;
  }

  @Override
  public ListPage findFiles(Revision revision, FileSelection files, PageRequest page) {
    return runSearch(
        revision, files, page, (searches, pinned) -> searches.findFiles(pinned, files, page));
  }

  @Override
  public GrepPage grepFiles(Revision revision, GrepQuery query, PageRequest page) {
    var _ = new LinePattern(query.pattern()); // Rejects an invalid one without a request.
    return runSearch(
        revision,
        query.files(),
        page,
        (searches, pinned) -> searches.grepFiles(pinned, query, page));
  }

  private <T> T runSearch(
      Revision revision,
      FileSelection files,
      PageRequest page,
      BiFunction<Searches, Revision, T> search) {
    List<RepositoryPath> paths = new FileMatcher(files).getScannedPaths();
    Revision pinned = revision;
    boolean isSmall = false;
    if (page.cursor() == null) {
      ChangesetId changeset =
          revision.resolveId(repository, MainRequest.of(MainRequest.Kind.ENTRIES, paths));
      pinned = new Revision.Id(changeset);
      isSmall = isSmallSelection(changeset, paths);
    }
    if (!isSmall && nextAttempt.isExpired() && !isUpstreamDown.getAsBoolean()) {
      try {
        return callUpstream(search, pinned);
      } catch (PitonException e) {
        // Loading the content would cost an overloaded upstream more than the search.
        if (e.getCode() == ErrorCode.OVERLOADED || Thread.currentThread().isInterrupted()) {
          throw e;
        }
        if (e.getCode() == ErrorCode.UNAVAILABLE) {
          nextAttempt = Deadline.after(RETRY_PAUSE);
          RequestContext.getCurrent().recordStall();
        }
        // An earlier release rejects globs. Any other error recurs below.
      }
    }
    return search.apply(local, pinned);
  }

  private boolean isSmallSelection(ChangesetId changeset, List<RepositoryPath> paths) {
    if (paths.size() > MAX_LOCAL_FILE_COUNT) {
      return false;
    }
    PrefetchedTrees trees = PrefetchedTrees.fetchPaths(repository, changeset, paths);
    TreeId root = trees.readChangeset(changeset).root();
    long fileCount = 0;
    long sizeBytes = 0;
    for (RepositoryPath path : paths) {
      TreeValue value = trees.findValue(root, path);
      fileCount += value == null ? 0 : value.fileCount();
      sizeBytes += value == null ? 0 : value.sizeBytes();
    }
    return fileCount <= MAX_LOCAL_FILE_COUNT && sizeBytes <= MAX_LOCAL_BYTES;
  }

  /** Leaves a third of the request's time for the local search. */
  private <T> T callUpstream(BiFunction<Searches, Revision, T> search, Revision revision) {
    Deadline deadline =
        Deadline.after(
            Duration.ofNanos(
                RequestContext.getCurrent().getDeadline().getRemainingNanos() / 3 * 2));
    return ScopedValue.where(RequestContext.CURRENT, () -> deadline)
        .call(() -> search.apply(upstream, revision));
  }
}
