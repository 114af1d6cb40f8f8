package dev.piton.api.query;

import dev.piton.api.Caller;
import dev.piton.api.FileEdit;
import dev.piton.api.Revision;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operations that create a draft by a merge. Implementations are thread-safe. */
public interface Rewrites {
  /**
   * Reapplies {@code draft} and the drafts below it onto {@code onto}, and returns the new top
   * draft. Drafts that {@code onto} contains are dropped. A draft for a release branch stays one,
   * unless {@code onto} names another branch.
   *
   * @param resolutions for each conflicting draft so far, its file at each conflicting path, and
   *     any file to add. With these, {@code onto} is {@link ConflictException#getOntoRevision}
   * @throws ConflictException for the lowest draft that has a conflict without a resolution
   * @throws PitonException with the reason EMPTY_REBASE if no draft remains
   */
  ChangesetId rebaseDraft(
      Caller caller,
      ChangesetId draft,
      Revision onto,
      List<Resolution> resolutions,
      AuthorRights rights);

  /** Resolves the first conflicting draft, with {@link AuthorRights#DEFAULT}. */
  default ChangesetId rebaseDraft(
      Caller caller, ChangesetId draft, Revision onto, List<FileEdit> resolutions) {
    return rebaseDraft(
        caller, draft, onto, Resolution.ofEdits(null, resolutions), AuthorRights.DEFAULT);
  }

  /** Rebases with no resolutions. */
  default ChangesetId rebaseDraft(Caller caller, ChangesetId draft, Revision onto) {
    return rebaseDraft(caller, draft, onto, List.of());
  }

  /** Resolutions fit one changeset, so they are INVALID_REQUEST unless {@code onto} has an id. */
  static void checkPinned(Revision onto) {
    if (!(onto instanceof Revision.Id) && (onto.findBranch() == null || onto.isMoving())) {
      throw PitonException.invalidRequest(
          "resolutions need the conflict's onto, which is %s, not onto=%s"
              .formatted(
                  onto.findBranch() == null
                      ? "a changeset id"
                      : "branch:" + onto.findBranch() + ":ID",
                  onto));
    }
  }

  /**
   * Returns a new draft on {@code onto} that undoes {@code changeset}.
   *
   * @param author null for the caller's subject
   * @throws ConflictException if later changes prevent it
   */
  ChangesetId revertChangeset(
      Caller caller, ChangesetId changeset, Revision onto, @Nullable String author);

  /**
   * Returns a new draft on {@code onto} with the edits, the author and the message of {@code
   * changeset}, which may be anywhere.
   *
   * @param resolutions the file at each conflicting path; they need a pinned {@code onto}
   * @throws ConflictException for a conflict without a resolution
   */
  ChangesetId cherryPickChangeset(
      Caller caller, ChangesetId changeset, Revision onto, List<FileEdit> resolutions);
}
