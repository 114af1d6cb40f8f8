package dev.piton.workspace.commit;

import static java.util.Objects.requireNonNullElse;

import dev.piton.api.LandRejections;
import dev.piton.api.LandReplays;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Revision;
import dev.piton.merge.DraftRewriter;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.LandRecord;
import dev.piton.workspace.state.PendingOperation;
import dev.piton.workspace.state.PendingOperation.UnmovedDraft;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.state.WorkspaceState;
import dev.piton.workspace.update.UpdateRequest;
import dev.piton.workspace.update.UpdateResult;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Takes the land of a workspace's {@link PendingOperation} through its phases: sends it, moves the
 * workspace to its result, and drops it. Not thread-safe.
 */
final class RecordedLand {
  private final Workspace workspace;
  private final CommitRequest request;

  /** Whether the land has succeeded, and another run could do no more for it. */
  private boolean isComplete;

  /** The land, if it has succeeded and a local error kept the workspace at its base. */
  private @Nullable LandRecord unmovedRecord;

  /** {@code request} is that of the current command, which may not be the land's. */
  RecordedLand(Workspace workspace, CommitRequest request) {
    this.workspace = workspace;
    this.request = request;
  }

  /** Follows the report of the land's result to the user. */
  void finishReport() {
    try {
      if (isComplete) {
        dropRecord();
      } else if (unmovedRecord != null) {
        markUnmoved(unmovedRecord);
      }
    } catch (SystemCallException | WorkspaceException _) {
      // The land stands. The next command names the record, and a land drops it.
    }
  }

  void dropIfComplete() {
    if (isComplete) {
      dropRecord();
    }
  }

  /**
   * Precedes a commit, and throws if a land is pending and has not been reported. Returns a
   * reported one to which the workspace still cannot move, or null.
   */
  static @Nullable UnmovedLand finishReportedLand(Workspace workspace, CommitRequest request) {
    LandRecord record = workspace.getState().pendingLand();
    LandResult.Landed landed =
        record != null && workspace.getState().operation().isUnmoved(record)
            ? EarlierLands.findLand(workspace.getRepository(), record.request())
            : null;
    if (record != null && landed != null) {
      RecordedLand recorded = new RecordedLand(workspace, request);
      String warning = recorded.moveToLanded(record, landed);
      workspace.reloadState();
      if (recorded.isComplete || recorded.isAtChangeset(landed)) {
        recorded.dropRecord();
        if (warning != null) {
          // The request's --resolved cannot cover a conflict that this move has created.
          throw new WorkspaceException(
              "nothing was committed, because the update to the earlier land "
                  + landed.changeset()
                  + " needs review: "
                  + warning);
        }
      } else if (recorded.unmovedRecord != null) {
        return UnmovedLand.readLand(workspace, landed, LandRequests.collectPaths(record.request()));
      }
    }
    workspace.checkNoPendingLand();
    return null;
  }

  private void dropRecord() {
    WorkspaceState state = workspace.getState();
    workspace.writeState(state.withOperation(state.operation().settleLand()));
    isComplete = false;
  }

  /** Throws only a rejection that settles the land. */
  LandOutcome sendRecord(LandRecord record, boolean isRetry) {
    boolean hasSameClaims = record.claims().equals(request.computeClaimsDigest());
    if (!hasSameClaims && !record.claims().isEmpty()) {
      workspace.writeState(workspace.getState().withPendingLand(record.withoutClaims()));
    }
    LandResult result;
    try {
      // A change's key is random, or the command has looked it up. A draft's follows from its id.
      boolean isKeyUnused =
          !isRetry && record.request().withoutBranch() instanceof LandRequest.OfChange;
      result =
          LandReplays.sendLand(
              workspace.getRepository(), request.caller(), record.request(), isKeyUnused);
      if (result instanceof LandResult.Conflict
          && (!hasSameClaims || workspace.getState().operation().isUnmoved(record))) {
        result = Objects.requireNonNullElse(findEarlierLand(record), result);
      }
    } catch (PitonException e) {
      // The record names only ids that existed, and a land would have kept them.
      boolean isFinal =
          LandRejections.isFinal(e, isRetry || Thread.currentThread().isInterrupted())
              || e.getCode() == ErrorCode.NOT_FOUND
              || (e.getCode() == ErrorCode.FORBIDDEN && hasSameClaims);
      result = hasSameClaims || e.getCode().isTransient() ? null : findEarlierLand(record);
      if (result == null && isFinal) {
        dropRecord();
        throw e;
      }
      String advice =
          e.getCode() == ErrorCode.FORBIDDEN
              ? "; any token that may land these paths settles it"
              : "";
      result = Objects.requireNonNullElse(result, new LandResult.Unknown(e.getMessage() + advice));
    }
    if (result instanceof LandResult.Conflict) {
      dropRecord();
    }
    return new LandOutcome(
        result, result instanceof LandResult.Landed landed ? moveToLanded(record, landed) : null);
  }

