package dev.piton.query.merge;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.DraftStatus;
import dev.piton.api.Repository;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.query.merge.Ancestry.Step;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Finds the changes of a stack in another revision, as they are or as any of their rebases. */
final class Counterparts {
  private Counterparts() {}

  /** As {@link #findPositions}, and reads the draft index only if the result can depend on it. */
  static Map<Long, Long> readPositions(Ancestry stack, Ancestry onto) {
    long commonPosition = stack.findCommonPosition(onto);
    Map<ChangesetId, DraftStatus> statuses = new HashMap<>();
    if (!stack.listDrafts().isEmpty()
        && commonPosition < Math.min(stack.getTop().position(), onto.getTop().position())) {
      statuses = readStatuses(stack, onto);
    }
    return findPositions(stack, onto, statuses);
  }

  /**
   * Throws INVALID_REQUEST unless {@code onto} has the changeset {@code id}, or a draft or land of
   * the same change with the same edits. Elsewhere a revert would silently skip the files that lack
   * the change.
   */
  static void checkRevertible(Repository repository, ChangesetId id, ChangesetId onto) {
    Ancestry source = Ancestry.readAncestry(repository, id);
    Ancestry target = Ancestry.readAncestry(repository, onto);
    ChangesetId draft = source.getTop().changeset().description().draft();
    if (!containsTop(source, target)
        && (draft == null || !containsTop(Ancestry.readAncestry(repository, draft), target))) {
      throw PitonException.invalidRequest(
          "changeset="
              + id
              + " is not in onto="
              + onto
              + ", so it cannot be reverted there; rebase or update first");
    }
  }

  private static boolean containsTop(Ancestry stack, Ancestry onto) {
    long position = stack.getTop().position();
    if (stack.findCommonPosition(onto) == position) {
      return true;
    }
    Long ontoPosition = readPositions(stack, onto).get(position);
    if (ontoPosition == null) {
      return false;
    }
    Changeset counterpart = onto.readStep(ontoPosition).changeset();
    Changeset top = stack.getTop().changeset();
    return stack.getTop().id().equals(counterpart.description().draft())
        || hasSameEdits(onto.repository(), top, counterpart);
  }

  /** Either may be the rebase of the other, and a merge cannot always be reversed. */
  static boolean hasSameEdits(Repository repository, Changeset draft, Changeset other) {
    return SupersededDrafts.isCleanRebase(repository, other, draft, Set.of())
        || SupersededDrafts.isCleanRebase(repository, draft, other, Set.of());
  }

  /**
   * Returns the positions of the drafts that amend their counterpart: they are newer, and have
   * other edits. Such a counterpart is no rebase of the draft, and does not stand for it.
   */
  static Set<Long> findAmendedPositions(
      Ancestry stack, Ancestry onto, Map<Long, Long> counterparts) {
    Repository repository = stack.repository();
    Set<Long> positions = new HashSet<>();
    counterparts.forEach((position, ontoPosition) -> {
      Step draft = stack.readStep(position);
      Step counterpart = onto.readStep(ontoPosition);
      ChangesetId version =
          requireNonNullElse(counterpart.changeset().description().draft(), counterpart.id());
      if (!version.equals(draft.id())
          && isOlder(repository.readChangeset(version), draft.changeset())
          && !hasSameEdits(repository, draft.changeset(), counterpart.changeset())) {
        positions.add(position);
      }
    });
    return positions;
  }

  /** If true, {@code draft} cannot be a rebase of {@code other}. */
  static boolean isOlder(Changeset draft, Changeset other) {
    return draft.description().time().isBefore(other.description().time());
  }

  /** Returns the status of each listed draft of both stacks. */
  static Map<ChangesetId, DraftStatus> readStatuses(Ancestry stack, Ancestry onto) {
    List<ChangesetId> ids =
        Stream.of(stack, onto)
            .flatMap(each -> each.listDrafts().stream())
            .map(Step::id)
            .distinct()
            .toList();
    return stack.repository().getDrafts().readStatuses(ids).stream()
        .collect(Collectors.toMap(DraftStatus::draft, Function.identity()));
  }

  /**
   * Returns, by position of a draft in {@code stack}, the latest position in {@code onto} of a
   * draft of the same change, landed or not. A land at or before the stack's base does not count.
   */
  static Map<Long, Long> findPositions(
      Ancestry stack, Ancestry onto, Map<ChangesetId, DraftStatus> statuses) {
    long baseSequence = stack.stack().getBaseSequence();
    Map<Long, Long> positions = new HashMap<>();
    LongStream.rangeClosed(baseSequence + 1, stack.findCommonPosition(onto))
        .forEach(position -> positions.put(position, position));
    Map<ChangesetId, List<Step>> ontoDrafts = groupByChange(onto, statuses);
    groupByChange(stack, statuses)
        .forEach((change, drafts) -> {
          List<Long> candidates =
              Stream.concat(
                      requireNonNull(statuses.get(drafts.getFirst().id())).landings().stream()
                          .map(DraftStatus.Landing::sequence)
                          .filter(sequence ->
                              sequence > baseSequence
                                  && sequence <= onto.stack().getBaseSequence()),
                      ontoDrafts.getOrDefault(change, List.of()).stream().map(Step::position))
                  .toList();
          // A stack may hold a change twice, and each of the two needs a counterpart of its own.
          int count = Math.min(candidates.size(), drafts.size());
          for (int index = 0; index < count; index++) {
            positions.put(
                drafts.get(index).position(), candidates.get(candidates.size() - count + index));
          }
        });
    return positions;
  }

  private static Map<ChangesetId, List<Step>> groupByChange(
      Ancestry ancestry, Map<ChangesetId, DraftStatus> statuses) {
    return ancestry.listDrafts().stream()
        .filter(draft -> statuses.containsKey(draft.id()))
        .collect(Collectors.groupingBy(draft -> requireNonNull(statuses.get(draft.id())).change()));
  }
}
