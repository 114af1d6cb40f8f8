package dev.piton.workspace.commit;

import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Change;
import dev.piton.api.DraftStatus;
import dev.piton.api.LandRequest;
import dev.piton.api.LandResult;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.merge.LandedHistory;
import dev.piton.model.BranchLink;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.query.read.DraftStack;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds a land whose key cannot be repeated, because it belongs to another subject. */
public final class EarlierLands {
  private EarlierLands() {}

  /** Returns the changeset as which {@code request} has landed, as a replay, or null. */
  public static LandResult.@Nullable Landed findLand(Repository repository, LandRequest request) {
    try {
      return switch (request.withoutBranch()) {
        case LandRequest.OfDraft land -> findDraft(repository, land.draft(), request.findBranch());
        case LandRequest.OfChange land ->
            findChange(repository, land.change(), request.findBranch());
        case LandRequest.OfImport _, LandRequest.OnBranch _ -> null;
      };
    } catch (PitonException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return null; // A restore has lost its base.
    }
  }

  /**
   * Returns the changeset as which {@code draft} or a later draft of its change landed on the
   * target of {@code draft}, or null.
   */
  public static @Nullable ChangesetId findLanding(Repository repository, ChangesetId draft) {
    // This also throws for a draft that a restore has lost.
    Changeset changeset = repository.readChangeset(draft);
    for (DraftStatus status : repository.getDrafts().readStatuses(List.of(draft))) {
      ChangesetId open = status.openDraft();
      if (open != null
          && Objects.equals(repository.readChangeset(open).findBranch(), changeset.findBranch())) {
        return null;
      }
      DraftStatus.Landing landing = findLastLanding(repository, status, changeset.findBranch());
      return landing != null
              && !repository
                  .readChangeset(landing.draft())
                  .description()
                  .time()
                  .isBefore(changeset.description().time())
          ? landing.changeset()
          : hasUnnamedBranch(repository, draft) ? status.findLandedAs() : null;
    }
    return null;
  }

  /**
   * Such a draft builds on an imported changeset off main, and so is for whichever branch has that.
   */
  private static boolean hasUnnamedBranch(Repository repository, ChangesetId draft) {
    DraftStack stack = DraftStack.readStack(repository, draft);
    return stack.getTop().findBranch() == null && !stack.base().changeset().isOnMain();
  }

  /** Returns the change's last land in the history of {@code branch}, or of main for null. */
  static DraftStatus.@Nullable Landing findLastLanding(
      Repository repository, DraftStatus status, @Nullable String branch) {
    if (status.landings().isEmpty()) {
      return null;
    }
    ChangesetId tip = branch == null ? null : Revision.ofTip(branch).resolveId(repository);
    return status.landings().reversed().stream()
        .filter(landing ->
            tip == null
                ? repository.readChangeset(landing.changeset()).isOnMain()
                : BranchLink.isAncestor(landing.changeset(), tip, repository::readChangeset))
        .findFirst()
        .orElse(null);
  }

  private static LandResult.@Nullable Landed findDraft(
      Repository repository, ChangesetId draft, @Nullable String branch) {
    return repository.getDrafts().readStatuses(List.of(draft)).stream()
        .flatMap(status -> status.landings().stream())
        .filter(landing -> landing.draft().equals(draft))
        .filter(landing ->
            Objects.equals(branch, repository.readChangeset(landing.changeset()).findBranch()))
        .map(landing -> readReplay(repository, landing.changeset()))
        .findFirst()
        .orElse(null);
  }

  private static LandResult.@Nullable Landed findChange(
      Repository repository, Change change, @Nullable String branch) {
    ChangesetId id =
        LandedHistory.findLand(repository, change, Revision.ofTip(branch).resolveId(repository));
    return id == null ? null : readReplay(repository, id);
  }

  private static LandResult.Landed readReplay(Repository repository, ChangesetId id) {
    Long sequence = repository.readChangeset(id).sequence();
    return new LandResult.Landed(
        id, requireNonNullElse(sequence, LandResult.Landed.ON_BRANCH), true);
  }
}
