package dev.piton.store.storage;

import static java.util.Objects.requireNonNull;

import dev.piton.api.DraftState;
import dev.piton.api.DraftUpdate;
import dev.piton.api.Lineage;
import dev.piton.model.BranchLink;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Description;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.store.storage.DraftIndex.Row;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rules of the draft index that concern all drafts of a change, as docs/review.md states them.
 * The leader checks a request with them, and every replica applies its entry with them, so a change
 * to them needs new entry types. Thread-safe.
 */
public final class ChangeRules {
  private final DraftIndex index;
  private final ObjectTable objects;
  private final RefTable refs;
  private final boolean separatesTargets;

  public ChangeRules(Storage storage) {
    this(storage, true);
  }

  /**
   * @param separatesTargets whether a land counts only for drafts whose target has it. False for
   *     the entry types before cluster version 8, which compare positions of any two histories
   */
  public ChangeRules(Storage storage, boolean separatesTargets) {
    this.separatesTargets = separatesTargets;
    refs = storage.getRefs();
    index = storage.getDrafts();
    objects = storage.getObjects();
  }

  /**
   * Returns why {@code update} would have no effect, or null if it is valid or has been applied.
   */
  public @Nullable PitonException findRejection(DraftUpdate update) {
    return switch (update) {
      case DraftUpdate.Abandon(ChangesetId draft) -> findAbandonRejection(index.readRow(draft));
      case DraftUpdate.Publish publish -> findPublishRejection(publish);
    };
  }

  /** A land up to the draft's base is no obstacle: the draft applies a reverted change again. */
  private @Nullable PitonException findAbandonRejection(Row draft) {
    if (draft.state() == DraftState.ABANDONED) {
      return null;
    }
    for (Row row : listCoveredRows(draft)) {
      if (row.state() == DraftState.LANDED
          && (row.equals(draft)
              || hasLandedAfter(
                  row,
                  draft.id(),
                  row.number() > draft.number() ? 0 : readBasePosition(draft.id())))) {
        return PitonException.invalidRequest(
            "draft=" + draft.id() + " has landed as changeset=" + row.landedAs());
      }
    }
    return null;
  }

  private @Nullable PitonException findPublishRejection(DraftUpdate.Publish publish) {
    List<ChangesetId> drafts = new ArrayList<>(publish.listSources());
    if (!publish.replacements().isEmpty()) {
      drafts.addAll(listStackDrafts(publish.replacements().getLast().draft()));
    }
    for (ChangesetId draft : drafts) {
      if (index.isAbandoned(draft)) {
        return PitonException.invalidRequest("draft=" + draft + " is abandoned");
      }
    }
    for (DraftUpdate.Replacement replacement : publish.replacements()) {
      Row holder = index.findKeyHolder(objects.readChangeset(replacement.draft()));
      if (holder != null && !holder.id().equals(replacement.draft())) {
        return new PitonException(
            ErrorCode.CONFLICT, "another attempt of this rebase has listed draft=" + holder.id());
      }
    }
    return null;
  }

  /** Has no effect if {@link #findRejection} rejects {@code update}. */
  public void applyUpdate(DraftIndexWriter writer, DraftUpdate update) {
    if (findRejection(update) != null) {
      return;
    }
    switch (update) {
      case DraftUpdate.Abandon(ChangesetId draft) ->
          listWithdrawnRows(draft)
              .forEach(row -> writer.setState(row.id(), DraftState.ABANDONED, null));
      case DraftUpdate.Publish publish -> {
        replaceDrafts(writer, publish.replacements());
        publish.droppedDrafts().forEach(dropped -> dropDraft(writer, dropped));
      }
    }
  }

  /** Returns the drafts whose state an abandon of {@code id} changes, oldest first. */
  private List<Row> listWithdrawnRows(ChangesetId id) {
    Row draft = index.readRow(id);
    if (draft.state() == DraftState.ABANDONED) {
      return List.of();
    }
    List<Row> coveredRows = listCoveredRows(draft);
    List<Row> landedRows = coveredRows.stream().filter(row -> row.landedAs() != null).toList();
    Stream<Row> otherRows =
        coveredRows.reversed().stream()
            .filter(row ->
                !row.id().equals(id)
                    && (row.state() == DraftState.OPEN || row.state() == DraftState.SUPERSEDED))
            // A draft that landed through its rebase remains a valid parent of other drafts.
            .filter(row ->
                landedRows.stream()
                    .noneMatch(
                        landed -> hasLandedAfter(landed, row.id(), readBasePosition(row.id()))))
            .limit(DraftIndexWriter.EVENT_IDS_PER_ENTRY - 1);
    return Stream.concat(otherRows, Stream.of(draft))
        .sorted(Comparator.comparingLong(Row::number))
        .toList();
  }

  /** A draft of the subject that started its change stands for the whole change. */
  private List<Row> listCoveredRows(Row draft) {
    return readSubject(draft.id()).equals(readSubject(draft.change()))
        ? index.listChangeRows(draft.change())
        : List.of(draft);
  }

