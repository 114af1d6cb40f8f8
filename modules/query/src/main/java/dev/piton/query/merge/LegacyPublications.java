package dev.piton.query.merge;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.DraftState;
import dev.piton.api.DraftStatus;
import dev.piton.api.DraftUpdate;
import dev.piton.api.Repository;
import dev.piton.model.ChangesetId;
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
 * Repeats {@link SupersededDrafts}' checks on the leader, for a publication without expectations. A
 * node before release 0.4.0 sends none, and one of 0.4.0 only for the drafts below an open one.
 */
public final class LegacyPublications {
  private LegacyPublications() {}

  /** Returns {@code publish} with the states that the checks saw. Throws CONFLICT if one fails. */
  public static DraftUpdate.Publish addExpectations(
      Repository repository, Caller caller, DraftUpdate.Publish publish) {
    List<ChangesetId> sources = publish.listSources().stream().distinct().toList();
    if (!publish.expectations().isEmpty()
        || sources.isEmpty()
        || isPublished(repository, publish)) {
      return publish;
    }
    ChangesetId top = findTop(repository, sources);
    List<DraftStatus> statuses = repository.getDrafts().readStatuses(sources);
    boolean isTopOpen =
        statuses.stream()
            .anyMatch(status -> status.draft().equals(top) && status.state() == DraftState.OPEN);
    List<DraftStatus> checkedStatuses =
        statuses.stream()
            .filter(status ->
                !status.owner().equals(caller.subject())
                    || (isTopOpen && !status.draft().equals(top)))
            .toList();
    if (checkedStatuses.isEmpty()) {
      return publish;
    }
    Map<ChangesetId, ChangesetId> replacements = new HashMap<>();
    publish.replacements().forEach(each -> replacements.put(each.source(), each.draft()));
    long ontoSequence =
        publish.droppedDrafts().isEmpty()
            ? DraftStack.readStack(repository, publish.replacements().getFirst().draft())
                .getBaseSequence()
            : publish.droppedDrafts().getFirst().baseSequence();
    publish.droppedDrafts().forEach(each -> replacements.remove(each.source()));
    Ancestry stack = Ancestry.readAncestry(repository, top);
    for (DraftStatus status : checkedStatuses) {
      if (status.state() != DraftState.OPEN) {
        ChangesetId replacement = replacements.get(status.draft());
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
              SupersededDrafts.checkNotResolved(stack, ontoSequence, status, reviewedPaths);
              return status;
            });
      }
    }
    return new DraftUpdate.Publish(
        publish.replacements(),
        publish.droppedDrafts(),
        checkedStatuses.stream()
            .map(status -> new DraftUpdate.Expectation(status.draft(), status.openDraft()))
            .toList());
  }

  private static boolean isPublished(Repository repository, DraftUpdate.Publish publish) {
    return !publish.replacements().isEmpty()
        && !repository
            .getDrafts()
            .readStatuses(List.of(publish.replacements().getLast().draft()))
            .isEmpty();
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
