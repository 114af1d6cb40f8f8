package dev.piton.store.land;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Caller;
import dev.piton.api.ChangeRecord;
import dev.piton.api.ClusterVersion;
import dev.piton.api.Deadline;
import dev.piton.api.DraftUpdate;
import dev.piton.api.Lineage;
import dev.piton.api.StoredDraftKeys;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.Limits;
import dev.piton.model.PitonException;
import dev.piton.store.entry.Outcome;
import dev.piton.store.entry.PublishDraftsCommand;
import dev.piton.store.entry.StoreCommand;
import dev.piton.store.entry.UpdateDraftsCommand;
import dev.piton.store.replication.LogClient;
import dev.piton.store.storage.ChangeRules;
import dev.piton.store.storage.ChangeTable;
import dev.piton.store.storage.DraftIndex;
import dev.piton.store.storage.ObjectTable;
import dev.piton.store.storage.Storage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Abandons and publishes drafts. The state machine settles a race with a land or another update, so
 * the outcome is read back after the entry. Leader only. Thread-safe.
 */
public final class DraftUpdater {
  private final ObjectTable objects;
  private final DraftIndex index;
  private final Storage storage;
  private final LogClient logClient;
  private final Admission admission;
  private final ChangeTable changes;

  /** Orders every update with the lands that require a draft to be open. */
  private final ChangeLocks locks;

