package dev.piton.workspace.commit;

import dev.piton.api.Caller;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.merge.CherryPick;
import dev.piton.merge.RebasePreview;
import dev.piton.model.ChangesetId;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.update.UpdateRequest;
import dev.piton.workspace.update.UpdateResult;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Turns a changeset's edits into local changes, so that its conflicts can be resolved on disk. */
public final class CherryPicks {
  private CherryPicks() {}

  /** Moves {@code workspace}, which must have no work of its own, to {@code onto}. */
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
    Set<RepositoryPath> paths = new TreeSet<>(conflictPaths);
    if (!preview.result().equals(ontoId)) {
      repository
          .readChangeset(preview.result())
          .files()
          .iterateFiles(repository::readObject)
          .forEachRemaining(file -> paths.add(file.path()));
    }
    PathSelection selection = PathSelection.of(workspace.getState().paths());
    // The preview is not listed, so it cannot land even if the second move is interrupted.
    UpdateResult update =
        workspace.update(
            new UpdateRequest(
                new Revision.Id(preview.result()),
                paths.stream().filter(path -> !selection.contains(path)).toList(),
                false,
                _ -> false));
    Base base =
        workspace
            .moveBase(
                new UpdateRequest(pinned, List.of(), true, paths::contains),
                state -> state.withUnresolvedPaths(conflictPaths))
            .base();
    workspace.writeState(workspace.getState().withUnresolvedPaths(conflictPaths));
    return new UpdateResult(base, update.changedFileCount(), List.of(), conflictPaths);
  }
}
