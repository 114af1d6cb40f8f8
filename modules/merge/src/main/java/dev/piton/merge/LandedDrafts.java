package dev.piton.merge;

import dev.piton.api.ChangeRecord;
import dev.piton.api.DraftState;
import dev.piton.api.DraftStatus;
import dev.piton.api.FileEdit;
import dev.piton.api.Lineage;
import dev.piton.merge.Ancestry.Step;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Relates the drafts of a stack to {@code onto}, which may have any draft of their changes, landed
 * or not. A land at or before the stack's base does not count. Not thread-safe.
 */
final class LandedDrafts {
  /** The draft of a change that {@code onto} has at {@code position}. */
  private record Counterpart(long position, ChangesetId draft) {}

  /**
   * A draft that a rebase applies.
   *
   * @param olderVersion the version of its change in {@code onto}, of which it is an {@link
   *     Amendment}
   */
  record PendingDraft(Step draft, @Nullable Changeset olderVersion) {}

  private final Ancestry stack;
  private final Ancestry onto;
  private final Map<ChangesetId, ChangeRecord> records;

  /** By position of a draft in the stack, latest first. */
  private final Map<Long, List<Counterpart>> counterparts = new HashMap<>();

  LandedDrafts(Ancestry stack, Ancestry onto) {
    this.stack = stack;
    this.onto = onto;
    records =
        ChangeRecord.readRecords(
            stack.repository(),
            Stream.of(stack, onto)
                .flatMap(each -> each.listDrafts().stream())
                .map(Step::id)
                .distinct()
                .toList());
    Map<ChangesetId, List<Step>> ontoDrafts = groupByChange(onto);
    groupByChange(stack)
        .forEach((change, drafts) ->
            addCounterparts(change, drafts, ontoDrafts.getOrDefault(change, List.of())));
  }

  /** A draft that is not listed is a change of its own. */
  private Map<ChangesetId, List<Step>> groupByChange(Ancestry ancestry) {
    return ancestry.listDrafts().stream()
        .collect(
            Collectors.groupingBy(draft -> {
              ChangeRecord record = records.get(draft.id());
              return record == null ? draft.id() : record.id();
            }));
  }

  private void addCounterparts(ChangesetId change, List<Step> drafts, List<Step> ontoDrafts) {
    ChangeRecord record = records.get(change);
    List<Counterpart> candidates = new ArrayList<>();
    for (DraftStatus.Landing landing :
        record == null ? List.<DraftStatus.Landing>of() : record.listLandings()) {
      if (!stack.contains(landing) && onto.contains(landing)) {
        candidates.add(new Counterpart(landing.position(), landing.draft()));
      }
    }
    ontoDrafts.forEach(draft -> candidates.add(new Counterpart(draft.position(), draft.id())));
    // A stack may hold a change twice, and each of the two needs a counterpart of its own.
    int count = Math.min(candidates.size(), drafts.size());
    for (int index = 0; index < count; index++) {
      int end = candidates.size() - count + index + 1;
      counterparts.put(
          drafts.get(index).position(),
          candidates.subList(index == 0 ? 0 : end - 1, end).reversed());
    }
  }

  /** Returns null unless {@code draft} is listed, and belongs to a change of either side. */
  @Nullable ChangeRecord findRecord(ChangesetId draft) {
    return records.get(draft);
  }

  /** Throws INVALID_REQUEST if either side holds an abandoned draft. */
  void checkNotAbandoned() {
    for (Step draft : Stream.of(stack, onto).flatMap(each -> each.listDrafts().stream()).toList()) {
      ChangeRecord record = records.get(draft.id());
      if (record != null && record.getMember(draft.id()).state() == DraftState.ABANDONED) {
        throw PitonException.invalidRequest("draft=" + draft.id() + " is abandoned");
      }
    }
  }

  /** Returns the positions in {@code onto} of the stack's own changes. */
  Set<Long> collectOwnPositions() {
    return counterparts.values().stream()
        .map(each -> each.getFirst().position)
        .collect(Collectors.toSet());
  }

  /** Returns those of {@link #collectOwnPositions} that have no edit which the stack lacks. */
  Set<Long> collectSeenPositions() {
    Set<Long> positions = new HashSet<>();
    counterparts.forEach((position, candidates) -> {
      Counterpart counterpart = candidates.getFirst();
      ChangesetId draft = stack.readStep(position).id();
      if ((getVersion(counterpart.draft) <= getVersion(draft)
              || hasSameEdits(draft, counterpart.draft))
          && !Lineage.isSquash(onto.readStep(counterpart.position).changeset().description())) {
        positions.add(counterpart.position);
      }
    });
    return positions;
  }

  /**
   * Returns the drafts that {@code onto} lacks, has reverted, or has only in an older version,
   * lowest first. What the stack itself undid is not reverted.
   */
  List<PendingDraft> listPendingDrafts() {
    Set<Long> ownPositions = collectOwnPositions();
    List<PendingDraft> pendingDrafts = new ArrayList<>();
    for (Step draft : stack.listDrafts()) {
      Counterpart counterpart =
          counterparts.getOrDefault(draft.position(), List.of()).stream()
              .filter(each ->
                  !Reverts.isReverted(onto, each.position, listAliases(each.draft), ownPositions))
              .findFirst()
              .orElse(null);
      if (counterpart == null) {
        pendingDrafts.add(new PendingDraft(draft, null));
      } else if (getVersion(draft.id()) > getVersion(counterpart.draft)
          && !hasSameEdits(draft.id(), counterpart.draft)) {
        pendingDrafts.add(
            new PendingDraft(draft, stack.repository().readChangeset(counterpart.draft)));
      }
    }
    return pendingDrafts;
  }

  /** Returns whether {@code onto} has the stack's top, or a draft of it with the same edits. */
  boolean containsTop() {
    Step top = stack.getTop();
    return counterparts.getOrDefault(top.position(), List.of()).stream()
        .limit(1)
        .anyMatch(each -> hasSameEdits(top.id(), each.draft));
  }

  private List<ChangesetId> listAliases(ChangesetId draft) {
    ChangeRecord record = records.get(draft);
    return record == null ? List.of() : record.listAliases(draft);
  }

  private int getVersion(ChangesetId draft) {
    ChangeRecord record = records.get(draft);
    return record == null ? 0 : record.getMember(draft).version();
  }

  /**
   * Returns whether two drafts of a change have one version, or equal files and messages. A release
   * before 0.7.0 did not record that a draft is a rebase.
   */
  boolean hasSameEdits(ChangesetId draft, ChangesetId other) {
    if (getVersion(draft) == getVersion(other)) {
      return true;
    }
    Changeset first = stack.repository().readChangeset(draft);
    Changeset second = stack.repository().readChangeset(other);
    return first.description().message().equals(second.description().message())
        && first.description().author().equals(second.description().author())
        && first.description().requireUnchanged().equals(second.description().requireUnchanged())
        && first.files().getFileCount() == second.files().getFileCount()
        && readEdits(first).equals(readEdits(second));
  }

  private List<FileEdit> readEdits(Changeset draft) {
    return Delta.readFiles(stack.repository(), draft).stream()
        .map(file -> FileEdit.of(file.path(), file.value(), null))
        .toList();
  }
}
