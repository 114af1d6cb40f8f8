package dev.piton.store.land;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.DraftState;
import dev.piton.api.DraftUpdate;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.store.replication.LogClient;
import dev.piton.store.replication.StoreCommand;
import dev.piton.store.storage.DraftIndex;
import dev.piton.store.storage.ObjectTable;
import dev.piton.store.storage.Storage;
import java.util.HashSet;
import java.util.Set;

/**
 * Abandons and publishes drafts. The state machine settles a race with a land or another update, so
 * the outcome is read back after the entry. Leader only. Thread-safe.
 */
public final class DraftUpdater {
  private final ObjectTable objects;
  private final DraftIndex index;
  private final LogClient logClient;
  private final Admission admission;

  public DraftUpdater(Storage storage, LogClient logClient, Admission admission) {
    this.objects = storage.getObjects();
    this.index = storage.getDrafts();
    this.logClient = logClient;
    this.admission = admission;
  }

  public void updateDrafts(Caller caller, DraftUpdate update) {
    Runnable release = admission.admitWrite(1);
    try {
      logClient.readConfirmingAbsence(() -> {
        switch (update) {
          case DraftUpdate.Abandon abandon -> abandonDraft(caller, abandon);
          case DraftUpdate.Publish publish -> publishDrafts(caller, publish);
        }
        return update;
      });
    } finally {
      release.run();
    }
  }

  private void abandonDraft(Caller caller, DraftUpdate.Abandon update) {
    caller.checkCanActFor(readDraft(update.draft()).description().subject());
    if (checkAbandonment(update.draft())) {
      commitUpdate(update);
      checkAbandonment(update.draft());
    }
  }

  /**
   * Returns false if {@code draft} is abandoned already. Throws INVALID_REQUEST if a draft that its
   * abandonment would withdraw has landed.
   */
  private boolean checkAbandonment(ChangesetId draft) {
    if (index.isAbandoned(draft)) {
      return false;
    }
    for (DraftIndex.Row row : index.listWithdrawnRows(draft, objects)) {
      if (row.state() == DraftState.LANDED) {
        throw PitonException.invalidRequest(
            "draft=" + draft + " has landed as changeset=" + row.landedAs());
      }
    }
    return true;
  }

  private void publishDrafts(Caller caller, DraftUpdate.Publish update) {
    Set<ChangesetId> published = new HashSet<>();
    long fileCount = 0;
    for (DraftUpdate.Replacement replacement : update.replacements()) {
      Changeset source = readDraft(replacement.source());
      fileCount += source.files().getFileCount();
      Limits.checkLimit("stack files count", fileCount, Limits.MAX_CHANGE_FILE_COUNT);
      source
          .files()
          .iterateFiles(objects::readObject)
          .forEachRemaining(file -> caller.checkCanDraft(file.path()));
      index.checkNotAbandoned(replacement.source());
      Changeset draft = readDraft(replacement.draft());
      caller.checkCanActFor(draft.description().subject());
      ChangesetId parent = requireNonNull(draft.parent());
      if (!published.contains(parent) && objects.readChangeset(parent).isDraft()) {
        index.readRow(parent);
      }
      published.add(replacement.draft());
    }
    commitUpdate(update);
    if (published.stream().anyMatch(draft -> index.findRow(draft) == null)) {
      update.replacements().forEach(replacement -> index.checkNotAbandoned(replacement.source()));
    }
  }

  private Changeset readDraft(ChangesetId id) {
    Changeset changeset = objects.readChangeset(id);
    if (!changeset.isDraft()) {
      throw PitonException.invalidRequest("draft=" + id + " is not a draft: it is on main");
    }
    return changeset;
  }

  private void commitUpdate(DraftUpdate update) {
    logClient.checkVotersUpgraded();
    LogClient.awaitApplied(
        logClient.proposeEntry(new StoreCommand.UpdateDrafts(update), null),
        LogClient.COMMIT_TIMEOUT);
  }
}
