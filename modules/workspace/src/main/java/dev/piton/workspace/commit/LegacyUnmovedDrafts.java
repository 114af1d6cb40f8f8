package dev.piton.workspace.commit;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Change;
import dev.piton.api.DraftEntry;
import dev.piton.api.DraftQuery;
import dev.piton.api.DraftService;
import dev.piton.api.DraftState;
import dev.piton.api.DraftStatus;
import dev.piton.api.FileEdit;
import dev.piton.api.Repository;
import dev.piton.api.StoredDraftKeys;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.workspace.Workspace;
import dev.piton.workspace.state.PendingOperation.UnmovedDraft;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts the commits that release 0.4.0 made on an {@link UnmovedLand}. They share one change,
 * and the workspace has only their keys, under the landed changeset's id.
 */
final class LegacyUnmovedDrafts {
  private LegacyUnmovedDrafts() {}

  /**
   * Records the last such draft as the workspace's {@link UnmovedDraft}, unless it was abandoned.
   */
  static void adoptDraft(Workspace workspace, CommitRequest request, ChangesetId landed) {
    List<String> keys = workspace.listCommitKeys(landed.toString());
    if (keys.isEmpty() || workspace.getState().operation().findDraft() != null) {
      return;
    }
    Repository repository = workspace.getRepository();
    for (String key : keys.reversed()) {
      ChangesetId draft = findLastDraft(repository, request, landed, key);
      if (draft != null) {
        UnmovedDraft adopted =
            new UnmovedDraft(
                draft,
                readEdits(repository, repository.readChangeset(draft)).stream()
                    .map(FileEdit::path)
                    .toList());
        workspace.writeState(workspace.getState().withPhase(adopted));
        workspace.deleteCommitAttempts(landed.toString());
        return;
      }
    }
  }

  /** Staging any valid change returns the draft that has {@code key}. */
  private static @Nullable ChangesetId findLastDraft(
      Repository repository, CommitRequest request, ChangesetId landed, String key) {
    DraftService drafts = repository.getDrafts();
    Changeset changeset = repository.readChangeset(landed);
    ChangesetId first;
    try {
      first =
          drafts.stageDraft(
              request.caller().withDraftKey(StoredDraftKeys.BASE_INDEPENDENT_PREFIX + key),
              Change.of(
                  requireNonNull(changeset.parent()),
                  request.author(),
                  "Lookup of a key",
                  readEdits(repository, changeset)));
    } catch (PitonException e) {
      if (e.getCode().isTransient()) {
        throw e;
      }
      return null; // The draft was abandoned, or the token is another subject's.
    }
    List<DraftStatus> statuses = drafts.readStatuses(List.of(first));
    if (statuses.isEmpty()) {
      return null;
    }
    return Stream.of(DraftState.OPEN, DraftState.LANDED, DraftState.SUPERSEDED)
        .map(state ->
            new DraftQuery(
                state,
                null,
                statuses.getFirst().change(),
                List.of(),
                DraftQuery.DEFAULT_LIMIT,
                null))
        .flatMap(query -> drafts.listDrafts(query).drafts().stream())
        .filter(entry -> entry.parent().equals(landed))
        .max(Comparator.comparing(DraftEntry::time))
        .map(DraftEntry::changeset)
        .orElse(first);
  }

  private static List<FileEdit> readEdits(Repository repository, Changeset changeset) {
    List<FileEdit> edits = new ArrayList<>();
    changeset
        .files()
        .iterateFiles(repository::readObject)
        .forEachRemaining(file -> edits.add(FileEdit.of(file.path(), file.value(), null)));
    return edits;
  }
}
