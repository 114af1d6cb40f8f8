package dev.piton.api;

import dev.piton.model.ChangesetId;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A listed draft, and the state of its change.
 *
 * @param owner the subject that started the change
 * @param openDraft the change's open draft, if it has one
 * @param landings each land of a draft of the change, by ascending sequence
 */
public record DraftStatus(
    ChangesetId draft,
    ChangesetId change,
    DraftState state,
    String owner,
    @Nullable ChangesetId openDraft,
    List<Landing> landings) {
  /** {@code draft} landed as {@code changeset}, which has {@code position} ancestors. */
  public record Landing(ChangesetId draft, ChangesetId changeset, long position) {}

  public DraftStatus {
    landings = landings.stream().sorted(Comparator.comparingLong(Landing::position)).toList();
  }

  /** Returns the changeset as which this draft itself has landed, or null. */
  public @Nullable ChangesetId findLandedAs() {
    return landings.stream()
        .filter(landing -> landing.draft().equals(draft))
        .map(Landing::changeset)
        .findFirst()
        .orElse(null);
  }
}
