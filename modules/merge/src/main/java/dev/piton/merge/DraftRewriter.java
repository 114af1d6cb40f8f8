package dev.piton.merge;

import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Blobs;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.ChangeRecord;
import dev.piton.api.Deadline;
import dev.piton.api.DraftStatus;
import dev.piton.api.FileEdit;
import dev.piton.api.Lineage;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.Revision;
import dev.piton.api.query.AuthorRights;
import dev.piton.api.query.Resolution;
import dev.piton.api.query.Rewrites;
import dev.piton.merge.Ancestry.Step;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.ErrorReason;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates the drafts of a rebase, a revert or a cherry-pick. Thread-safe. */
public final class DraftRewriter implements Rewrites {
  private static final int MAX_TITLE_LENGTH = 200;

  private final Repository repository;

  public DraftRewriter(Repository repository) {
    this.repository = repository;
  }

  /** Returns whether a rebase onto {@code branch}, or main, would apply the landed draft again. */
  public boolean isReverted(ChangesetId draft, @Nullable String branch) {
    Ancestry stack = Ancestry.readAncestry(repository, draft);
    Ancestry tip = Ancestry.readAncestry(repository, Revision.ofTip(branch).resolveId(repository));
    return !new LandedDrafts(stack, tip).listPendingDrafts().isEmpty();
  }

  @Override
  public ChangesetId rebaseDraft(
      Caller caller,
      ChangesetId draft,
      Revision onto,
      List<Resolution> resolutions,
      AuthorRights rights) {
    caller.checkCanWrite();
    if (!resolutions.isEmpty()) {
      Rewrites.checkPinned(onto);
    }
    return MergeMemory.runRebase(
        repository, draft, () -> rebaseDraft(caller, draft, onto, resolutions, List.of(), rights));
  }

  /** Also adds {@code requiredPaths} to the {@code require_unchanged} of the new top draft. */
  public ChangesetId rebaseDraft(
      Caller caller,
      ChangesetId draft,
      Revision revision,
      List<Resolution> resolutions,
      List<RepositoryPath> requiredPaths,
      AuthorRights rights) {
    ChangesetId onto = revision.resolveId(repository);
    Ancestry stack = Ancestry.readAncestry(repository, draft);
    if (stack.listDrafts().isEmpty()) {
      throw PitonException.invalidRequest("draft=" + draft + " is a landed changeset, not a draft");
    }
    Caller keyed = caller.ensureDraftKey().deriveDraftKey(draft);
    // Each failure follows another update. If that had the same key, staging returns its drafts.
    Deadline deadline = Deadline.after(RequestContext.TIMEOUT);
    for (int attemptCount = 0; attemptCount < 2 || !deadline.isExpired(); attemptCount++) {
      StackRebase rebase = new StackRebase(keyed, stack, revision.pinTo(onto), resolutions, rights);
      ChangesetId top = rebase.rebaseStack(requiredPaths);
      if (onto.equals(top)) {
        throw new PitonException(
            ErrorCode.INVALID_REQUEST,
            ErrorReason.EMPTY_REBASE,
            // Clients of release 0.6.0 parse this message.
            "draft=%s changes nothing, because onto=%s already contains it; %s"
                .formatted(
                    draft,
                    onto,
                    rebase.closesEmptyStack()
                        ? "such a draft does not stay open"
                        : "its state is unchanged, since onto is a draft or has another target"),
            null);
      }
      if (top != null) {
        return top;
      }
    }
    throw PitonException.unavailable(
        "another rebase of draft=" + draft + " or a lower one is in progress");
  }

  /** Runs a rebase up to its first conflict without a resolution, and changes no draft's state. */
  public RebasePreview previewRebase(
      Caller caller,
      ChangesetId draft,
      Revision onto,
      List<Resolution> resolutions,
      AuthorRights rights) {
    Ancestry stack = Ancestry.readAncestry(repository, draft);
    return new StackRebase(caller, stack, onto, resolutions, rights).previewStack();
  }

  @Override
  public ChangesetId revertChangeset(
      Caller caller, ChangesetId id, Revision onto, @Nullable String author) {
    caller.checkCanWrite();
    String name = requireNonNullElse(author, caller.subject());
    return MergeMemory.runRevert(
        repository, id, () -> repository.createDraft(caller, buildRevert(caller, id, onto, name)));
  }

