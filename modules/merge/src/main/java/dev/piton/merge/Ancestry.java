package dev.piton.merge;

import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.query.read.DraftStack;
import dev.piton.query.read.FileLists;
import dev.piton.query.read.LogEntries;
import dev.piton.query.read.LogEntries.Header;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * The changesets up to a revision, by position. A landed changeset's position is its sequence, and
 * the drafts continue the count.
 */
record Ancestry(Repository repository, DraftStack stack) {
  private static final int MAX_QUERY_PATH_COUNT = 1024;

  /** One changeset of the ancestry. */
  record Step(long position, ChangesetId id, Changeset changeset) {}

  static Ancestry readAncestry(Repository repository, ChangesetId top) {
    return new Ancestry(repository, DraftStack.readStack(repository, top));
  }

  Step getTop() {
    return readStep(stack.getBaseSequence() + stack.drafts().size());
  }

  /** Returns the drafts, lowest first. */
  List<Step> listDrafts() {
    return LongStream.rangeClosed(1, stack.drafts().size())
        .mapToObj(offset -> readStep(stack.getBaseSequence() + offset))
        .toList();
  }

  Step readStep(long position) {
    long offset = position - stack.getBaseSequence();
    if (offset < 0) {
      ChangesetId id = repository.resolveSequence(position);
      return new Step(position, id, repository.readChangeset(id));
    }
    Header header = offset == 0 ? stack.base() : stack.drafts().get((int) offset - 1);
    return new Step(position, header.id(), header.changeset());
  }

  /** Returns the ancestry of {@code draft}, whose parent is the top of this one. */
  Ancestry appendDraft(ChangesetId draft) {
    List<Header> drafts = new ArrayList<>(stack.drafts());
    drafts.add(new Header(draft, repository.readChangeset(draft)));
    return new Ancestry(repository, new DraftStack(stack.base(), drafts));
  }

  /** Returns the ancestry of the changeset at {@code position}. */
  Ancestry truncateAt(long position) {
    long offset = position - stack.getBaseSequence();
    return offset < 0
        ? readAncestry(repository, repository.resolveSequence(position))
        : new Ancestry(
            repository, new DraftStack(stack.base(), stack.drafts().subList(0, (int) offset)));
  }

  /** Returns the position of the last changeset that {@code other} has too. */
  long findCommonPosition(Ancestry other) {
    List<Header> drafts = stack.drafts();
    List<Header> otherDrafts = other.stack.drafts();
    int count = 0;
    while (count < Math.min(drafts.size(), otherDrafts.size())
        && drafts.get(count).id().equals(otherDrafts.get(count).id())) {
      count++;
    }
    return Math.min(stack.getBaseSequence(), other.stack.getBaseSequence()) + count;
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
    List<Step> drafts = listDrafts();
    Supplier<List<Step>> draftReader =
        () ->
            (isNewestFirst ? drafts.reversed() : drafts)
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
                    Math.min(through, stack.getBaseSequence()),
                    isNewestFirst,
                    limit));
    List<Step> steps = (isNewestFirst ? draftReader : mainReader).get();
    return steps.isEmpty() ? (isNewestFirst ? mainReader : draftReader).get() : steps;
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
