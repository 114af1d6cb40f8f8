package dev.piton.workspace.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.ChangeRecord;
import dev.piton.api.DraftStatus;
import dev.piton.api.DraftUpdate;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.StoredDraftKeys;
import dev.piton.api.query.ConflictException;
import dev.piton.api.query.Rewrites;
import dev.piton.merge.DraftRewriter;
import dev.piton.merge.LandedHistory;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.FileChange;
import dev.piton.model.PitonException;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.update.UpdateResult;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Creates the draft of one revert command. A subject and author have one open revert of a changeset
 * on main, and no retry replaces one that was withdrawn. Not thread-safe.
 */
public final class RevertDrafts {
  private static final String DRAFT_KEY = "revert";
  private static final int HISTORY_BATCH_SIZE = 1000;

  private final Repository repository;
  private final Rewrites rewrites;
  private final Caller caller;
  private final ChangesetId reverted;
  private final @Nullable String author;
  private final PendingRevert pending;

  /** The change of the command's result or refusal. */
  private @Nullable ChangesetId change;

  private boolean hasDraft;

  /** The release branch that the revert is for; null for main. */
  private @Nullable String branch;

  /**
   * @param author null for the token's subject
   * @param recordDirectory where a run that fails leaves its {@link PendingRevert}
   */
  public RevertDrafts(
      Repository repository,
      Rewrites rewrites,
      Caller caller,
      ChangesetId reverted,
      @Nullable String author,
      @Nullable Path recordDirectory) {
    this.repository = repository;
    this.rewrites = rewrites;
    this.caller = caller;
    this.reverted = reverted;
    this.author = author;
    String fileName =
        "revert-" + Digest.compute((reverted + Objects.toString(author, "")).getBytes(UTF_8));
    pending =
        new PendingRevert(
            repository.getDrafts(),
            recordDirectory == null ? null : recordDirectory.resolve(fileName));
  }

  /**
   * Returns a revert that can land on the tip of main, or of the changeset's branch. That is an
   * earlier one if possible.
   */
  public ChangesetId revertOnMain() {
    branch = repository.readChangeset(reverted).findBranch();
    return ensureOpenDraft(getMainKey(), Revision.ofTip(branch).resolveId(repository), true);
  }

  /** Moves {@code workspace} to a revert onto its draft, or else onto the tip that it follows. */
  public UpdateResult moveToRevert(Workspace workspace, boolean keepsConflicts) {
    workspace.checkNoPendingLand();
    workspace.checkNoPendingRebase();
    Base base = workspace.getState().base();
    branch = base.branch();
    ChangesetId onto = base.isDraft() ? base.changeset() : base.getTip().resolveId(repository);
    String key = base.isDraft() ? DRAFT_KEY : getMainKey();
    // The key names the revert, and neither its preview nor its rebase.
    Caller unkeyed = new Caller(caller.subject(), caller.scope(), caller.token());
    Rebases rebases = new Rebases(workspace, rewrites, unkeyed);
    if (!keepsConflicts) {
      return rebases.moveToNewDraft(
          new DraftRewriter(repository).previewRevert(unkeyed, reverted, pinTip(onto)),
          () -> ensureOpenDraft(key, onto, false));
    }
    ChangesetId draft;
    try {
      draft = ensureOpenDraft(key, onto, false);
    } catch (ConflictException _) {
      // A revert onto the changeset itself cannot conflict, and its rebase takes resolutions.
      return rebases.rebaseDraft(ensureOpenDraft(key, reverted, false), pinTip(onto), true);
    }
    return rebases.moveToListedDraft(draft, true);
  }

  /**
   * Follows the delivery of the result or of a {@link ClosedRevertException}. The next run is then
   * a new request.
   */
  public void confirmResult() {
    if (change != null) {
      RevertReceipts.uploadReceipt(repository, caller, change);
    }
    pending.deleteRecord();
  }

  private Revision pinTip(ChangesetId onto) {
    return Revision.ofTip(branch).pinTo(onto);
  }

  private String getMainKey() {
    return StoredDraftKeys.BASE_INDEPENDENT_PREFIX + DRAFT_KEY + reverted;
  }

  /**
   * Skips the keys of the changes that were reported, and closed before the command's first run.
   */
  private ChangesetId findOrCreateDraft(String key, ChangesetId onto) {
    Caller keyed = caller.withDraftKey(key);
    while (true) {
      pending.recordStart();
      ChangesetId draft;
      boolean isAbandoned = false;
      try {
        draft = rewrites.revertChangeset(keyed, reverted, pinTip(onto), author);
        hasDraft = true;
      } catch (PitonException e) {
        draft = StoredDraftKeys.findAbandonedDraft(e);
        if (draft == null) {
          if (!e.getCode().isTransient() && !hasDraft && !pending.isRerun()) {
            pending.deleteRecord();
          }
          throw e;
        }
        isAbandoned = true;
      }
      change = draft;
      ChangesetId open = isAbandoned ? null : readStatus(draft).openDraft();
      if (open != null) {
        if (hasSameBranch(open, draft)) {
          return draft;
        }
        // The earlier revert was moved to another target, which says nothing about this one.
        keyed = keyed.deriveDraftKey(draft);
        continue;
      }
      boolean hasEvent = pending.hasEventSinceStart(draft);
      if (hasEvent && !isAbandoned && hasParent(draft, onto)) {
        return draft; // A queue may land it at once.
      }
      keyed = keyed.deriveDraftKey(draft);
      if (hasEvent
          || !(RevertReceipts.hasReceipt(repository, draft) || isKeyTaken(keyed, onto, draft))) {
        throw new ClosedRevertException(draft, isAbandoned);
      }
    }
  }