  @Override
  public ChangesetId cherryPickChangeset(
      Caller caller, ChangesetId id, Revision onto, List<FileEdit> resolutions) {
    caller.checkCanWrite();
    if (!resolutions.isEmpty()) {
      Rewrites.checkPinned(onto);
    }
    return MergeMemory.runRevert(
        repository,
        id,
        () ->
            repository.createDraft(
                caller, new CherryPick(repository, caller, id, onto).buildChange(resolutions)));
  }

  /** Returns the tree of a revert as a draft that is not listed, and cannot land. */
  public ChangesetId previewRevert(Caller caller, ChangesetId id, Revision onto) {
    return stageRevert(caller, id, onto, "preview");
  }

  /** Returns a revert that {@link dev.piton.api.DraftUpdate.Publish} can list. */
  public ChangesetId stageRevert(Caller caller, ChangesetId id, Revision onto, String author) {
    return repository.getDrafts().stageDraft(caller, buildRevert(caller, id, onto, author));
  }

  private Change buildRevert(Caller caller, ChangesetId id, Revision revision, String author) {
    ChangesetId onto = revision.resolveId(repository);
    Ancestry source = Ancestry.readAncestry(repository, id);
    Ancestry target = Ancestry.readAncestry(repository, onto);
    Changeset changeset = source.getTop().changeset();
    if (changeset.parent() == null) {
      throw PitonException.invalidRequest(
          "changeset=" + id + " is the empty changeset at sequence 0");
    }
    checkRevertible(source, target);
    Delta inverse = Delta.readChange(repository, changeset).invertChange();
    AppliedChange change =
        new AppliedChange(
            new DraftContent(repository, caller),
            inverse,
            source,
            target,
            target.getTop().changeset().root());
    if (change.hasConflicts()) {
      throw change.createConflictError("the revert of changeset=" + id, onto, null);
    }
    List<FileEdit> edits = List.copyOf(change.listEdits().values());
    if (edits.isEmpty()) {
      throw PitonException.invalidRequest(
          "the revert of changeset=" + id + " changes nothing in " + onto);
    }
    String title =
        Blobs.readMessage(repository, changeset.description().message())
            .lines()
            .findFirst()
            .orElse("");
    int titleLength = Math.min(MAX_TITLE_LENGTH, title.codePointCount(0, title.length()));
    String message =
        "Revert \"%s\"\n\nThis reverts changeset %s.\n"
            .formatted(title.substring(0, title.offsetByCodePoints(0, titleLength)), id);
    return Change.of(onto, author, message, edits)
        .withLineage(
            inverse.contestedPaths().isEmpty()
                ? Lineage.ofRevert(id)
                : Lineage.ofRevert(id).withCollision())
        .withBranch(revision.findBranch());
  }

  /** Elsewhere a revert would silently skip the files that lack the change. */
  private void checkRevertible(Ancestry source, Ancestry onto) {
    Step top = source.getTop();
    boolean isInOnto = source.findCommonPosition(onto) == top.position();
    if (isInOnto && !top.changeset().isDraft()) {
      return;
    }
    ChangesetId draft = requireNonNullElse(top.changeset().description().draft(), top.id());
    LandedDrafts landed = new LandedDrafts(Ancestry.readAncestry(repository, draft), onto);
    if (!Lineage.isSquash(top.changeset().description())) {
      checkNotSquashed(source, onto, landed.findRecord(draft));
    }
    if (!isInOnto && !landed.containsTop()) {
      throw PitonException.invalidRequest(
          "changeset=%s is not in onto=%s, so it cannot be reverted there; rebase or update first"
              .formatted(top.id(), onto.getTop().id()));
    }
  }

  /** The inverse of one draft of a squash would restore what the squash omitted. */
  private void checkNotSquashed(Ancestry source, Ancestry onto, @Nullable ChangeRecord record) {
    for (DraftStatus.Landing landing :
        record == null ? List.<DraftStatus.Landing>of() : record.listLandings()) {
      if (!source.contains(landing)
          && (source.getTop().changeset().isDraft() || onto.contains(landing))
          && Lineage.isSquash(repository.readChangeset(landing.changeset()).description())) {
        throw PitonException.invalidRequest(
            "changeset=%s landed only within the squash changeset=%s; revert that"
                .formatted(source.getTop().id(), landing.changeset()));
      }
    }
  }
}
