package dev.piton.workspace.commit;

import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Blobs;
import dev.piton.api.Caller;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Repository;
import dev.piton.model.BranchLink;
import dev.piton.model.ChangesetId;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Text;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.scan.WorkspaceStatus;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.LandRecord;
import dev.piton.workspace.state.WorkspaceException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lands a workspace's drafts and local changes exactly once.
 *
 * <p>The whole request is durable in the state before it is sent, and stays there until its result
 * has been reported. Any command that finds it there sends it again, whatever has happened to the
 * files since.
 */
public final class WorkspaceLander {
  private final Workspace workspace;
  private final CommitRequest request;

  private final RecordedLand recorded;

  /** The user's idempotency key, which alone identifies a rerun. */
  private @Nullable String key;

  private WorkspaceLander(Workspace workspace, CommitRequest request) {
    this.workspace = workspace;
    this.request = request;
    this.recorded = new RecordedLand(workspace, request);
  }

  /** Throws only if nothing of {@code request} landed. */
  public static LandOutcome landChanges(Workspace workspace, CommitRequest request) {
    return landChanges(workspace, request, null, _ -> {}, _ -> {});
  }

  /**
   * Unless {@code reporter} returns, the next run of the command has the same result. {@code
   * earlierReporter} first receives the pending land of another command, if that has landed.
   */
  public static LandOutcome landChanges(
      Workspace workspace,
      CommitRequest request,
      @Nullable String idempotencyKey,
      Consumer<LandResult.Landed> earlierReporter,
      Consumer<LandOutcome> reporter) {
    WorkspaceLander lander = new WorkspaceLander(workspace, request);
    lander.key = idempotencyKey;
    LandOutcome outcome = lander.land(earlierReporter);
    reporter.accept(outcome);
    lander.recorded.finishReport();
    return outcome;
  }

  private LandRequest createStackRequest(ChangesetId draft) {
    return LandRequests.createDraftRequest(
        draft, List.of(), List.of(), request.isSquash() ? request.message() : null);
  }

  private @Nullable String findBranch() {
    return request.branch() != null ? request.branch() : workspace.getState().base().branch();
  }

  private LandOutcome land(Consumer<LandResult.Landed> earlierReporter) {
    workspace.checkNoPendingRebase();
    LandRecord pending = workspace.getState().pendingLand();
    if (pending == null) {
      return landRequest();
    }
    if (key != null
        ? key.equals(pending.request().idempotencyKey())
        : (isRerunOf(pending.command()) && selectsAllPaths(pending))
            || (request.message() == null
                && !request.isPartial()
                && (request.branch() == null
                    || request.branch().equals(pending.request().findBranch())))) {
      LandOutcome outcome = recorded.sendRecord(pending, true);
      return outcome.result() instanceof LandResult.Landed
          ? new LandOutcome(outcome.result(), describeLaterEdits(outcome.warning()))
          : outcome;
    }
    LandResult earlier = settleEarlierLand(pending, earlierReporter);
    return earlier instanceof LandResult.Unknown ? new LandOutcome(earlier, null) : landRequest();
  }

  /** Follows a land, so it does not throw. */
  private @Nullable String describeLaterEdits(@Nullable String warning) {
    String notice = "edits made since the first attempt are not landed";
    if (warning != null) {
      return warning + "; any " + notice;
    }
    if (workspace.getState().operation().findDraft() != null) {
      return "drafts and " + notice;
    }
    try {
      return workspace.getStatusOf(request.paths()).scan().changes().isEmpty() ? null : notice;
    } catch (PitonException | SystemCallException | WorkspaceException e) {
      return describeLaterEdits("the scan for edits failed (" + e.getMessage() + ")");
    }
  }

  /** A record without the digest of its command belongs to a run that selected its files. */
  private boolean selectsAllPaths(LandRecord record) {
    Set<RepositoryPath> paths = new HashSet<>(LandRequests.collectPaths(record.request()));
    if (record.request().withoutBranch() instanceof LandRequest.OfDraft land
        && request.isPartial()
        && !request.computeCommandDigest().equals(record.command())) {
      Repository repository = workspace.getRepository();
      try {
        repository
            .readChangeset(land.draft())
            .files()
            .iterateFiles(repository::readObject)
            .forEachRemaining(file -> paths.add(file.path()));
      } catch (PitonException _) {
        return true; // The land may have succeeded, so only its repetition can give a result.
      }
    }
    return paths.stream().allMatch(PathSelection.of(request.paths())::contains);
  }

  /** Before release 0.3.0, only a command's message was recorded. */
  private boolean isRerunOf(@Nullable String command) {
    if (!Objects.requireNonNullElse(request.message(), "").equals(command)) {
      return request.computeCommandDigest().equals(command);
    }
    workspace.checkPathsExist(request.paths(), workspace.getStatusOf(request.paths()).scan());
    return true;
  }

  /**
   * Drops the record of another command, unless its outcome is unknown. Returns null if it was
   * rejected.
   */
  private @Nullable LandResult settleEarlierLand(
      LandRecord pending, Consumer<LandResult.Landed> reporter) {
    LandOutcome outcome;
    try {
      outcome = recorded.sendRecord(pending, true);
    } catch (PitonException _) {
      return null;
    }
    if (outcome.result() instanceof LandResult.Landed landed) {
      reporter.accept(landed);
      recorded.dropIfComplete();
      if (outcome.warning() != null) {
        throw new WorkspaceException(
            "an earlier attempt landed as " + landed.changeset() + ", but " + outcome.warning());
      }
    }
    return outcome.result();
  }

