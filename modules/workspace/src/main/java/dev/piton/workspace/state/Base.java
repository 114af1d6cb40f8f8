package dev.piton.workspace.state;

import dev.piton.api.RefName;
import dev.piton.api.Revision;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import org.jspecify.annotations.Nullable;

/**
 * The changeset whose files a workspace holds.
 *
 * @param sequence null unless it is on main
 * @param branch the release branch that the workspace follows and lands on; null for main
 */
public record Base(
    ChangesetId changeset, @Nullable Long sequence, boolean isDraft, @Nullable String branch) {
  /** A changeset of main, or without a sequence a draft for main. */
  public Base(ChangesetId changeset, @Nullable Long sequence) {
    this(changeset, sequence, sequence == null, null);
  }

  /** Returns the base of a new workspace, to which {@code revision} resolved. */
  public static Base of(ChangesetId id, Changeset changeset, Revision revision) {
    return new Base(
        id,
        changeset.sequence(),
        changeset.isDraft(),
        revision.findBranch() != null ? revision.findBranch() : changeset.findBranch());
  }

  /**
   * Returns the base after a move to {@code revision}. A landed changeset can be on several
   * branches, so only a name or a draft makes the workspace leave its own.
   */
  public Base moveTo(ChangesetId id, Changeset target, Revision revision) {
    boolean keepsBranch =
        branch != null && !target.isDraft() && !(revision instanceof Revision.Main);
    return of(id, target, keepsBranch && revision.findBranch() == null ? getTip() : revision);
  }

  /** Returns the tip of the workspace's branch, or of main. */
  public Revision getTip() {
    return Revision.ofTip(branch);
  }

  /** Returns "main", or the branch in the form for a message. */
  public String describeBranch() {
    return branch == null ? "main" : RefName.ofBranch(branch).describe();
  }
}