  private void replaceDrafts(DraftIndexWriter writer, List<DraftUpdate.Replacement> replacements) {
    if (replacements.isEmpty()) {
      return;
    }
    long basePosition = readBasePosition(replacements.getFirst().draft());
    // The index lacks the rows of this entry, and a stack can hold two drafts of one change.
    Map<ChangesetId, ChangesetId> newestDrafts = new HashMap<>();
    for (DraftUpdate.Replacement replacement : replacements) {
      ChangesetId draft = replacement.draft();
      if (index.findRow(draft) != null) {
        continue;
      }
      ChangesetId change =
          replacement.startsChange() ? draft : index.readRow(replacement.source()).change();
      writer.addDraft(draft, objects.readChangeset(draft), change, objects::readObject);
      writer.supersedeOpenDrafts(change, _ -> true);
      ChangesetId previous = newestDrafts.put(change, draft);
      if (previous != null) {
        writer.setState(previous, DraftState.SUPERSEDED, null);
      }
      if (index.listChangeRows(change).stream()
          .anyMatch(row -> hasLandedAfter(row, draft, basePosition))) {
        writer.setState(draft, DraftState.SUPERSEDED, null);
      }
    }
  }

  /** The test of the base keeps a late attempt from superseding a newer rebase. */
  private void dropDraft(DraftIndexWriter writer, DraftUpdate.DroppedDraft dropped) {
    writer.supersedeOpenDrafts(
        index.readRow(dropped.source()).change(),
        draft ->
            draft.equals(dropped.source())
                || (hasSameTarget(draft, dropped.source())
                    && readBasePosition(draft) < dropped.baseSequence()));
  }

  private boolean hasSameTarget(ChangesetId draft, ChangesetId other) {
    return !separatesTargets
        || Objects.equals(
            objects.readChangeset(draft).findBranch(), objects.readChangeset(other).findBranch());
  }

  /**
   * Returns the open drafts that these rules would have superseded. Only entries of earlier types
   * leave any.
   */
  public Stream<ChangesetId> streamStaleOpenDrafts() {
    return index.streamOpenRows().filter(this::isStale).map(Row::id);
  }

  private boolean isStale(Row draft) {
    return index.listChangeRows(draft.change()).stream()
        .anyMatch(row ->
            row.number() > draft.number()
                || (row.state() == DraftState.LANDED
                    && hasLandedAfter(row, draft.id(), readBasePosition(draft.id()))));
  }

  /**
   * Returns whether the target of {@code draft} has the land of {@code row} above {@code position}.
   */
  boolean hasLandedAfter(Row row, ChangesetId draft, long position) {
    ChangesetId landedAs = row.landedAs();
    return landedAs != null
        && objects.readChangeset(landedAs).getPosition() > position
        && (!separatesTargets || isInTarget(landedAs, draft));
  }

  /**
   * A draft on an imported changeset off main may name no branch, and then fits any that has it.
   */
  private boolean isInTarget(ChangesetId landed, ChangesetId draft) {
    String branch = objects.readChangeset(draft).findBranch();
    if (branch != null) {
      return BranchLink.isAncestor(
          landed, refs.readBranch(branch).changeset(), objects::readChangeset);
    }
    ChangesetId base = readBase(draft);
    return objects.readChangeset(base).isOnMain()
        ? objects.readChangeset(landed).isOnMain()
        : BranchLink.isAncestor(base, landed, objects::readChangeset);
  }

  private String readSubject(ChangesetId draft) {
    return objects.readChangeset(draft).description().subject();
  }

  private long readBasePosition(ChangesetId draft) {
    return objects.readChangeset(readBase(draft)).getPosition();
  }

  /** Returns the nearest landed ancestor of {@code draft}. */
  public ChangesetId readBase(ChangesetId draft) {
    ChangesetId id = draft;
    for (Changeset changeset = objects.readChangeset(id);
        changeset.isDraft();
        changeset = objects.readChangeset(id)) {
      id = requireNonNull(changeset.parent());
    }
    return id;
  }

  /** Returns the drafts that land as the changeset of {@code description}, lowest first. */
  public List<ChangesetId> listLandedDrafts(Description description, boolean maySquash) {
    ChangesetId draft = description.draft();
    if (draft == null) {
      return List.of();
    }
    return maySquash && Lineage.isSquash(description) ? listStackDrafts(draft) : List.of(draft);
  }

  /** Returns {@code top} and the drafts below it, lowest first. */
  public List<ChangesetId> listStackDrafts(ChangesetId top) {
    List<ChangesetId> drafts = new ArrayList<>();
    ChangesetId id = top;
    for (Changeset changeset = objects.readChangeset(id);
        changeset.isDraft();
        changeset = objects.readChangeset(id)) {
      drafts.add(id);
      id = requireNonNull(changeset.parent());
    }
    return drafts.reversed();
  }
}
