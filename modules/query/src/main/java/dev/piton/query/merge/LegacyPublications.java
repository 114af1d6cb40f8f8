package dev.piton.query.merge;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.DraftState;
import dev.piton.api.DraftStatus;
import dev.piton.api.DraftUpdate;
import dev.piton.api.Repository;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.query.read.DraftStack;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Repeats on the leader those of {@link SupersededDrafts}' checks that an earlier release omits.
 *
 * <ul>
 *   <li>A node before release 0.4.0 sends no expectations, and one of 0.4.0 only for the drafts
 *       below an open one.
 *   <li>A node before 0.5.0 ignores drop markers. No expectation covers a concurrent marker either.
 *   <li>A node before 0.6.0 lets any subject's resolution reopen a change, and the owner's delayed
 *       rebase.
 * </ul>
 */
public final class LegacyPublications {
  private LegacyPublications() {}

  /**
   * Throws CONFLICT or INVALID_REQUEST if a check fails. The caller has checked the expectations,
   * and excludes other publications of the sources' changes.
   */
  public static void checkPublication(
      Repository repository, Caller caller, DraftUpdate.Publish publish) {
    List<ChangesetId> sources = publish.listSources();
    Set<ChangesetId> uncheckedSources = new HashSet<>(sources);
    for (DraftUpdate.Expectation expectation : publish.expectations()) {
      if (expectation.openDraft() != null) {
        uncheckedSources.remove(expectation.source());
      }
    }
    if (uncheckedSources.isEmpty()) {
      return;
    }
    ChangesetId top = findTop(repository, sources);
    List<DraftStatus> statuses = repository.getDrafts().readStatuses(sources);
    boolean isTopOpen =
        statuses.stream()
            .anyMatch(status -> status.draft().equals(top) && status.state() == DraftState.OPEN);
    try {
      checkSources(
          repository,
          caller,
          publish,
          statuses.stream()
              .filter(status ->
                  status.state() != DraftState.OPEN && uncheckedSources.contains(status.draft()))
              .toList(),
          top,
          isTopOpen);
    } catch (PitonException e) {
      // A node starts again after a CONFLICT. That is useless unless it then makes the same check.
      if (e.getCode() != ErrorCode.CONFLICT
          || hasExpectation(publish, top)
          || (isTopOpen && publish.expectations().isEmpty())) {
        throw e;
      }
      throw new PitonException(ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage()), e);
    }
  }

  private static boolean hasExpectation(DraftUpdate.Publish publish, ChangesetId source) {
    return publish.expectations().stream().anyMatch(each -> each.source().equals(source));
  }

  private static void checkSources(
      Repository repository,
      Caller caller,
      DraftUpdate.Publish publish,
      List<DraftStatus> statuses,
      ChangesetId top,
      boolean isTopOpen) {
    Map<ChangesetId, ChangesetId> replacements = new HashMap<>();
    publish.replacements().forEach(each -> replacements.put(each.source(), each.draft()));
    publish.droppedDrafts().forEach(each -> replacements.remove(each.source()));
    long ontoSequence =
        publish.droppedDrafts().isEmpty()
            ? DraftStack.readStack(repository, publish.replacements().getFirst().draft())
                .getBaseSequence()
            : publish.droppedDrafts().getFirst().baseSequence();
    Ancestry stack = Ancestry.readAncestry(repository, top);
    for (DraftStatus status : statuses) {
      ChangesetId replacement = replacements.get(status.draft());
      boolean isOwner = status.owner().equals(caller.subject());
      if (!isOwner && replacement != null) {
        SupersededDrafts.checkNotClosed(stack, status);
      }
      boolean isExpected = hasExpectation(publish, status.draft());
      // A node of 0.4.0 that sends an expectation has seen the top draft open.
      boolean needsMerge =
          isExpected
              ? isOwner
                  && replacement != null
                  && !status.landings().isEmpty()
                  && (isTopOpen || !hasExpectation(publish, top))
              : !isOwner
                  || isTopOpen
                  || (replacement != null
                      && SupersededDrafts.isBaseOutdated(
                          repository, ontoSequence, List.of(status.draft(), replacement)));
      if (needsMerge) {
        ChangesetId parent =
            replacement == null
                ? repository.resolveSequence(ontoSequence)
                : requireNonNull(repository.readChangeset(replacement).parent());
        MergeMemory.runRebase(
            repository,
            status.draft(),
            () -> {
              Set<RepositoryPath> reviewedPaths =
                  listConflictPaths(repository, status.draft(), parent);
              if (replacement != null && reviewedPaths.isEmpty()) {
                SupersededDrafts.checkNotClosed(stack, status);
              }
              if (!isExpected) {
                SupersededDrafts.checkNotResolved(stack, ontoSequence, status, reviewedPaths);
              }
              return status;
            });
      }
    }
  }

  private static ChangesetId findTop(Repository repository, List<ChangesetId> sources) {
    Set<ChangesetId> candidates = new HashSet<>(sources);
    sources.forEach(source -> candidates.remove(repository.readChangeset(source).parent()));
    return candidates.stream()
        .max(Comparator.comparingInt(id -> DraftStack.readStack(repository, id).drafts().size()))
        .orElseThrow();
  }

  /** The request has resolved each path at which {@code source} conflicts with {@code parent}. */
  private static Set<RepositoryPath> listConflictPaths(
      Repository repository, ChangesetId source, ChangesetId parent) {
    return SupersededDrafts.mergeDraft(repository, repository.readChangeset(source), parent)
        .listConflicts()
        .stream()
        .map(file -> file.inputs().path())
        .collect(Collectors.toSet());
  }
}
