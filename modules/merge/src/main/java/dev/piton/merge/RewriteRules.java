package dev.piton.merge;

import dev.piton.api.ChangeRecord;
import dev.piton.api.DraftState;
import dev.piton.api.Lineage;
import dev.piton.api.RefName;
import dev.piton.api.Repository;
import dev.piton.api.query.AuthorRights;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides what one rebase may do to the changes of its stack. It may continue the latest version of
 * a change, or correct a resolution. Only an explicit request restores anything else.
 *
 * @param onto the revision that the request names
 * @param branch the target of the result; null for main
 */
record RewriteRules(
    LandedDrafts drafts,
    Ancestry onto,
    @Nullable String branch,
    String subject,
    AuthorRights rights) {
  /** Returns whether the caller has an author's rights in a change of {@code proposer}. */
  boolean isAuthor(String proposer) {
    return rights != AuthorRights.NONE && subject.equals(proposer);
  }

  boolean mayRestore(ChangeRecord record) {
    return rights == AuthorRights.RESTORE && isAuthor(record.proposer());
  }

  /**
   * Returns why {@code draft} must not be merged again, or null.
   *
   * @param isReviewed whether the caller has resolved conflicts, or is about to
   */
  @Nullable PitonException findReplacement(
      ChangeRecord record, ChangesetId draft, boolean isTop, boolean isReviewed) {
    ChangesetId latest = record.getLatest().draft();
    if (undoesMove(record, draft)) {
      return new PitonException(
          ErrorCode.CONFLICT,
          "%sdraft=%s was moved to %s as draft=%s; piton cherry-pick copies it, and subject=%s can move it again with as_author=true or piton rebase --as-author"
              .formatted(
                  isTop ? "" : "the lower ",
                  draft,
                  RefName.describeTarget(findBranch(latest)),
                  latest,
                  PitonException.quoteValue(record.proposer())));
    }
    if (drafts.hasSameEdits(draft, latest)
        || (isTop && mayRestore(record))
        || (isReviewed && isCorrection(record, draft))) {
      return null;
    }
    return new PitonException(
        ErrorCode.CONFLICT,
        "%sdraft=%s was superseded by draft=%s, which has other content; %s"
            .formatted(
                isTop ? "" : "the lower ",
                draft,
                latest,
                isTop
                    ? "rebase that draft instead"
                    : "rebase that draft first, and this stack onto the result"));
  }

  /** Returns whether the change already has the target of the result. */
  boolean hasTarget(ChangeRecord record) {
    return Objects.equals(branch, findBranch(record.getLatest().draft()));
  }

  /** Once the moved draft has landed, its author's rebase of an earlier one displaces nothing. */
  private boolean undoesMove(ChangeRecord record, ChangesetId draft) {
    ChangeRecord.Member latest = record.getLatest();
    return !hasTarget(record)
        && !Objects.equals(findBranch(draft), findBranch(latest.draft()))
        && !mayRestore(record)
        && !(latest.state() == DraftState.LANDED && isAuthor(record.proposer()));
  }

  private @Nullable String findBranch(ChangesetId draft) {
    return onto.repository().readChangeset(draft).findBranch();
  }

  /**
   * Returns whether the latest version resolved that of {@code draft} onto the same revision. The
   * conflicts are then the same, and no other edit is lost.
   */
  private boolean isCorrection(ChangeRecord record, ChangesetId draft) {
    ChangesetId latest = record.members().get(record.getLatest().version()).draft();
    Changeset resolution = onto.repository().readChangeset(latest);
    ChangesetId predecessor = Lineage.findPredecessor(resolution, Lineage.Kind.RESOLUTION);
    if (predecessor == null
        || !drafts.hasSameEdits(draft, predecessor)
        || !(isAuthor(record.proposer())
            || (rights != AuthorRights.NONE
                && subject.equals(resolution.description().subject())))) {
      return false;
    }
    Ancestry earlier = Ancestry.readAncestry(onto.repository(), latest);
    return earlier.getLandedTop().id().equals(onto.getLandedTop().id())
        && earlier.findCommonPosition(onto) == onto.getTop().position();
  }

  /**
   * Returns why the change of {@code draft} must not get another draft, or null. The abandon of
   * another subject's rebase leaves its source valid, but only for a rebase that names it.
   */
  @Nullable PitonException findClosure(ChangeRecord record, ChangesetId draft, boolean isTop) {
    boolean isClosed =
        record.isDiscarded()
            || (!isTop && record.members().getLast().state() == DraftState.ABANDONED);
    if (!isClosed || (isTop && mayRestore(record))) {
      return null;
    }
    return new PitonException(
        ErrorCode.CONFLICT,
        isTop
            ? "draft=%s is closed, because it was dropped or withdrawn; only subject=%s can apply it again, with as_author=true or piton rebase --as-author"
                .formatted(draft, PitonException.quoteValue(record.proposer()))
            : "the lower draft=%s is closed, because it was dropped or its rebase was abandoned; to keep it, rebase it first; to omit it, first rebase onto the changeset at which it was dropped"
                .formatted(draft));
  }

  /** Returns the lineage of the draft that replaces {@code draft}. */
  Lineage createLineage(ChangeRecord record, ChangesetId draft, boolean isResolved) {
    Repository repository = onto.repository();
    ChangesetId latest = record.getLatest().draft();
    if (isResolved) {
      return Lineage.ofRewrite(repository, Lineage.Kind.RESOLUTION, draft);
    }
    if (record.getMember(draft).version() == record.getLatest().version()) {
      return Lineage.ofRewrite(repository, Lineage.Kind.REBASE, draft);
    }
    // Versions only grow, so a draft that restores older edits starts a new one.
    return drafts.hasSameEdits(draft, latest)
        ? Lineage.ofRewrite(repository, Lineage.Kind.REBASE, latest)
        : Lineage.ofRewrite(
            repository,
            mayRestore(record) ? Lineage.Kind.AMENDMENT : Lineage.Kind.RESOLUTION,
            draft);
  }
}
