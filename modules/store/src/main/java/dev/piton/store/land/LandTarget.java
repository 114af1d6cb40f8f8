package dev.piton.store.land;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Ref;
import dev.piton.api.RefName;
import dev.piton.api.RefService;
import dev.piton.api.Tip;
import dev.piton.model.BranchLink;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeId;
import dev.piton.query.read.DraftStack;
import dev.piton.query.read.LogEntries.Header;
import dev.piton.store.storage.ObjectTable;
import dev.piton.store.storage.Storage;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One state of main or of a release branch, against which a land is checked.
 *
 * @param main main's tip in that state
 * @param branch null for a land on main
 */
record LandTarget(Storage storage, Tip main, @Nullable Ref branch) {
  /** Returns whether the landed {@code id} is in this history. */
  boolean contains(ChangesetId id) {
    ObjectTable objects = storage.getObjects();
    return branch == null
        ? objects.readChangeset(id).isOnMain()
        : BranchLink.isAncestor(id, branch.changeset(), objects::readChangeset);
  }

  /** Throws INVALID_REQUEST unless the landed {@code base} is in this history. */
  void checkBase(ChangesetId id, Changeset base) {
    if (branch != null) {
      RefService.checkOnBranch(id, branch, storage.getObjects()::readChangeset);
    } else if (!base.isOnMain()) {
      throw createBranchError("base=" + id + " is on ", base.findBranch());
    }
  }

  /**
   * Throws INVALID_REQUEST for a draft of another branch. One that only inherited the branch of its
   * base also fits a branch that was created from that.
   */
  void checkStack(DraftStack stack) {
    for (Header draft : stack.drafts()) {
      String name = draft.changeset().findBranch();
      if (name != null
          && (branch == null
              || !(name.equals(branch.name().name())
                  || (BranchLink.isInherited(draft.changeset())
                      && name.equals(stack.base().changeset().findBranch()))))) {
        throw createBranchError("draft=" + draft.id() + " is for ", name);
      }
    }
    checkBase(stack.base().id(), stack.base().changeset());
  }

  private static PitonException createBranchError(String subject, @Nullable String name) {
    return PitonException.invalidRequest(
        subject
            + (name == null ? "a branch" : RefName.ofBranch(name).describe())
            + "; land it with that branch, or copy it with piton cherry-pick");
  }

  /** Returns a root that agrees with {@code base} at the paths that have no conflict. */
  TreeId selectRoot(Changeset base) {
    // The trees of main's tip are in memory.
    return branch == null && base.getLandedSequence() <= main.sequence()
        ? main.root()
        : base.root();
  }

  /** Implements the conflict rule for the sorted {@code paths} and a base in this history. */
  List<RepositoryPath> findConflicts(List<RepositoryPath> paths, long basePosition) {
    if (branch == null) {
      return storage.getHistory().findConflicts(paths, basePosition, main);
    }
    ObjectTable objects = storage.getObjects();
    BitSet isConflict = new BitSet();
    ChangesetId id = branch.changeset();
    Changeset changeset = objects.readChangeset(id);
    while (changeset.isOnBranch() && changeset.getPosition() > basePosition) {
      changeset
          .files()
          .iterateFiles(objects::readObject)
          .forEachRemaining(file -> SortedPaths.markOverlaps(paths, file.path(), isConflict));
      id = requireNonNull(changeset.parent());
      changeset = objects.readChangeset(id);
    }
    List<RepositoryPath> conflicts = isConflict.stream().mapToObj(paths::get).toList();
    return changeset.isOnMain()
        ? SortedPaths.mergePaths(
            conflicts,
            storage.getHistory().findConflicts(paths, basePosition, Tip.of(id, changeset)))
        : conflicts;
  }
}
