package dev.piton.workspace.commit;

import static java.util.Objects.requireNonNull;

import dev.piton.api.AbandonedDraftException;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.ChangeRecord;
import dev.piton.api.Lineage;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.StoredDraftKeys;
import dev.piton.api.query.Rewrites;
import dev.piton.merge.CherryPick;
import dev.piton.merge.RebasePreview;
import dev.piton.model.BranchLink;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.query.read.DraftStack;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.PendingRebase;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.update.UpdateRequest;
import dev.piton.workspace.update.UpdateResult;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** Creates the draft of a cherry-pick, also after its conflicts were resolved on disk. */
public final class CherryPicks {
  private CherryPicks() {}

  /** Returns the subject's open pick of {@code id} for the same target, or else a new one. */
  public static ChangesetId ensureOpenDraft(
      Repository repository, Rewrites rewrites, Caller caller, ChangesetId id, Revision onto) {
    ChangesetId ontoId = onto.resolveId(repository);
    Revision pinned = onto.pinTo(ontoId);
    // The stored key also covers the subject and the branch.
    Caller keyed =
        caller.withDraftKey(
            StoredDraftKeys.BASE_INDEPENDENT_PREFIX
                + "cherry-pick"
                + id
                + (onto.isMoving() ? "" : ontoId));
    while (true) {
      ChangesetId first;
      try {
        first = rewrites.cherryPickChangeset(keyed, id, pinned, List.of());
      } catch (AbandonedDraftException e) {
        keyed = keyed.deriveDraftKey(e.getDraft());
        continue;
      }
      ChangeRecord record =
          requireNonNull(ChangeRecord.readRecords(repository, List.of(first)).get(first));
      ChangesetId open = record.findOpenDraft();
      Changeset draft = repository.readChangeset(first);
      if (open == null
          && record.listLandings().stream()
              .anyMatch(each ->
                  !BranchLink.isAncestor(
                      each.changeset(),
                      DraftStack.readStack(repository, ontoId).base().id(),
                      repository::readChangeset))
          && ontoId.equals(draft.parent())) {
        return first; // A queue may land it at once.
      }
      if (open != null
          && record.getMember(open).version() == 0
          && Objects.equals(draft.findBranch(), repository.readChangeset(open).findBranch())) {
        return ontoId.equals(draft.parent()) && open.equals(first)
            ? first
            : rewrites.rebaseDraft(caller, open, pinned);
      }
      keyed = keyed.deriveDraftKey(first);
    }
  }

  /**
   * Moves {@code workspace}, which must have no work of its own, to a preview of the pick onto
   * {@code onto}. Local changes could hold neither its ignored files nor its submodules.
   */
  public static UpdateResult applyToFiles(
      Workspace workspace, Caller caller, ChangesetId id, Revision onto) {
    workspace.checkNoPendingLand();
    workspace.checkNoPendingRebase();
    Repository repository = workspace.getRepository();
    Base start = workspace.getState().base();
    ChangesetId ontoId = onto.resolveId(repository);
    if (!workspace.getStatus().scan().changes().isEmpty()
        || (start.isDraft() && !start.changeset().equals(ontoId))) {
      throw new WorkspaceException(
          "--merge needs a workspace without local changes, and at no draft other than that of --onto");
    }
    Base target = start.moveTo(ontoId, repository.readChangeset(ontoId), onto);
    Revision pinned = target.getTip().pinTo(ontoId);
    RebasePreview preview =
        new CherryPick(repository, caller.ensureDraftKey(), id, pinned).stagePreview();
    List<RepositoryPath> conflictPaths =
        preview.conflict() == null ? List.of() : preview.conflict().getPaths();
    boolean isEmpty = preview.result().equals(ontoId);
    Set<RepositoryPath> paths = new TreeSet<>(conflictPaths);
    if (!isEmpty) {
      repository
          .readChangeset(preview.result())
          .files()
          .iterateFiles(repository::readObject)
          .forEachRemaining(file -> paths.add(file.path()));
      workspace.writePendingRebase(
          PendingRebase.ofCherryPick(id, ontoId, preview.result(), conflictPaths));
    }
    PathSelection selection = PathSelection.of(workspace.getState().paths());

    UpdateResult update =
        workspace.update(
            new UpdateRequest(
                isEmpty ? pinned : new Revision.Id(preview.result()),
                paths.stream().filter(path -> !selection.contains(path)).toList(),
                false,
                _ -> false));
    if (isEmpty) {
      workspace.writeState(workspace.getState().withUnresolvedPaths(conflictPaths));
    }
    return new UpdateResult(update.base(), update.changedFileCount(), List.of(), conflictPaths);
  }

  /**
   * Lists one draft with a pending pick and the selected local changes, and moves the workspace to
   * it. Returns false if no pick is pending. The draft keeps the pick's message if {@code request}
   * has none.
   *
   * @param keepsAuthor whether the pick's author takes precedence over that of {@code request}
   */
  public static boolean finishPick(
      Workspace workspace, CommitRequest request, boolean keepsAuthor) {
    PendingRebase pick = workspace.findPendingRebase();
    if (pick == null || !pick.isCherryPick()) {
      return false;
    }
    Rebases.checkSelected(request, Set.copyOf(pick.conflictPaths()));
    Change change =
        Amendments.buildChange(workspace, request, keepsAuthor, Lineage.ORIGINAL)
            .withBranch(
                request.branch() != null ? request.branch() : workspace.getState().base().branch());
    String command = request.computeCommandDigest();
    ChangesetId draft = Drafts.listDraft(workspace, request.caller(), command, change);
    Amendments.moveToDraft(workspace, request, draft);
    workspace.writePendingRebase(null);
    workspace.deleteCommitAttempts(command);
    return true;
  }
}
