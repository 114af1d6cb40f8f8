package dev.piton.workspace.commit;

import dev.piton.api.Blobs;
import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRejections;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.model.ChangesetId;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Text;
import dev.piton.query.merge.DraftRewriter;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.scan.WorkspaceStatus;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.LandRecord;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.update.UpdateRequest;
import dev.piton.workspace.update.UpdateResult;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lands a workspace's drafts and local changes exactly once.
 *
 * <p>The whole request is durable in the state before it is sent, and leaves the state in the same
 * rename that moves the workspace to the landed changeset. Any command that finds it there sends it
 * again, whatever has happened to the files since.
 */
public final class WorkspaceLander {
  private final Workspace workspace;
  private final CommitRequest request;

  private WorkspaceLander(Workspace workspace, CommitRequest request) {
    this.workspace = workspace;
    this.request = request;
  }

  /** Throws only if nothing of {@code request} landed. */
  public static LandOutcome landChanges(Workspace workspace, CommitRequest request) {
    return new WorkspaceLander(workspace, request).land();
  }

  /**
   * Returns the request for {@code draft}. Its key makes any repetition by one subject harmless.
   */
  public static LandRequest createDraftRequest(ChangesetId draft) {
    return new LandRequest.OfDraft("draft-" + draft, draft);
  }

  private LandOutcome land() {
    workspace.checkNoPendingRebase();
    String message = Objects.requireNonNullElse(request.message(), "");
    LandRecord pending = workspace.getState().pendingLand();
    if (pending != null) {
      LandOutcome outcome = sendRecord(pending, true);
      if (!(outcome.result() instanceof LandResult.Landed landed)) {
        return outcome;
      }
      if (message.isEmpty() || message.equals(pending.message())) {
        return outcome.warning() != null
                || workspace.getStatusOf(request.paths()).scan().changes().isEmpty()
            ? outcome
            : new LandOutcome(landed, "edits made since the first attempt are not landed");
      }
      if (outcome.warning() != null) {
        throw new WorkspaceException(
            "an earlier attempt landed as " + landed.changeset() + ", but " + outcome.warning());
      }
      if (workspace.getStatusOf(request.paths()).scan().changes().isEmpty()) {
        return outcome;
      }
    }
    WorkspaceStatus status = workspace.getStatusOf(request.paths());
    Base base = workspace.getState().base();
    if (!status.scan().changes().isEmpty()) {
      return sendNew(
          base.isDraft()
              ? createDraftRequest(Drafts.commitStatus(workspace, status, request))
              : new LandRequest.OfChange(
                  UUID.randomUUID().toString(),
                  ChangeBuilder.buildChange(workspace, status, request)),
          message);
    }
    if (base.sequence() == null
        && (!request.isPartial() || hasMessage(base.changeset(), message))) {
      checkRequireUnchanged(base.changeset());
      return sendNew(createDraftRequest(base.changeset()), message);
    }
    if (base.sequence() != null && message.equals(workspace.getState().landedMessage())) {
      // The previous run may have been killed after its work and before its output.
      return new LandOutcome(new LandResult.Landed(base.changeset(), base.sequence(), true), null);
    }
    workspace.checkPathsExist(request.paths(), status.scan());
    throw new WorkspaceException(request.describeScope() + " has no changes to land");
  }

  /**
   * Returns whether {@code draft} has {@code message}. If it does, an earlier run of this command
   * committed its paths and did not land them.
   */
  private boolean hasMessage(ChangesetId draft, String message) {
    Repository repository = workspace.getRepository();
    return Blobs.readText(repository, repository.readChangeset(draft).description().message())
        .equals(message);
  }

  /** A draft is immutable, so it cannot take further paths at land time. */
  private void checkRequireUnchanged(ChangesetId draft) {
    if (request.requireUnchanged().isEmpty()) {
      return;
    }
    Repository repository = workspace.getRepository();
    List<RepositoryPath> recorded =
        Text.parsePaths(
            Blobs.readText(
                repository, repository.readChangeset(draft).description().requireUnchanged()));
    if (!recorded.containsAll(request.requireUnchanged())) {
      throw new WorkspaceException(
          "draft "
              + draft
              + " was committed without these --require-unchanged paths; pass them to piton commit");
    }
  }

  private LandOutcome sendNew(LandRequest landRequest, String message) {
    LandRecord record = new LandRecord(landRequest, message);
    // The landed paths stay unresolved until they have landed; the other selected ones are
    // unchanged.
    PathSelection selection = PathSelection.of(request.paths());
    Set<RepositoryPath> landedPaths = collectPaths(landRequest);
    workspace.writeState(
        workspace
            .getState()
            .withPendingLand(record)
            .withoutUnresolvedPaths(
                path -> selection.contains(path) && !landedPaths.contains(path)));
    return sendRecord(record, false);
  }

  private LandOutcome sendRecord(LandRecord record, boolean isRetry) {
    LandResult result;
    try {
      result = workspace.getRepository().land(request.caller(), record.request());
    } catch (PitonException e) {
      boolean hasUnsettledAttempt = isRetry || Thread.currentThread().isInterrupted();
      if (LandRejections.isFinal(e, hasUnsettledAttempt)) {
        workspace.writeState(workspace.getState().withPendingLand(null));
      }
      result = LandRejections.resolveRejection(e, hasUnsettledAttempt);
    }
    if (result instanceof LandResult.Conflict) {
      workspace.writeState(workspace.getState().withPendingLand(null));
    }
    return new LandOutcome(
        result, result instanceof LandResult.Landed landed ? moveToLanded(record, landed) : null);
  }

  private static Set<RepositoryPath> collectPaths(LandRequest landRequest) {
    return landRequest instanceof LandRequest.OfChange(String _, Change change)
        ? change.files().stream().map(FileEdit::path).collect(Collectors.toSet())
        : Set.of();
  }

  /** Returns a warning, or null. The land stands whatever happens here. */
  private @Nullable String moveToLanded(LandRecord record, LandResult.Landed landed) {
    Set<RepositoryPath> landedPaths = collectPaths(record.request());
    try {
      if (landed.isReplayed()
          && record.request() instanceof LandRequest.OfDraft land
          && new DraftRewriter(workspace.getRepository())
              .isReverted(request.caller(), land.draft())) {
        workspace.writeState(workspace.getState().withPendingLand(null));
        return "main has reverted the draft, so the workspace stays at it; piton rebase applies it again";
      }
      workspace.writeState(workspace.getState().withoutUnresolvedPaths(landedPaths::contains));
      UpdateResult update =
          workspace.moveBase(
              new UpdateRequest(
                  new Revision.Id(landed.changeset()), List.of(), true, landedPaths::contains),
              state -> state.withLandedMessage(record.message()));
      return update.conflictPaths().isEmpty()
          ? null
          : "local edits conflict with main at "
              + WorkspaceException.describePaths(update.conflictPaths());
    } catch (PitonException | SystemCallException | WorkspaceException e) {
      return "the workspace was not moved to it (" + e.getMessage() + "); run piton land again";
    }
  }
}