  public DraftUpdater(
      Storage storage, LogClient logClient, Admission admission, ChangeLocks locks) {
    this.locks = locks;
    this.changes = new ChangeTable(storage);
    this.objects = storage.getObjects();
    this.index = storage.getDrafts();
    this.storage = storage;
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
      checkUpdate(update);
      Set<ChangesetId> change = index.readChanges(List.of(update.draft()));
      LogClient.awaitApplied(
          proposeUnderLock(
              Set.of(), change, () -> new UpdateDraftsCommand(update, true, separatesTargets())),
          LogClient.COMMIT_TIMEOUT);
      checkUpdate(update);
    }
  }

  private boolean separatesTargets() {
    return logClient.getClusterVersion() >= ClusterVersion.V8;
  }

  private void checkUpdate(DraftUpdate update) {
    PitonException rejection = new ChangeRules(storage, separatesTargets()).findRejection(update);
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
      if (StoredDraftKeys.isLandOnly(draft)) {
        throw PitonException.invalidRequest(
            "draft=" + replacement.draft() + " was staged only for a land");
      }
      ChangesetId parent = requireNonNull(draft.parent());
      if (!published.contains(parent) && objects.readChangeset(parent).isDraft()) {
        index.readRow(parent);
      }
      if (replacement.startsChange()) {
        fileCount += draft.files().getFileCount();
        Limits.checkLimit("stack files count", fileCount, 2L * Limits.MAX_CHANGE_FILE_COUNT);
        draft
            .files()
            .iterateFiles(objects::readObject)
            .forEachRemaining(file -> caller.checkCanDraft(file.path()));
      }
      ChangesetId predecessor = Lineage.findPredecessor(draft);
      if (predecessor != null
          && index.readChanges(List.of(predecessor, replacement.source())).size() > 1) {
        throw PitonException.invalidRequest(
            "draft="
                + replacement.draft()
                + " has predecessor="
                + predecessor
                + " of another change");
      }
      String key = StoredDraftKeys.findKey(draft);
      if (!published.add(replacement.draft()) || (key != null && !keys.add(key))) {
        throw PitonException.invalidRequest(
            "replacements has draft=" + replacement.draft() + " or its key twice");
      }
    }
    checkUpdate(update);
    try {
      commitPublication(caller, update);
    } catch (PitonException e) {
      // An earlier attempt that has succeeded fails the expectations of this one.
      if (e.getCode() != ErrorCode.CONFLICT || !isListed(update)) {
        throw e;
      }
    }
  }

  private Changeset readDraft(ChangesetId id) {
    Changeset changeset = objects.readChangeset(id);
    if (!changeset.isDraft()) {
      throw PitonException.invalidRequest("draft=" + id + " is not a draft: it has landed");
    }
    return changeset;
  }

  /**
   * Below cluster version 7 the entry has no expectations, so the lock alone keeps them true until
   * it is applied.
   */
  private void commitPublication(Caller caller, DraftUpdate.Publish publish) {
    boolean isCompareAndSwap = logClient.getClusterVersion() >= ClusterVersion.V7;
    Set<ChangesetId> updated =
        index.readChanges(
            Stream.concat(
                    publish.listSources().stream(),
                    publish.expectations().stream().map(DraftUpdate.Expectation::source))
                .toList());
    // A land of an amended or moved draft must fail, so the two exclude each other.
    TargetRules targets = new TargetRules(storage);
    boolean invalidates =
        targets.changesTarget(publish)
            || publish.replacements().stream()
                .map(replacement -> readDraft(replacement.draft()))
                .anyMatch(draft -> Lineage.findPredecessor(draft, Lineage.Kind.AMENDMENT) != null);
    CompletableFuture<Outcome> outcome =
        proposeUnderLock(
            isCompareAndSwap && !invalidates ? Set.of() : updated,
            updated,
            () -> {
              logClient.awaitReadIndex();
              List<DraftUpdate.Expectation> expectations = checkPublication(caller, publish);
              targets.checkPublication(caller, publish);
              return isCompareAndSwap
                  ? new PublishDraftsCommand(
                      publish.withExpectations(expectations), separatesTargets())
                  : new UpdateDraftsCommand(publish.withExpectations(List.of()), true);
            });
    boolean isRejected =
        Deadline.after(LogClient.COMMIT_TIMEOUT).awaitCompletion(outcome)
            && outcome.join() == Outcome.REJECTED;
    if (!isRejected) {
      LogClient.awaitApplied(outcome, Duration.ZERO);
    }
    if (!isListed(publish)) {
      checkUpdate(publish);
    }
    if (isRejected) {
      throw new PitonException(
          ErrorCode.CONFLICT, "a change has another open draft, or was closed");
    }
  }

  /** Returns whether an attempt of {@code publish} has listed its drafts. */
  private boolean isListed(DraftUpdate.Publish publish) {
    return !publish.replacements().isEmpty()
        && publish.replacements().stream().allMatch(each -> index.findRow(each.draft()) != null);
  }

  /** Returns the expectations of {@code publish}, each with a revision. */
  private List<DraftUpdate.Expectation> checkPublication(
      Caller caller, DraftUpdate.Publish publish) {
    List<DraftUpdate.Expectation> expectations = new ArrayList<>();
    for (DraftUpdate.Expectation expected : publish.expectations()) {
      ChangeRecord record = changes.readRecord(expected.source());
      if (!Objects.equals(record.findOpenDraft(), expected.openDraft())
          || record.revision() != requireNonNullElse(expected.revision(), record.revision())) {
        throw new PitonException(
            ErrorCode.CONFLICT,
            "the change of draft=" + expected.source() + " has another open draft, or was closed");
      }
      expectations.add(record.toExpectation());
    }
    publish
        .replacements()
        .forEach(each -> DraftAttribution.checkContinuesLatest(changes, readDraft(each.draft())));
    Set<ChangesetId> dropped =
        index.readChanges(
            publish.droppedDrafts().stream().map(DraftUpdate.DroppedDraft::source).toList());
    for (ChangeRecord record : changes.readRecords(publish.listSources())) {
      // A node of release 0.6.0 does not see a recorded drop. It would repeat a CONFLICT.
      if (record.isDiscarded()
          && !dropped.contains(record.id())
          && !mayRestore(caller, record, publish)) {
        throw PitonException.invalidRequest(
            "change=%s is closed, so only subject=%s can apply it again, at the top of a stack"
                .formatted(record.id(), PitonException.quoteValue(record.proposer())));
      }
    }
    return expectations;
  }

  private boolean mayRestore(Caller caller, ChangeRecord record, DraftUpdate.Publish publish) {
    DraftIndex.Row top = index.findRow(publish.replacements().getLast().source());
    return record.proposer().equals(caller.subject())
        && top != null
        && record.id().equals(top.change());
  }

  /** The lock lasts as long as the proposal, which can outlast its request. */
  private CompletableFuture<Outcome> proposeUnderLock(
      Set<ChangesetId> checked, Set<ChangesetId> updated, Supplier<StoreCommand> entry) {
    Runnable release =
        locks.acquireLock(checked, updated, Deadline.after(LogClient.LEADER_TIMEOUT));
    try {
      OptionalLong term = logClient.getLeaderTerm();
      return logClient.proposeEntry(term, entry.get(), null).whenComplete((_, _) -> release.run());
    } catch (RuntimeException e) {
      release.run();
      throw e;
    }
  }
}
