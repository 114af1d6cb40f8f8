package dev.piton.workspace.commit;

import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.Revision;
import dev.piton.api.StoredDraftKeys;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeValue;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.scan.WorkspaceStatus;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.update.UpdateRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
    Change change = ChangeBuilder.buildChange(workspace, status, request);
    // The generation changes with the base, so a command that is run again finds its draft.
    Caller caller =
        request.caller().withDraftKey(Long.toHexString(workspace.getState().generation()));
    ChangesetId draft;
    try {
      draft = workspace.getRepository().createDraft(caller, change);
    } catch (PitonException e) {
      ChangesetId abandoned = StoredDraftKeys.findAbandonedDraft(e);
      throw abandoned == null
          ? e
          : new WorkspaceException(
              "draft=%s of an earlier attempt of this command was abandoned, so no draft was created; to propose the change again, use another message"
                  .formatted(abandoned));
    }
    PathSelection selection = PathSelection.of(request.paths());
    workspace.moveBase(
        new UpdateRequest(
            new Revision.Id(draft),
            List.of(),
            true,
            selection::contains,
            deriveDifferences(change)),
        state -> state.withoutUnresolvedPaths(selection::contains));
    return draft;
  }

  /**
   * Returns the new values in the draft of {@code change}, or null if it names an uploaded blob,
   * whose size and manifest are only in the draft's trees. Old values are omitted: a committed path
   * stays as it is on disk.
   */
  private static @Nullable List<TreeDiff.Difference> deriveDifferences(Change change) {
    List<TreeDiff.Difference> differences = new ArrayList<>();
    for (FileEdit edit : change.files()) {
      TreeValue value = null;
      if (edit instanceof FileEdit.Write write) {
        if (write.mode() == null || !(write.content() instanceof FileEdit.Inline(byte[] bytes))) {
          return null;
        }
        value =
            new TreeValue.File(
                write.mode(), new BlobRef(new BlobId(Digest.compute(bytes)), bytes.length, null));
      }
      differences.add(new TreeDiff.Difference(edit.path(), null, value));
    }
    differences.sort(Comparator.comparing(TreeDiff.Difference::path));
    return differences;
  }
}
