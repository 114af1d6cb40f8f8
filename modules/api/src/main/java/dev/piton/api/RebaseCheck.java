package dev.piton.api;

import dev.piton.model.ChangesetId;
import java.util.List;

/** The leader's check of a sender's claim that a draft is a plain rebase of another. */
@FunctionalInterface
public interface RebaseCheck {
  /** For a store without merge code, which then takes no rebase for a plain one. */
  RebaseCheck NONE = (_, _, _, _) -> false;

  /**
   * Returns whether {@code change} has the edits of {@code predecessor} and no others, and lacks
   * only those that its landed base already has.
   *
   * @param omittedDrafts drafts below {@code predecessor} that are neither below {@code change} nor
   *     landed; the landed base must have their edits too
   */
  boolean hasSameEdits(
      Repository repository,
      ChangesetId predecessor,
      Change change,
      List<ChangesetId> omittedDrafts);
}
