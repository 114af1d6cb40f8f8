package dev.piton.remote.push;

import dev.piton.api.Caller;
import dev.piton.api.DraftState;
import dev.piton.api.DraftStatus;
import dev.piton.api.KeyLookups;
import dev.piton.api.LandReplays;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.RefName;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.model.BranchLink;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.query.read.DraftStack;
import dev.piton.remote.pack.GitObjects;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The effect of pushing one commit. Each method returns the lines that Git prints, or throws a
 * refusal. Not thread-safe.
 */
public final class Push {
  private static final int MAX_LISTED_PATH_COUNT = 10;

  private final GitObjects objects;
  private final Repository repository;
  private final Caller caller;
  private final ReceivedPack pack;
  private final PushedStack stack;
  private final ReplayedSnapshots snapshots;
  private final @Nullable String branch;

  /** {@code branch} is null for main. */
  public Push(
      GitObjects objects,
      Caller caller,
      ReceivedPack pack,
      PushedStack stack,
      ReplayedSnapshots snapshots,
      @Nullable String branch) {
    this.snapshots = snapshots;
    this.branch = branch;
    this.objects = objects;
    this.repository = objects.getRepository();
    this.caller = caller;
    this.pack = pack;
    this.stack = stack;
  }

  /** Lists one draft for each commit, unless an earlier push has. */
  public List<String> createDrafts() {
    ChangesetId base = stack.base().changeset();
    if (stack.commits().isEmpty()) {
      Changeset changeset = repository.readChangeset(base);
      if (!changeset.isDraft()) {
        throw PitonException.invalidRequest(
            "commit "
                + stack.tip()
                + " is already on "
                + (changeset.isOnMain() ? "main" : "a branch"));
      }
      checkBaseDraft(base);
      return List.of("Draft " + base);
    }
    checkRelated();
    checkNotAbandoned(base);
    StackConverter converter = new StackConverter(objects, pack, stack, snapshots);
    List<ConvertedCommit> commits = converter.convertCommits(caller::checkCanDraft);
    converter.uploadBlobs(caller);
    List<ChangesetId> drafts =
        new PushedDrafts(repository, caller, base, commits, branch).listDrafts();
    List<DraftStatus> statuses = repository.getDrafts().readStatuses(drafts);
    List<String> lines = new ArrayList<>();
    for (int index = 0; index < drafts.size(); index++) {
      DraftState state = statuses.get(index).state();
      lines.add(
          "Draft %s%s %s"
              .formatted(
                  drafts.get(index),
                  state == DraftState.OPEN ? "" : " (" + state.getWireName() + ")",
                  commits.get(index).getTitle()));
    }
    return lines;
  }

  /** Lands the commits, and the drafts below them, whole or not at all. */
  public List<String> landCommits() {
    caller.checkCanLand();
    LandResult.Landed landed = findEarlierLand();
    if (landed == null) {
      Changeset base = repository.readChangeset(stack.base().changeset());
      if (stack.commits().isEmpty() && !base.isDraft()) {
        ChangesetId baseId = stack.base().changeset();
        ChangesetId tip = Revision.ofTip(branch).resolveId(repository);
        if (!tip.equals(baseId)) {
          throw PitonException.invalidRequest(
              (BranchLink.isAncestor(baseId, tip, repository::readChangeset)
                      ? "commit %s is already on %s, which never moves back"
                      : "commit %s is not on %s, which moves only by lands; cherry-pick onto it")
                  .formatted(stack.tip(), describeTarget()));
        }
        return List.of("Nothing to land");
      }
      landed = landStack(base);
    }
    return List.of(
        "%s %s %s. Its commit has a new id, so run git pull --rebase"
            .formatted(
                landed.isReplayed() ? "Already landed" : "Landed",
                landed.changeset(),
                branch == null ? "at sequence " + landed.sequence() : "on " + describeTarget()));
  }

