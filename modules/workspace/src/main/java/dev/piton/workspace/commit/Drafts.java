package dev.piton.workspace.commit;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.query.Queries;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeValue;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.checkout.Differences;
import dev.piton.workspace.scan.WorkspaceStatus;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.update.UpdateRequest;
import dev.piton.workspace.update.UpdateResult;
import java.util.List;

/** Creates and moves a workspace's stack of drafts. */
public final class Drafts {
  private Drafts() {}

  /** Makes a draft of the local changes, which becomes the workspace's base. */
  public static ChangesetId commitChanges(Workspace workspace, CommitRequest request) {
    workspace.checkNoPendingLand();
    WorkspaceStatus status = workspace.getStatus();
    if (status.scan().changes().isEmpty()) {
      throw new WorkspaceException("the workspace has no changes to commit");
    }
    return commitStatus(workspace, status, request);
  }

  static ChangesetId commitStatus(
      Workspace workspace, WorkspaceStatus status, CommitRequest request) {
    ChangesetId draft =
        workspace
            .getRepository()
            .createDraft(request.caller(), ChangeBuilder.buildChange(workspace, status, request));
    workspace.moveBase(
        new UpdateRequest(new Revision.Id(draft), List.of(), true, _ -> true),
        state -> state.withUnresolvedPaths(List.of()));
    return draft;
  }

  /** Has the server rebase the workspace's drafts, if it has any, and updates to the result. */
  public static UpdateResult rebaseStack(
      Workspace workspace, Queries queries, Caller caller, Revision onto) {
    workspace.checkNoPendingLand();
    Base base = workspace.getState().base();
    return workspace.update(
        UpdateRequest.of(
            base.isDraft()
                ? new Revision.Id(queries.rebaseDraft(caller, base.changeset(), onto))
                : onto,
            false));
  }

  /**
   * Turns the workspace's drafts back into local changes and merges them into {@code onto}, keeping
   * conflicts. The drafts stay on the server.
   */
  public static UpdateResult mergeStack(Workspace workspace, Revision onto) {
    workspace.checkNoPendingLand();
    Repository repository = workspace.getRepository();
    Revision target = new Revision.Id(onto.resolveId(repository));
    PathSelection selection = PathSelection.of(workspace.getState().paths());
    ChangesetId top = workspace.getState().base().changeset();
    ChangesetId bottom = top;
    for (Changeset draft = repository.readChangeset(top);
        draft.isDraft();
        draft = repository.readChangeset(bottom)) {
      bottom = requireNonNull(draft.parent());
    }
    for (TreeDiff.Difference difference :
        Differences.listDifferences(
            repository, bottom, top, List.of(RepositoryPath.ROOT), Integer.MAX_VALUE)) {
      if (!selection.contains(difference.path())
          || difference.newValue() instanceof TreeValue.Submodule) {
        throw new WorkspaceException(
            "the drafts change path="
                + PitonException.quoteValue(difference.path().toString())
                + ", which is not checked out or is a submodule");
      }
    }
    workspace.update(new UpdateRequest(new Revision.Id(bottom), List.of(), true, _ -> true));
    return workspace.update(UpdateRequest.of(target, true));
  }
}
