package dev.piton.merge;

import dev.piton.api.Blobs;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.Lineage;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.query.ConflictException;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies the edits of any changeset onto a revision, as a new change. Not thread-safe. */
public final class CherryPick {
  private final Repository repository;
  private final DraftContent content;
  private final ChangesetId id;
  private final Changeset changeset;
  private final ChangesetId onto;
  private final @Nullable String branch;
  private final AppliedChange change;

  public CherryPick(Repository repository, Caller caller, ChangesetId id, Revision revision) {
    this.repository = repository;
    this.id = id;
    content = new DraftContent(repository, caller);
    changeset = repository.readChangeset(id);
    if (changeset.parent() == null) {
      throw PitonException.invalidRequest(
          "changeset=" + id + " is the empty changeset at sequence 0");
    }
    onto = revision.resolveId(repository);
    branch = revision.findBranch();
    Ancestry target = Ancestry.readAncestry(repository, onto);
    change =
        new AppliedChange(
            content,
            Delta.readChange(repository, changeset),
            Ancestry.readAncestry(repository, changeset.parent()),
            target,
            target.getTop().changeset().root());
  }

  /** Throws {@link ConflictException} unless {@code resolutions} cover every conflict. */
  Change buildChange(List<FileEdit> resolutions) {
    if (change.hasConflicts()) {
      change.resolveConflicts(changeset, resolutions);
    } else if (!resolutions.isEmpty()) {
      throw Resolutions.createError(resolutions.getFirst().path(), "does not conflict");
    }
    if (change.hasConflicts()) {
      throw createConflictError();
    }
    content.flushBatch();
    return toChange();
  }

  /**
   * Returns the result as a draft that is not listed, with conflict markers where it needs them.
   */
  public RebasePreview stagePreview() {
    ConflictException conflict = change.hasConflicts() ? createConflictError() : null;
    change.keepMergedVersions();
    boolean isEmpty = conflict != null && change.listEdits().isEmpty();
    return new RebasePreview(onto, isEmpty ? onto : content.stageDraft(toChange()), conflict);
  }

  private ConflictException createConflictError() {
    return change.createConflictError("changeset=" + id, onto, null);
  }

  private Change toChange() {
    List<FileEdit> edits = List.copyOf(change.listEdits().values());
    if (edits.isEmpty()) {
      throw PitonException.invalidRequest(
          "changeset=%s changes nothing, because onto=%s already has its edits"
              .formatted(id, onto));
    }
    String message = Blobs.readText(repository, changeset.description().message());
    return Change.of(
            onto,
            changeset.description().author(),
            "%s\n\n(cherry picked from changeset %s)\n".formatted(message.stripTrailing(), id),
            edits)
        .withLineage(change.hasCollision() ? Lineage.ORIGINAL.withCollision() : Lineage.ORIGINAL)
        .withBranch(branch);
  }
}