  /** A restore may have removed the changeset from main, while a cache still holds it. */
  private LandResult confirmLanded(Base base) {
    ChangesetId changeset = base.changeset();
    Long sequence = base.sequence();
    Repository repository = workspace.getRepository();
    try {
      if (sequence == null
          ? BranchLink.isAncestor(
              changeset, base.getTip().resolveId(repository), repository::readChangeset)
          : sequence <= repository.readMain().sequence()
              && repository.resolveSequence(sequence).equals(changeset)) {
        return new LandResult.Landed(
            changeset, requireNonNullElse(sequence, LandResult.Landed.ON_BRANCH), true);
      }
    } catch (PitonException e) {
      return new LandResult.Unknown(String.valueOf(e.getMessage()));
    }
    throw new WorkspaceException(
        "changeset "
            + changeset
            + " is no longer on "
            + base.describeBranch()
            + ", as after a restore; its files are only in this workspace");
  }

  private LandOutcome landRequest() {
    String message = Objects.requireNonNullElse(request.message(), "");
    WorkspaceStatus status = workspace.getStatusOf(request.paths());
    Base base = workspace.getState().base();
    if (!status.scan().changes().isEmpty()) {
      if (key != null && base.isDraft()) {
        return commitAndLandOnce(status, key, message);
      }
      boolean repeatsCommand =
          key == null
              && request
                  .computeCommandDigest()
                  .equals(workspace.getState().operation().findLandedCommand());
      LandOutcome outcome =
          sendNew(
              base.isDraft()
                  ? createStackRequest(Drafts.commitStatus(workspace, status, request))
                  : new LandRequest.OfChange(
                      UUID.randomUUID().toString(),
                      ChangeBuilder.buildChange(workspace, status, request)),
              message);
      return repeatsCommand && outcome.result() instanceof LandResult.Landed
          ? addRepetitionWarning(outcome, base.changeset())
          : outcome;
    }
    if (base.isDraft()
        && (!request.isPartial()
            || request.isResolved()
            || hasMessage(base.changeset(), message))) {
      if (request.isPartial()) {
        workspace.checkPathsExist(
            Drafts.listAbsentPaths(workspace, request, base.changeset()), status.scan());
      }
      checkRequireUnchanged(base.changeset());
      return sendNew(createStackRequest(base.changeset()), message);
    }
    if (key == null
        && !base.isDraft()
        && isRerunOf(workspace.getState().operation().findLandedCommand())) {
      return new LandOutcome(confirmLanded(base), null);
    }
    ContentReview.checkNoMasks(workspace, status, request);
    workspace.checkPathsExist(request.paths(), status.scan());
    throw new WorkspaceException(request.describeScope() + " has no changes to land");
  }

  /** The key also names the draft, or each further run would leave an open one for a queue. */
  private LandOutcome commitAndLandOnce(WorkspaceStatus status, String landKey, String message) {
    Caller caller =
        KeyedDrafts.addKey(
            request.caller(), "land:" + workspace.getState().base().changeset(), landKey);
    ChangesetId draft;
    try {
      draft = Drafts.commitStatus(workspace, status, request.withCaller(caller));
    } catch (KeyedDrafts.KeyTakenException _) {
      Repository repository = workspace.getRepository();
      draft = Objects.requireNonNull(KeyedDrafts.findDraft(repository, caller));
      LandResult result =
          repository.land(
              request.caller(),
              LandRequests.replaceKey(createStackRequest(draft), landKey).withBranch(findBranch()));
      if (result instanceof LandResult.Landed landed) {
        KeyedDrafts.tryMoveToResult(workspace, landed.changeset());
      }
      return new LandOutcome(
          result,
          "another run with this key committed draft=%s; any other local changes need another key"
              .formatted(draft));
    }
    return sendNew(createStackRequest(draft), message);
  }

  /** A run that was killed after its output leaves the same state as one that exited. */
  private static LandOutcome addRepetitionWarning(LandOutcome outcome, ChangesetId earlier) {
    String notice =
        "an earlier run with these arguments landed as "
            + earlier
            + ", and this run landed the edits made since";
    return new LandOutcome(
        outcome.result(), outcome.warning() == null ? notice : outcome.warning() + "; " + notice);
  }

  /**
   * Returns whether {@code draft} has {@code message}. If it does, an earlier run of this command
   * committed its paths and did not land them.
   */
  private boolean hasMessage(ChangesetId draft, String message) {
    Repository repository = workspace.getRepository();
    return Blobs.readMessage(repository, repository.readChangeset(draft).description().message())
        .equals(message);
  }

  /** A draft is immutable, so it cannot take further paths at land time. */
  private void checkRequireUnchanged(ChangesetId draft) {
    if (request.requireUnchanged().isEmpty()) {
      return;
    }
    Repository repository = workspace.getRepository();
    List<RepositoryPath> recordedPaths =
        Text.parsePaths(
            Blobs.readText(
                repository, repository.readChangeset(draft).description().requireUnchanged()));
    if (!recordedPaths.containsAll(request.requireUnchanged())) {
      throw new WorkspaceException(
          "draft "
              + draft
              + " was committed without these --require-unchanged paths; pass them to piton commit");
    }
  }

  private LandOutcome sendNew(LandRequest landRequest, String message) {
    LandRecord record =
        new LandRecord(
            LandRequests.replaceKey(LandRequests.selectBranch(landRequest, findBranch()), key),
            message,
            request.computeCommandDigest(),
            request.computeClaimsDigest());
    // The landed paths stay unresolved until they have landed; the other selected ones are
    // unchanged.
    PathSelection selection = PathSelection.of(request.paths());
    Set<RepositoryPath> landedPaths = LandRequests.collectPaths(landRequest);
    workspace.writeState(
        workspace
            .getState()
            .withPendingLand(record)
            .withoutUnresolvedPaths(
                path -> selection.contains(path) && !landedPaths.contains(path)));
    return recorded.sendRecord(record, false);
  }
}
