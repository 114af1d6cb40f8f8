package dev.piton.store.land;

import static java.util.Objects.requireNonNull;

import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.store.storage.ObjectTable;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * A draft and the drafts below it.
 *
 * @param drafts bottom first
 * @param baseId the landed changeset below the bottom draft
 */
record DraftStack(ChangesetId baseId, Changeset base, SequencedMap<ChangesetId, Changeset> drafts) {
  /** So many changeset headers of the largest size fit in one log entry. */
  static final int MAX_DRAFT_COUNT = 500;

  /** Reads the stack whose top is {@code topId}; it has no drafts if that changeset has landed. */
  static DraftStack readStack(ObjectTable objects, ChangesetId topId) {
    SequencedMap<ChangesetId, Changeset> drafts = new LinkedHashMap<>();
    ChangesetId id = topId;
    Changeset changeset = objects.readChangeset(id);
    while (changeset.isDraft()) {
      drafts.putFirst(id, changeset);
      id = requireNonNull(changeset.parent());
      changeset = objects.readChangeset(id);
    }
    return new DraftStack(id, changeset, drafts);
  }

  long countFiles() {
    return drafts.values().stream().mapToLong(draft -> draft.files().getFileCount()).sum();
  }
}
