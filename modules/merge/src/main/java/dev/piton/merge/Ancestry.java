package dev.piton.merge;

import dev.piton.api.DraftStatus;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.query.read.FileLists;
import dev.piton.query.read.LogEntries;
import dev.piton.query.read.LogEntries.Header;
import dev.piton.query.read.OffMainHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * The changesets up to a revision, by position. On main that is the sequence, and a release branch
 * and the drafts continue the count.
 */
record Ancestry(Repository repository, OffMainHistory history) {
  private static final int MAX_QUERY_PATH_COUNT = 1024;

  /** One changeset of the ancestry. */
  record Step(long position, ChangesetId id, Changeset changeset) {}

  static Ancestry readAncestry(Repository repository, ChangesetId top) {
    return new Ancestry(repository, OffMainHistory.readHistory(repository, top));
  }

  Step getTop() {
    return readStep(history.getForkSequence() + history.changesets().size());
  }

  /** Returns the drafts, lowest first. */
  List<Step> listDrafts() {
    return listOffMainSteps().stream().filter(step -> step.changeset.isDraft()).toList();
  }

  /** Returns the last changeset that is not a draft. */
  Step getLandedTop() {
    return readStep(getTop().position - listDrafts().size());
  }

  /** Returns whether {@code landing}, on main or on any branch, is one of these changesets. */
  boolean contains(DraftStatus.Landing landing) {
    return landing.position() <= history.getForkSequence()
        ? repository.readChangeset(landing.changeset()).isOnMain()
        : landing.position() <= getTop().position
            && readStep(landing.position()).id.equals(landing.changeset());
  }

  private List<Step> listOffMainSteps() {
    return LongStream.rangeClosed(1, history.changesets().size())
        .mapToObj(offset -> readStep(history.getForkSequence() + offset))
        .toList();
  }

  Step readStep(long position) {
    long offset = position - history.getForkSequence();
    if (offset < 0) {
      ChangesetId id = repository.resolveSequence(position);
      return new Step(position, id, repository.readChangeset(id));
    }
    Header header = offset == 0 ? history.fork() : history.changesets().get((int) offset - 1);
    return new Step(position, header.id(), header.changeset());
  }

  /** Returns the ancestry of {@code draft}, whose parent is the top of this one. */
  Ancestry appendDraft(ChangesetId draft) {
    List<Header> drafts = new ArrayList<>(history.changesets());
    drafts.add(new Header(draft, repository.readChangeset(draft)));
    return new Ancestry(repository, new OffMainHistory(history.fork(), drafts));
  }

  /** Returns the ancestry of the changeset at {@code position}. */
  Ancestry truncateAt(long position) {
    long offset = position - history.getForkSequence();
    return offset < 0
        ? readAncestry(repository, repository.resolveSequence(position))
        : new Ancestry(
            repository,
            new OffMainHistory(history.fork(), history.changesets().subList(0, (int) offset)));
  }

  /** Returns the position of the last changeset that {@code other} has too. */
  long findCommonPosition(Ancestry other) {
    return Math.min(history.getForkSequence(), other.history.getForkSequence())
        + history.countCommon(other.history);
  }

  /**
   * Returns the first changesets in a range of positions that touched one of {@code paths}, and for
   * many paths possibly others. The result may be short, but is empty only if there is none.
   */
  List<Step> readSteps(
      Set<RepositoryPath> paths, long after, long through, boolean isNewestFirst, int limit) {
    if (paths.isEmpty() || after >= through) {
      return List.of();
    }
    List<RepositoryPath> selectors = coverPaths(paths);
    List<Step> offMainSteps = listOffMainSteps();
    Supplier<List<Step>> offMainReader =
        () ->
            (isNewestFirst ? offMainSteps.reversed() : offMainSteps)
                .stream()
                    .filter(step -> step.position > after && step.position <= through)
                    .filter(step ->
                        FileLists.touchesPaths(repository, step.changeset.files(), selectors))
                    .limit(limit)
                    .toList();
    Supplier<List<Step>> mainReader =
        () ->
            readLandedSteps(
                new HistoryQuery(
                    selectors,
                    after,
                    Math.min(through, history.getForkSequence()),
                    isNewestFirst,
                    limit));
    List<Step> steps = (isNewestFirst ? offMainReader : mainReader).get();
    return steps.isEmpty() ? (isNewestFirst ? mainReader : offMainReader).get() : steps;
  }

  private List<Step> readLandedSteps(HistoryQuery query) {
    if (query.afterSequence() >= query.throughSequence()) {
      return List.of();
    }
    return LogEntries.readHeaders(repository, repository.readHistory(query)).stream()
        .map(header ->
            new Step(header.changeset().getLandedSequence(), header.id(), header.changeset()))
        .toList();
  }

  /** Replaces the deepest paths by their parents until one query can hold them. */
  private static List<RepositoryPath> coverPaths(Set<RepositoryPath> paths) {
    List<RepositoryPath> selectors = List.copyOf(paths);
    while (selectors.size() > MAX_QUERY_PATH_COUNT) {
      int depth =
          selectors.stream().mapToInt(path -> path.getComponents().size()).max().orElseThrow();
      selectors =
          selectors.stream()
              .map(path -> path.getComponents().size() == depth ? path.getParent() : path)
              .distinct()
              .toList();
    }
    return selectors;
  }
}