  /** A change with a successor needs no receipt, so lost ones cause one refusal in all. */
  private boolean isKeyTaken(Caller keyed, ChangesetId onto, ChangesetId previous) {
    try {
      return !repository
          .getDrafts()
          .readStatuses(List.of(stageRevert(keyed, onto, previous)))
          .isEmpty();
    } catch (PitonException e) {
      if (StoredDraftKeys.findAbandonedDraft(e) == null) {
        throw e;
      }
      return true;
    }
  }

  /** Takes the author of {@code earlier}, since a client does not know its subject. */
  private ChangesetId stageRevert(Caller keyed, ChangesetId onto, ChangesetId earlier) {
    return new DraftRewriter(repository)
        .stageRevert(
            keyed,
            reverted,
            pinTip(onto),
            repository.readChangeset(earlier).description().author());
  }

  /**
   * An earlier draft lacks each file that main had restored at its base, and so would its rebase.
   * It is therefore compared with a new revert, and replaced by that.
   */
  private ChangesetId ensureOpenDraft(String key, ChangesetId onto, boolean acceptsOlderBase) {
    if (KeyedDrafts.hasKey(caller)) {
      return KeyedDrafts.createDraft(
          () -> rewrites.revertChangeset(caller, reverted, pinTip(onto), author),
          draft -> hasParent(draft, onto));
    }
    ChangesetId first = findOrCreateDraft(key, onto);
    if (hasParent(first, onto)) {
      checkNotAmended(readRecord(first), first);
      return first;
    }
    while (true) {
      ChangesetId staged = stageRevert(caller.ensureDraftKey(), onto, first);
      List<FileChange> files = readFiles(staged);
      ChangeRecord record = readRecord(first);
      checkNotAmended(record, first);
      DraftStatus status = record.getStatus(first);
      ChangesetId open = status.openDraft();
      if (open != null
          && readFiles(open).equals(files)
          && (hasParent(open, onto) || (acceptsOlderBase && canLandOn(open, files, onto)))) {
        return open;
      }
      if (repository
          .getDrafts()
          .tryPublishDrafts(caller, DraftUpdate.Publish.ofReplacement(status, staged))) {
        return staged;
      }
    }
  }

  /** A plain revert would undo the amendment. */
  private void checkNotAmended(ChangeRecord record, ChangesetId first) {
    ChangesetId open = record.findOpenDraft();
    if (open != null && record.isAmendedSince(first, repository::readChangeset)) {
      pending.deleteRecord();
      throw new WorkspaceException(
          "the revert of changeset=%s is open as draft=%s, which was amended; land or rebase that, or abandon it and repeat the command"
              .formatted(reverted, open));
    }
  }

  private boolean hasSameBranch(ChangesetId draft, ChangesetId other) {
    return Objects.equals(
        repository.readChangeset(draft).findBranch(), repository.readChangeset(other).findBranch());
  }

  private ChangeRecord readRecord(ChangesetId draft) {
    return requireNonNull(ChangeRecord.readRecords(repository, List.of(draft)).get(draft));
  }

  private DraftStatus readStatus(ChangesetId draft) {
    return repository.getDrafts().readStatuses(List.of(draft)).getFirst();
  }

  private boolean hasParent(ChangesetId draft, ChangesetId parent) {
    return parent.equals(repository.readChangeset(draft).parent());
  }

  private List<FileChange> readFiles(ChangesetId draft) {
    List<FileChange> files = new ArrayList<>();
    repository
        .readChangeset(draft)
        .files()
        .iterateFiles(repository::readObject)
        .forEachRemaining(files::add);
    return files;
  }

  /** False for a draft on another draft, which would land with it. */
  private boolean canLandOn(ChangesetId draft, List<FileChange> files, ChangesetId tip) {
    Changeset base =
        repository.readChangeset(requireNonNull(repository.readChangeset(draft).parent()));
    return !base.isDraft()
        && files.stream()
            .map(FileChange::path)
            .gather(Gatherers.windowFixed(HISTORY_BATCH_SIZE))
            .allMatch(batch ->
                LandedHistory.findFirstTouch(repository, Set.copyOf(batch), base.getPosition(), tip)
                    == null);
  }
}