  private LandResult.Landed landStack(Changeset base) {
    ChangesetId baseId = stack.base().changeset();
    if (stack.commits().isEmpty()) {
      return land(new LandRequest.OfDraft(getLandKey(), baseId));
    }
    checkRelated();
    StackConverter converter = new StackConverter(objects, pack, stack, snapshots);
    List<ConvertedCommit> commits = converter.convertCommits(caller::checkCanLand);
    converter.uploadBlobs(caller);
    PushedDrafts drafts = new PushedDrafts(repository, caller, baseId, commits, branch);
    if (commits.size() == 1 && !base.isDraft() && !drafts.hasEarlierDraft()) {
      return land(new LandRequest.OfChange(getLandKey(), commits.getFirst().toChange(baseId)));
    }
    ChangesetId top = drafts.stageLand();
    try {
      return land(new LandRequest.OfDraft(getLandKey(), top));
    } catch (PitonException e) {
      // An attempt that was still on its way has taken the key, with drafts of its own.
      LandResult.Landed earlier =
          e.getCode() == ErrorCode.INVALID_REQUEST ? findEarlierLand() : null;
      if (earlier == null) {
        throw e;
      }
      return earlier;
    }
  }

  private LandResult.Landed land(LandRequest request) {
    // findEarlierLand has found the key unused.
    return switch (LandReplays.sendLand(repository, caller, request.withBranch(branch), true)) {
      case LandResult.Landed landed -> landed;
      case LandResult.Conflict conflict -> throw createConflictError(conflict);
      case LandResult.Unknown unknown ->
          throw PitonException.unavailable(
              "the outcome of the land is unknown (%s); push the same commit again to settle it"
                  .formatted(unknown.reason()));
    };
  }

  /** A push of a draft's own commit proposes nothing, so that draft must be the proposal. */
  private void checkBaseDraft(ChangesetId draft) {
    String draftBranch = repository.readChangeset(draft).findBranch();
    if (!Objects.equals(branch, draftBranch)) {
      throw PitonException.invalidRequest(
          "commit %s is draft=%s, which is for %s; cherry-pick it onto %s"
              .formatted(
                  stack.tip(), draft, RefName.describeTarget(draftBranch), describeTarget()));
    }
    checkNotAbandoned(draft);
    PushedDrafts.checkCurrent(repository, draft);
  }

  /** Nothing above an abandoned draft can land. */
  private void checkNotAbandoned(ChangesetId base) {
    List<ChangesetId> drafts =
        DraftStack.readStack(repository, base).drafts().stream().map(each -> each.id()).toList();
    for (DraftStatus status :
        drafts.isEmpty() ? List.<DraftStatus>of() : repository.getDrafts().readStatuses(drafts)) {
      if (status.state() == DraftState.ABANDONED) {
        throw PitonException.invalidRequest(
            "the push builds on draft=%s, which was abandoned; to propose it again, change its commit's message"
                .formatted(status.draft()));
      }
    }
  }

  /** A commit without a parent can only begin main, and one for main cannot build on a branch. */
  private void checkRelated() {
    Changeset base = repository.readChangeset(stack.base().changeset());
    if (branch == null && (base.isOnBranch() || base.findBranch() != null)) {
      throw PitonException.invalidRequest(
          "the push builds on commit %s of a release branch; push to that branch, or cherry-pick onto main"
              .formatted(stack.base().commit()));
    }
    if (stack.base().changeset().equals(Changeset.GENESIS_ID)
        && repository.readMain().sequence() > 0) {
      throw PushedStack.createUnknownBaseError(stack.commits().getFirst().id());
    }
  }

  private LandResult.@Nullable Landed findEarlierLand() {
    return KeyLookups.FIND_LAND.call(repository, caller, getLandKey()).orElse(null);
  }

  private String getLandKey() {
    return "git-push:" + stack.tip() + (branch == null ? "" : " " + branch);
  }

  private String describeTarget() {
    return RefName.describeTarget(branch);
  }

  private PitonException createConflictError(LandResult.Conflict conflict) {
    int omittedCount = conflict.paths().size() - MAX_LISTED_PATH_COUNT;
    return new PitonException(
        ErrorCode.CONFLICT,
        "conflict; run git pull --rebase. Since the base, "
            + describeTarget()
            + " has changed "
            + conflict.paths().stream()
                .limit(MAX_LISTED_PATH_COUNT)
                .map(path -> PitonException.quoteValue(path.toString()))
                .collect(Collectors.joining(", "))
            + (omittedCount > 0 ? " and " + omittedCount + " more paths" : ""));
  }
}
