package dev.piton.workspace.commit;

import dev.piton.api.Revision;
import dev.piton.model.ChangesetId;
import dev.piton.model.PathSelection;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.scan.WorkspaceStatus;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.update.UpdateRequest;
import java.util.List;

/** Creates a workspace's stack of drafts. */
public final class Drafts {
  private Drafts() {}

  /** Makes a draft of the local changes, which becomes the workspace's base. */
  public static ChangesetId commitChanges(Workspace workspace, CommitRequest request) {
    workspace.checkNoPendingLand();
    workspace.checkNoPendingRebase();
    WorkspaceStatus status = workspace.getStatusOf(request.paths());
    if (status.scan().changes().isEmpty()) {
      workspace.checkPathsExist(request.paths(), status.scan());
      throw new WorkspaceException(request.describeScope() + " has no changes to commit");
    }
    return commitStatus(workspace, status, request);
  }

  static ChangesetId commitStatus(
      Workspace workspace, WorkspaceStatus status, CommitRequest request) {
    ChangesetId draft =
        workspace
            .getRepository()
            .createDraft(request.caller(), ChangeBuilder.buildChange(workspace, status, request));
    PathSelection selection = PathSelection.of(request.paths());
    workspace.moveBase(
        new UpdateRequest(new Revision.Id(draft), List.of(), true, selection::contains),
        state -> state.withoutUnresolvedPaths(selection::contains));
    return draft;
  }
}
