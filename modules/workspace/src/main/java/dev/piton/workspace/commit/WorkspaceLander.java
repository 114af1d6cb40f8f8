package dev.piton.workspace.commit;

import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Blobs;
import dev.piton.api.Caller;
import dev.piton.api.Change;
import dev.piton.api.FileEdit;
import dev.piton.api.LandRejections;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.merge.DraftRewriter;
import dev.piton.model.BranchLink;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.Encoder;
import dev.piton.model.ErrorCode;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.Text;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.scan.WorkspaceStatus;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.LandRecord;
import dev.piton.workspace.state.UnmovedDraft;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.state.WorkspaceState;
import dev.piton.workspace.update.UpdateRequest;
import dev.piton.workspace.update.UpdateResult;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lands a workspace's drafts and local changes exactly once.
 *
 * <p>The whole request is durable in the state before it is sent, and stays there until its result
 * has been reported. Any command that finds it there sends it again, whatever has happened to the
 * files since.
 */
public final class WorkspaceLander {
  /** Marks the last command if it has landed, but the workspace could not move to its changeset. */
  private static final String UNMOVED_PREFIX = "unmoved:";

  private final Workspace workspace;
  private final CommitRequest request;

  /** Whether the recorded land has succeeded, and another run could do no more for it. */
  private boolean isComplete;

  /** The recorded land, if it has succeeded and a local error kept the workspace at its base. */
  private @Nullable LandRecord unmovedRecord;

  /** The user's idempotency key, which alone identifies a rerun. */
  private @Nullable String key;

  private WorkspaceLander(Workspace workspace, CommitRequest request) {
    this.workspace = workspace;
    this.request = request;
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
    try {
      if (lander.isComplete) {
        lander.dropRecord();
      } else if (lander.unmovedRecord != null) {
        lander.markUnmoved(lander.unmovedRecord);
      }
    } catch (SystemCallException | WorkspaceException _) {
      // The land stands. The next command names the record, and a land drops it.
    }
    return outcome;
  }

  /**
   * Precedes a commit, and throws if a land is pending and has not been reported. Returns a
   * reported one to which the workspace still cannot move, or null.
   */
  static @Nullable UnmovedLand finishReportedLand(Workspace workspace, CommitRequest request) {
    LandRecord record = workspace.getState().pendingLand();
    LandResult.Landed landed =
        record != null && isUnmoved(workspace.getState(), record)
            ? EarlierLands.findLand(workspace.getRepository(), record.request())
            : null;
    if (record != null && landed != null) {
      WorkspaceLander lander = new WorkspaceLander(workspace, request);
      String warning = lander.moveToLanded(record, landed);
      workspace.reloadState();
      if (lander.isComplete || lander.isAtChangeset(landed)) {
        lander.dropRecord();
        if (warning != null) {
          // The request's --resolved cannot cover a conflict that this move has created.
          throw new WorkspaceException(
              "nothing was committed, because the update to the earlier land "
                  + landed.changeset()
                  + " needs review: "
                  + warning);
        }
      } else if (lander.unmovedRecord != null) {
        return UnmovedLand.readLand(workspace, landed, collectPaths(record.request()));
      }
    }
    workspace.checkNoPendingLand();
    return null;
  }

  /**
   * Returns the request for {@code draft}. Its key makes any repetition by one subject harmless.
   */
  public static LandRequest createDraftRequest(ChangesetId draft) {
    return createDraftRequest(draft, List.of(), List.of(), null);
  }

  /** A key names one request, so it covers every other argument. */
  public static LandRequest createDraftRequest(
      ChangesetId draft,
      List<RepositoryPath> requireUnchanged,
      List<ChangesetId> requireOpen,
      @Nullable String squashMessage) {
    Encoder conditions =
        new Encoder()
            .writeList(
                requireUnchanged.stream().sorted().distinct().toList(),
                (path, output) -> output.writePath(path));
    requireOpen.stream()
        .map(ChangesetId::toString)
        .sorted()
        .distinct()
        .forEach(conditions::writeString);
    if (squashMessage != null) {
      conditions.writeByte(0).writeString(squashMessage);
    }
    boolean hasConditions =
        !requireUnchanged.isEmpty() || !requireOpen.isEmpty() || squashMessage != null;
    return new LandRequest.OfDraft(
        "draft-" + draft + (hasConditions ? "-" + Digest.compute(conditions.toByteArray()) : ""),
        draft,
        requireUnchanged,
        requireOpen,
        squashMessage);
  }

  private LandRequest createStackRequest(ChangesetId draft) {
    return createDraftRequest(
        draft, List.of(), List.of(), request.isSquash() ? request.message() : null);
  }

  private @Nullable String findBranch() {
    return request.branch() != null ? request.branch() : workspace.getState().base().branch();
  }

  /**
   * Returns {@code request} for {@code branch}. Its key then differs from that of a land on main.
   */
  public static LandRequest selectBranch(LandRequest request, @Nullable String branch) {
    return branch == null
        ? request
        : replaceKey(request, request.idempotencyKey() + " " + branch).withBranch(branch);
  }

