package dev.piton.workspace.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.KeyLookups;
import dev.piton.api.Lineage;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.StoredDraftKeys;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.PitonException;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.update.UpdateRequest;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes a command with an idempotency key list one draft, on any machine and with any files. */
public final class KeyedDrafts {
  /** Ends a run that finds the draft of another run with its key. */
  public static final class KeyTakenException extends RuntimeException {
    private static final long serialVersionUID = 1;

    KeyTakenException() {
      super("the idempotency key has a draft");
    }
  }

  private KeyedDrafts() {}

  /** A key belongs to one {@code command}, such as "commit", and to the caller's subject. */
  public static Caller addKey(Caller caller, String command, String key) {
    return caller.withDraftKey(
        StoredDraftKeys.EXACT_PREFIX + Digest.compute((command + ":" + key).getBytes(UTF_8)));
  }

  static boolean hasKey(Caller caller) {
    return caller.draftKey() != null && caller.draftKey().startsWith(StoredDraftKeys.EXACT_PREFIX);
  }

  /** Returns the draft of the caller's key, in whatever state, or null. */
  public static @Nullable ChangesetId findDraft(Repository repository, Caller caller) {
    return KeyLookups.FIND_DRAFT
        .call(repository, caller, requireNonNull(caller.draftKey()))
        .orElse(null);
  }

  /** Returns the result of {@code creator}, unless a concurrent run has taken the key. */
  static ChangesetId createDraft(Supplier<ChangesetId> creator, Predicate<ChangesetId> isOwnDraft) {
    ChangesetId draft;
    try {
      draft = creator.get();
    } catch (PitonException e) {
      throw StoredDraftKeys.findAbandonedDraft(e) == null ? e : new KeyTakenException();
    }
    if (!isOwnDraft.test(draft)) {
      throw new KeyTakenException();
    }
    return draft;
  }

  /**
   * Moves {@code workspace} to {@code result}, the open draft or the land of an earlier run, as
   * that run would have. Leaves it if that would go back, drop a draft or change its branch, or if
   * an edit conflicts.
   */
  public static void tryMoveToResult(Workspace workspace, ChangesetId result) {
    Base base = workspace.getState().base();
    Repository repository = workspace.getRepository();
    Changeset changeset = repository.readChangeset(result);
    ChangesetId parent = requireNonNull(changeset.parent());

    boolean followsBase =
        parent.equals(base.changeset())
            || base.changeset().equals(Lineage.findPredecessor(changeset, Lineage.Kind.AMENDMENT))
            || (base.isDraft()
                ? result.equals(EarlierLands.findLanding(repository, base.changeset()))
                : !repository.readChangeset(parent).isDraft()
                    && repository.readChangeset(parent).getPosition()
                        > (base.sequence() != null
                            ? base.sequence()
                            : repository.readChangeset(base.changeset()).getPosition()));
    if (followsBase
        && Objects.equals(base.branch(), changeset.findBranch())
        && workspace.getState().pendingLand() == null
        && workspace.findPendingRebase() == null) {
      try {
        workspace.update(UpdateRequest.of(new Revision.Id(result), false));
      } catch (PitonException | SystemCallException | WorkspaceException _) {
        // The result stands, and the caller reports that the workspace has another base.
        workspace.reloadState();
      }
    }
  }
}
