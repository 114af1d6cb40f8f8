package dev.piton.query.merge;

import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.model.Changeset;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeId;
import dev.piton.query.read.DraftStack;
import dev.piton.query.read.LogEntries.Header;
import java.util.ArrayList;
import java.util.List;

/** Finds the drafts at the bottom of a stack that have landed and were not reverted. */
record LandedDrafts(
    Repository repository, MergeContent content, DraftStack stack, DraftStack onto) {
  private static final int MAX_SEARCHED_CHANGESET_COUNT = 32;

  /** Returns how many drafts a rebase must not apply again. */
  int countContainedDrafts() {
    List<Long> sequences = findLandedSequences();
    int landedCount = sequences.size();
    for (int index = 0; index < landedCount; index++) {
      if (isReverted(index, sequences)) {
        return index;
      }
    }
    return landedCount;
  }

  /**
   * By the conflict rule, each landed draft is the first changeset to touch its paths after the one
   * below it.
   */
  private List<Long> findLandedSequences() {
    List<Long> sequences = new ArrayList<>();
    long sequence = stack.getBaseSequence();
    for (Header draft : stack.drafts()) {
      RepositoryPath path =
          draft.changeset().files().iterateFiles(repository::readObject).next().path();
      List<HistoryEntry> firstChange = readChanges(path, sequence, 1);
      if (firstChange.isEmpty()
          || !draft.id().equals(readChangeset(firstChange.getFirst()).description().draft())) {
        break;
      }
      sequence = firstChange.getFirst().sequence();
      sequences.add(sequence);
    }
    return sequences;
  }

  /**
   * Returns whether the landed drafts from {@code index} up were undone as a whole. If only a part
   * was, that is a later edit, which applying them again would discard.
   */
  private boolean isReverted(int index, List<Long> sequences) {
    Delta inverse =
        Delta.readInverse(
            repository,
            stack.drafts().subList(index, sequences.size()).stream()
                .map(Header::changeset)
                .toList());
    if (inverse.changes().isEmpty()) {
      return false;
    }
    long landedSequence = sequences.getLast();
    if (isApplied(inverse, onto.getTop().root(), landedSequence, onto.getBaseSequence())) {
      return true;
    }
    // An edit after the revert hides it at the tip. That matters if nothing else is left to apply.
    return sequences.size() == stack.drafts().size()
        && readChanges(inverse.changes().firstKey(), landedSequence, MAX_SEARCHED_CHANGESET_COUNT)
            .stream()
            .anyMatch(entry ->
                isApplied(inverse, readChangeset(entry).root(), landedSequence, entry.sequence()));
  }

  private boolean isApplied(Delta delta, TreeId root, long baseSequence, long sequence) {
    TreeMerge merge = new TreeMerge(repository, content, delta, root);
    return merge
        .mergeTrees(new RenameFinder(repository, baseSequence, sequence), false)
        .entrySet()
        .stream()
        .allMatch(entry ->
            entry.getValue().conflict() == null
                && FileMerge.isSame(
                    entry.getValue().value(), merge.getOurs().getFile(entry.getKey())));
  }

  private List<HistoryEntry> readChanges(RepositoryPath path, long afterSequence, int limit) {
    return afterSequence < onto.getBaseSequence()
        ? repository.readHistory(
            new HistoryQuery(List.of(path), afterSequence, onto.getBaseSequence(), false, limit))
        : List.of();
  }

  private Changeset readChangeset(HistoryEntry entry) {
    return repository.readChangeset(entry.changeset());
  }
}
