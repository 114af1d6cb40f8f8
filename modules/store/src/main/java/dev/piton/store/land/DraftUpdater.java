package dev.piton.store.land;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Caller;
import dev.piton.api.Deadline;
import dev.piton.api.DraftUpdate;
import dev.piton.api.StoredDraftKeys;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.store.entry.Outcome;
import dev.piton.store.entry.UpdateDraftsCommand;
import dev.piton.store.replication.LogClient;
import dev.piton.store.storage.ChangeRules;
import dev.piton.store.storage.DraftIndex;
import dev.piton.store.storage.ObjectTable;
import dev.piton.store.storage.Storage;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Abandons and publishes drafts. The state machine settles a race with a land or another update, so
 * the outcome is read back after the entry. Leader only. Thread-safe.
 */
public final class DraftUpdater {
  private final ObjectTable objects;
  private final DraftIndex index;
  private final ChangeRules rules;
  private final LogClient logClient;
  private final Admission admission;
  private final ChangeLocks locks = new ChangeLocks();

  /** Orders every update with the lands that require a draft to be open. */
  private final ChangeLocks landLocks;

  private final BiConsumer<Caller, DraftUpdate.Publish> publicationCheck;

  /**
   * @param publicationCheck runs on current state, while no other publication of the same changes
   *     can be proposed
   */
  public DraftUpdater(
      Storage storage,
      LogClient logClient,
      Admission admission,
      ChangeLocks landLocks,
      BiConsumer<Caller, DraftUpdate.Publish> publicationCheck) {
    this.landLocks = landLocks;
    this.publicationCheck = publicationCheck;
    this.objects = storage.getObjects();
    this.index = storage.getDrafts();
    this.rules = new ChangeRules(storage);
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
    if (!index.isAbandoned(update.draft())) {
      commitUpdate(caller, update);
      checkUpdate(update);
    }
  }

  private void checkUpdate(DraftUpdate update) {
    PitonException rejection = rules.findRejection(update);
    if (rejection != null) {
      throw rejection;
    }
  }

  private void publishDrafts(Caller caller, DraftUpdate.Publish update) {
    Set<ChangesetId> published = new HashSet<>();
    long fileCount = 0;
    for (ChangesetId id : update.listSources()) {
      Changeset source = readDraft(id);
      fileCount += source.files().getFileCount();
      Limits.checkLimit("stack files count", fileCount, Limits.MAX_CHANGE_FILE_COUNT);
      source
          .files()
          .iterateFiles(objects::readObject)
          .forEachRemaining(file -> caller.checkCanDraft(file.path()));
      index.checkNotAbandoned(id);
    }
    Set<String> keys = new HashSet<>();
    for (DraftUpdate.Replacement replacement : update.replacements()) {
      Changeset draft = readDraft(replacement.draft());
      caller.checkCanActFor(draft.description().subject());
      ChangesetId parent = requireNonNull(draft.parent());
      if (!published.contains(parent) && objects.readChangeset(parent).isDraft()) {
        index.readRow(parent);
      }
      String key = StoredDraftKeys.findKey(draft);
      if (!published.add(replacement.draft()) || (key != null && !keys.add(key))) {
        throw PitonException.invalidRequest(
            "replacements has draft=" + replacement.draft() + " or its key twice");
      }
    }
    commitUpdate(caller, update);
    if (published.isEmpty() || published.stream().anyMatch(draft -> index.findRow(draft) == null)) {
      checkUpdate(update);
    }
  }

  private Changeset readDraft(ChangesetId id) {
    Changeset changeset = objects.readChangeset(id);
    if (!changeset.isDraft()) {
      throw PitonException.invalidRequest("draft=" + id + " is not a draft: it is on main");
    }
    return changeset;
  }

  private void commitUpdate(Caller caller, DraftUpdate update) {
    checkUpdate(update);
    List<ChangesetId> drafts =
        switch (update) {
          case DraftUpdate.Abandon(ChangesetId draft) -> List.of(draft);
          case DraftUpdate.Publish publish -> publish.listSources();
        };
    Runnable release =
        landLocks.acquireLock(
            Set.of(), index.readChanges(drafts), Deadline.after(LogClient.LEADER_TIMEOUT));
    CompletableFuture<Outcome> outcome;
    try {
      outcome =
          update instanceof DraftUpdate.Publish publish
              ? proposePublish(caller, publish)
              : logClient.proposeEntry(new UpdateDraftsCommand(update, true), null);
    } catch (RuntimeException e) {
      release.run();
      throw e;
    }
    LogClient.awaitApplied(outcome.whenComplete((_, _) -> release.run()), LogClient.COMMIT_TIMEOUT);
  }

  /** The lock lasts as long as the proposal, which can outlast its request. */
  private CompletableFuture<Outcome> proposePublish(Caller caller, DraftUpdate.Publish publish) {
    Set<ChangesetId> updatedChanges = index.readChanges(publish.listSources());
    Runnable release =
        locks.acquireLock(
            index.readChanges(
                Stream.concat(
                        publish.listSources().stream(),
                        publish.expectations().stream().map(DraftUpdate.Expectation::source))
                    .toList()),
            updatedChanges,
            Deadline.after(LogClient.LEADER_TIMEOUT));
    try {
      OptionalLong term = logClient.getLeaderTerm();
      checkPublication(caller, publish);
      return logClient
          .proposeEntry(term, new UpdateDraftsCommand(publish.withoutExpectations(), true), null)
          .whenComplete((_, _) -> release.run());
    } catch (RuntimeException e) {
      release.run();
      throw e;
    }
  }

  private void checkPublication(Caller caller, DraftUpdate.Publish publish) {
    logClient.awaitReadIndex();
    if (!publish.replacements().isEmpty()
        && publish.replacements().stream().allMatch(each -> index.findRow(each.draft()) != null)) {
      return; // An earlier attempt has succeeded.
    }
    for (DraftUpdate.Expectation expected : publish.expectations()) {
      ChangesetId open =
          index.readStatuses(List.of(expected.source()), objects).getFirst().openDraft();
      if (!Objects.equals(open, expected.openDraft())) {
        throw new PitonException(
            ErrorCode.CONFLICT,
            "the change of draft=" + expected.source() + " has another open draft");
      }
    }
    publicationCheck.accept(caller, publish);
  }
}