  /** Returns {@code request} with the user's {@code key}, if there is one. */
  public static LandRequest replaceKey(LandRequest request, @Nullable String key) {
    return switch (request) {
      case LandRequest.OfChange land when key != null ->
          new LandRequest.OfChange(key, land.change());
      case LandRequest.OfDraft land when key != null ->
          new LandRequest.OfDraft(
              key, land.draft(), land.requireUnchanged(), land.requireOpen(), land.squashMessage());
      case LandRequest.OnBranch land -> replaceKey(land.request(), key).withBranch(land.branch());
      default -> request;
    };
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
      LandOutcome outcome = sendRecord(pending, true);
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
    if (UnmovedDraft.findDraft(workspace.getState()) != null) {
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
    Set<RepositoryPath> paths = new HashSet<>(collectPaths(record.request()));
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
      outcome = sendRecord(pending, true);
    } catch (PitonException _) {
      return null;
    }
    if (outcome.result() instanceof LandResult.Landed landed) {
      reporter.accept(landed);
      if (isComplete) {
        dropRecord();
      }
      if (outcome.warning() != null) {
        throw new WorkspaceException(
            "an earlier attempt landed as " + landed.changeset() + ", but " + outcome.warning());
      }
    }
    return outcome.result();
  }

  private void dropRecord() {
    WorkspaceState state = workspace.getState().withPendingLand(null);
    workspace.writeState(
        UnmovedDraft.findDraft(state) == null ? state : state.withLandedMessage(null));
    isComplete = false;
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
              && request.computeCommandDigest().equals(workspace.getState().landedMessage());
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
    if (key == null && !base.isDraft() && isRerunOf(workspace.getState().landedMessage())) {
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
              replaceKey(createStackRequest(draft), landKey).withBranch(findBranch()));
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
    LandRecord record =
        new LandRecord(
            replaceKey(selectBranch(landRequest, findBranch()), key),
            message,
            request.computeCommandDigest(),
            request.computeClaimsDigest());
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

  /** Throws only a rejection that settles the land. */
  private LandOutcome sendRecord(LandRecord record, boolean isRetry) {
    boolean hasSameClaims = record.claims().equals(request.computeClaimsDigest());
    if (!hasSameClaims && !record.claims().isEmpty()) {
      workspace.writeState(workspace.getState().withPendingLand(record.withoutClaims()));
    }
    LandResult result;
    try {
      result = workspace.getRepository().land(request.caller(), record.request());
      if (result instanceof LandResult.Conflict
          && (!hasSameClaims || isUnmoved(workspace.getState(), record))) {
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

  private static Set<RepositoryPath> collectPaths(LandRequest landRequest) {
    return landRequest.withoutBranch() instanceof LandRequest.OfChange(String _, Change change)
        ? change.files().stream().map(FileEdit::path).collect(Collectors.toSet())
        : Set.of();
  }

  /** Returns a warning, or null. The land stands whatever happens here. */
  private @Nullable String moveToLanded(LandRecord record, LandResult.Landed landed) {
    isComplete = true;
    if (isAtChangeset(landed)) {
      return null;
    }
    try {
      LegacyUnmovedDrafts.adoptDraft(workspace, request, landed.changeset());
      UnmovedLand land = UnmovedLand.readLand(workspace, landed, collectPaths(record.request()));
      if (landed.isReplayed()
          && land.draft() == null
          && record.request().withoutBranch() instanceof LandRequest.OfDraft ofDraft
          && new DraftRewriter(workspace.getRepository())
              .isReverted(ofDraft.draft(), record.request().findBranch())) {
        return "main has reverted the draft, so the workspace stays at it; piton rebase applies it again";
      }
      workspace.resolveLandedPaths();
      LandRecord pending = workspace.getState().pendingLand();
      String landedMessage = land.draft() == null ? record.command() : land.draft().encode();
      UpdateResult update =
          workspace.moveBase(
              new UpdateRequest(
                  Revision.ofTip(record.request().findBranch()).pinTo(land.getTarget()),
                  List.of(),
                  true,
                  land.collectCommittedPaths()::contains),
              state -> state.withPendingLand(pending).withLandedMessage(landedMessage));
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
    if (workspace.getState().base().equals(base) && !isUnmoved(workspace.getState(), record)) {
      workspace.writeState(
          workspace.getState().withLandedMessage(UNMOVED_PREFIX + record.command()));
    }
  }

  private static boolean isUnmoved(WorkspaceState state, LandRecord record) {
    return (UNMOVED_PREFIX + record.command()).equals(state.landedMessage())
        || UnmovedDraft.findDraft(state) != null;
  }

  /** A stack that was committed on the land counts as its changeset. */
  private boolean isAtChangeset(LandResult.Landed landed) {
    ChangesetId base = workspace.getState().base().changeset();
    UnmovedDraft draft = UnmovedDraft.findDraft(workspace.getState());
    return base.equals(landed.changeset()) || (draft != null && base.equals(draft.id()));
  }
}
