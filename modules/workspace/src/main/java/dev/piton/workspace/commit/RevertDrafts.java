package dev.piton.workspace.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.api.StoredDraftKeys;
import dev.piton.api.Tip;
import dev.piton.api.query.ConflictException;
import dev.piton.api.query.Queries;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Digest;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.query.merge.DraftRewriter;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.update.UpdateResult;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
  private final Queries queries;
  private final Caller caller;
  private final ChangesetId reverted;
  private final @Nullable String author;
  private final PendingRevert pending;
  private boolean hasDraft;

  /**
   * @param author null for the token's subject
   * @param recordDirectory where a run that fails leaves its {@link PendingRevert}
   */
  public RevertDrafts(
      Repository repository,
      Queries queries,
      Caller caller,
      ChangesetId reverted,
      @Nullable String author,
      @Nullable Path recordDirectory) {
    this.repository = repository;
    this.queries = queries;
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

  /** Returns a revert that can land on main's tip. An earlier one is rebased only if it cannot. */
  public ChangesetId revertOnMain() {
    Tip tip = repository.readMain();
    ChangesetId draft = findOrCreateDraft(getMainKey(), tip.changeset());
    return hasTouchedFiles(draft, tip) ? rebaseDraft(draft, tip.changeset()) : draft;
  }

  /** Moves {@code workspace} to a revert onto its draft, or else onto main's tip. */
  public UpdateResult moveToRevert(Workspace workspace, boolean keepsConflicts) {
    workspace.checkNoPendingLand();
    workspace.checkNoPendingRebase();
    Base base = workspace.getState().base();
    ChangesetId onto = base.isDraft() ? base.changeset() : repository.readMain().changeset();
    String key = base.isDraft() ? DRAFT_KEY : getMainKey();
    Rebases rebases = new Rebases(workspace, queries, caller);
    if (!keepsConflicts) {
      return rebases.moveToNewDraft(
          new DraftRewriter(repository).previewRevert(caller, reverted, onto),
          () -> rebaseDraft(findOrCreateDraft(key, onto), onto));
    }
    ChangesetId draft;
    try {
      draft = rebaseDraft(findOrCreateDraft(key, onto), onto);
    } catch (ConflictException _) {
      // A revert onto the changeset itself cannot conflict, and its rebase takes resolutions.
      return rebases.rebaseDraft(findOrCreateDraft(key, reverted), new Revision.Id(onto), true);
    }
    return rebases.moveToListedDraft(draft, true);
  }

  /** Follows the delivery of the result. The next run is then a new request. */
  public void confirmResult() {
    pending.deleteRecord();
  }

  private String getMainKey() {
    return StoredDraftKeys.BASE_INDEPENDENT_PREFIX + DRAFT_KEY + reverted;
  }

  /** Skips the keys of the changes that were closed before the command's first run. */
  private ChangesetId findOrCreateDraft(String key, ChangesetId onto) {
    Caller keyed = caller.withDraftKey(key);
    while (true) {
      pending.recordStart();
      ChangesetId draft;
      boolean isAbandoned = false;
      try {
        draft = queries.revertChangeset(keyed, reverted, new Revision.Id(onto), author);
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
      ChangesetId openDraft =
          isAbandoned
              ? null
              : repository.getDrafts().readStatuses(List.of(draft)).getFirst().openDraft();
      if (openDraft != null) {
        // A rebase onto another draft would land that draft too.
        return hasParent(draft, onto) || readParent(openDraft).isDraft() ? draft : openDraft;
      }
      if (pending.hasEventSinceStart(draft)) {
        if (!isAbandoned && hasParent(draft, onto)) {
          return draft; // A queue may land it at once.
        }
        pending.deleteRecord();
        throw new WorkspaceException(
            "draft=%s of an earlier attempt of this revert %s, so no draft was created; to propose the revert again, repeat the command"
                .formatted(draft, isAbandoned ? "was abandoned" : "is no longer open"));
      }
      keyed = keyed.deriveDraftKey(draft);
    }
  }

  private ChangesetId rebaseDraft(ChangesetId draft, ChangesetId onto) {
    return hasParent(draft, onto)
        ? draft
        : queries.rebaseDraft(caller, draft, new Revision.Id(onto));
  }

  private boolean hasParent(ChangesetId draft, ChangesetId parent) {
    return parent.equals(repository.readChangeset(draft).parent());
  }

  private Changeset readParent(ChangesetId draft) {
    return repository.readChangeset(requireNonNull(repository.readChangeset(draft).parent()));
  }

  private boolean hasTouchedFiles(ChangesetId draft, Tip tip) {
    Long baseSequence = readParent(draft).sequence();
    if (baseSequence == null || baseSequence >= tip.sequence()) {
      return baseSequence == null;
    }
    List<RepositoryPath> paths = new ArrayList<>();
    repository
        .readChangeset(draft)
        .files()
        .iterateFiles(repository::readObject)
        .forEachRemaining(file -> paths.add(file.path()));
    return paths.stream()
        .gather(Gatherers.windowFixed(HISTORY_BATCH_SIZE))
        .anyMatch(batch ->
            !repository
                .readHistory(new HistoryQuery(batch, baseSequence, tip.sequence(), false, 1))
                .isEmpty());
  }
}