  /** A key belongs to one subject, so another subject's rejection does not cover it. */
  private @Nullable LandResult findEarlierLand(LandRecord record) {
    try {
      return EarlierLands.findLand(workspace.getRepository(), record.request());
    } catch (PitonException e) {
      return new LandResult.Unknown(String.valueOf(e.getMessage()));
    }
  }

  /** Returns a warning, or null. The land stands whatever happens here. */
  private @Nullable String moveToLanded(LandRecord record, LandResult.Landed landed) {
    isComplete = true;
    if (isAtChangeset(landed)) {
      return null;
    }
    try {
      LegacyUnmovedDrafts.adoptDraft(workspace, request, landed.changeset());
      UnmovedLand land =
          UnmovedLand.readLand(workspace, landed, LandRequests.collectPaths(record.request()));
      if (landed.isReplayed()
          && land.draft() == null
          && record.request().withoutBranch() instanceof LandRequest.OfDraft ofDraft
          && new DraftRewriter(workspace.getRepository())
              .isReverted(ofDraft.draft(), record.request().findBranch())) {
        return "main has reverted the draft, so the workspace stays at it; piton rebase applies it again";
      }
      workspace.getRebootReview().resolveLandedPaths();
      PendingOperation operation =
          new PendingOperation(
              workspace.getState().pendingLand(),
              requireNonNullElse(land.draft(), new PendingOperation.Moved(record.command())));
      UpdateResult update =
          workspace.moveBase(
              new UpdateRequest(
                  Revision.ofTip(record.request().findBranch()).pinTo(land.getTarget()),
                  List.of(),
                  true,
                  land.collectCommittedPaths()::contains),
              state -> state.withOperation(operation));
      return update.conflictPaths().isEmpty()
          ? null
          : "local edits conflict with "
              + update.base().describeBranch()
              + " at "
              + WorkspaceException.describePaths(update.conflictPaths());
    } catch (PitonException | SystemCallException | WorkspaceException e) {
      ErrorCode code = e instanceof PitonException failure ? failure.getCode() : null;
      isComplete = code == ErrorCode.NOT_FOUND;
      if (isComplete) {
        markUnmoved(record);
      } else if (code == null || code == ErrorCode.TOO_LARGE) {
        unmovedRecord = record;
      }
      return "the workspace was not moved to it ("
          + e.getMessage()
          + "); "
          + (isComplete
              ? "it stays at its base, and still has the landed edits"
              : code == ErrorCode.TOO_LARGE
                  ? "save any later edits with piton commit, then run piton checkout --clean"
                  : "run piton land again");
    }
  }

  private void markUnmoved(LandRecord record) {
    Base base = workspace.getState().base();
    workspace.reloadState();
    if (workspace.getState().base().equals(base)
        && !workspace.getState().operation().isUnmoved(record)) {
      workspace.writeState(
          workspace.getState().withPhase(new PendingOperation.Unmoved(record.command())));
    }
  }

  /** A stack that was committed on the land counts as its changeset. */
  private boolean isAtChangeset(LandResult.Landed landed) {
    ChangesetId base = workspace.getState().base().changeset();
    UnmovedDraft draft = workspace.getState().operation().findDraft();
    return base.equals(landed.changeset()) || (draft != null && base.equals(draft.id()));
  }
}
