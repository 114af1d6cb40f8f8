package dev.piton.store.replication;

import static java.util.Objects.requireNonNull;

import dev.piton.api.DraftState;
import dev.piton.api.DraftUpdate;
import dev.piton.api.HistoryId;
import dev.piton.api.Tip;
import dev.piton.api.visibility.PolicyRecord;
import dev.piton.consensus.CommittedEntry;
import dev.piton.consensus.LogReader;
import dev.piton.consensus.ReplicatedStateMachine;
import dev.piton.consensus.StateHistory;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ErrorCode;
import dev.piton.model.FileChange;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeId;
import dev.piton.store.storage.ChangeRules;
import dev.piton.store.storage.CheckpointFiles;
import dev.piton.store.storage.DatabaseMerge;
import dev.piton.store.storage.DerivedTrees;
import dev.piton.store.storage.ObjectExchange;
import dev.piton.store.storage.StateComparison;
import dev.piton.store.storage.Storage;
import dev.piton.store.storage.WriteBuffer;
import dev.piton.store.storage.WriteRetention;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Applies each log entry as one atomic write that includes its index. Trees and history records are
 * written before it, in parallel; a replay writes the same ones again.
 *
 * <p>The callbacks run on the log's apply thread, except {@link #saveSnapshot}. The getters are
 * thread-safe.
 */
public final class StoreStateMachine implements ReplicatedStateMachine {
  private final Storage storage;
  private final StoreCounters counters;
  private final Consumer<Throwable> fatalErrorHandler;
  private final Visibility visibility;
  private final BatchPipeline batches;
  private final StateHistory history = new StateHistory();

  /**
   * Keeps a checkpoint between two entries. History written ahead of its tip would be wrong in a
   * cluster that is restored from the checkpoint, which gives those sequences to other changesets.
   */
  private final ReentrantLock applyLock = new ReentrantLock(true);

  private volatile OptionalLong leaderTerm = OptionalLong.empty();

  /** Published only after a collection's deletions are visible. */
  private volatile long collectionCount;

  private volatile HistoryId historyId = HistoryId.NONE;
  private volatile OptionalLong restoredIndex = OptionalLong.empty();

  public StoreStateMachine(
      Storage storage, StoreCounters counters, Consumer<Throwable> fatalErrorHandler) {
    this.storage = storage;
    this.counters = counters;
    this.fatalErrorHandler = fatalErrorHandler;
    this.visibility =
        new Visibility(storage.getMain().readVisibilityPolicy(), storage.getMain().readTip());
    this.collectionCount = storage.getUploads().readCollectionCount();
    this.batches = new BatchPipeline(storage, visibility, counters);
    history.resetState(
        storage.getMain().readAppliedIndex(), formatFingerprint(storage.getMain().readTip()));
    loadHistoryId();
    storage.startIndexing();
  }

  private void loadHistoryId() {
    restoredIndex = storage.getMain().findRestoredIndex();
    historyId = storage.getMain().readHistoryId();
  }

  /** It is published before any effect of the history's first write, and never blocks. */
  public HistoryId getHistoryId() {
    return historyId;
  }

  OptionalLong getRestoredIndex() {
    return restoredIndex;
  }

  /** A changeset's id covers its ancestors. Stores of different releases compare this text. */
  private String formatFingerprint(Tip tip) {
    return tip.changeset() + "/" + collectionCount;
  }

  @Override
  public StateHistory getStateHistory() {
    return history;
  }

  @Override
  public void verifySnapshotFile(String name, Path file) throws IOException {
    CheckpointFiles.verifyFile(name, file);
  }

  @Override
  public void verifySnapshot(Path directory, long lastDataIndex) throws IOException {
    CheckpointFiles.verifyDirectory(directory, lastDataIndex);
  }

  @Override
  public boolean isCopiedByLoad(String name) {
    return !CheckpointFiles.isDataFile(name);
  }

  @Override
  public void prepareReplacement(Path directory, long lastDataIndex, LogReader log)
      throws IOException {
    // Read first, so that an entry that is applied meanwhile counts as unapplied.
    long appliedIndex = getAppliedIndex();
    if (appliedIndex < lastDataIndex) { // Otherwise the snapshot would not be loaded.
      StateComparison.compareWithSnapshot(storage, directory);
      boolean hasRetainedEntry =
          LoggedWrites.retainEntries(
              storage.getRetainedDirectory(), directory, log.streamEntriesAfter(appliedIndex));
      // Such an entry may refer to an upload of any age.
      WriteRetention.retainUploads(storage, directory, hasRetainedEntry);
    }
  }

  /** A store that needs a snapshot cannot apply the entries that a crash left only in its log. */
  @Override
  public byte[] readRecord(byte[] key, LogReader log) throws IOException {
    long appliedIndex = getAppliedIndex();
    if (ObjectExchange.isRequest(key)) {
      return ObjectExchange.handleRequest(
          key, List.of(this::readObjects, LoggedWrites.createSource(log, appliedIndex)));
    }
    if (DatabaseMerge.isRequest(key)) {
      throw new IOException("only a witness has a constant state to merge with");
    }
    ObjectId id = ObjectId.fromKey(key, 0);
    try {
      return storage.getObjects().readObject(id).encoded();
    } catch (PitonException _) {
      return LoggedWrites.readObject(id, log.streamEntriesAfter(appliedIndex));
    }
  }

  private void readObjects(Set<ObjectId> ids, Predicate<StoredObject> sink) {
    for (ObjectId id : ids) {
      try {
        if (!sink.test(storage.getObjects().readObject(id))) {
          return;
        }
      } catch (PitonException e) {
        if (e.getCode() != ErrorCode.NOT_FOUND) {
          throw e;
        }
      }
    }
  }

  public AppliedTips getTips() {
    return visibility.getAppliedTips();
  }

  Visibility getVisibility() {
    return visibility;
  }

  long getCollectionCount() {
    return collectionCount;
  }

  boolean hasDraftUpdates() {
    return storage.getMain().hasDraftUpdates() || storage.getMain().hasChangeRules();
  }

  /** Returns whether this log is known to have an entry under {@link ChangeRules}. */
  boolean hasChangeRules() {
    return isUpgradeRecordConfirmed() && storage.getMain().hasChangeRules();
  }

  @Override
  public void prepareFirstStart() throws IOException {
    storage.getUnconfirmedRules().createMarker();
  }

  @Override
  public boolean isUpgradeRecordConfirmed() {
    return !storage.getUnconfirmedRules().isMarked();
  }

  @Override
  public void confirmUpgradeRecord() {
    storage.getUnconfirmedRules().deleteMarker();
  }

  /** Returns the applied index at a moment when every record through that entry is visible. */
  public long readIndexBetweenEntries() {
    applyLock.lock();
    try {
      return getAppliedIndex();
    } finally {
      applyLock.unlock();
    }
  }

  OptionalLong getLeaderTerm() {
    return leaderTerm;
  }

  @Override
  public long getAppliedIndex() {
    return storage.getMain().readAppliedIndex();
  }

  @Override
  public void applyEntries(List<CommittedEntry> entries) {
    applyLock.lock();
    try {
      for (CommittedEntry entry : entries) {
        applyEntry(entry);
        history.recordState(entry.index(), formatFingerprint(batches.getTip()));
      }
      batches.awaitBatches();
    } finally {
      applyLock.unlock();
    }
  }

  private void applyEntry(CommittedEntry committed) {
    Proposal proposal =
        committed.attachment() instanceof Proposal own
            ? own
            : new Proposal(StoreCommand.decode(committed.data()), null);
    if (historyId.isNone() && !(proposal.getEntry() instanceof StoreCommand.BeginHistory)) {
      historyId = HistoryId.LEGACY;
    }
    if (proposal.getEntry().usesChangeRules()) {
      confirmUpgradeRecord();
    }
    boolean isRejected =
        proposal.getEntry() instanceof StoreCommand.Advance advance && landsAbandonedDraft(advance);
    if (proposal.getEntry() instanceof StoreCommand.Advance advance
        && !isRejected
        && !isInvalidated(advance)) {
      counters.compareAndSwaps.increment();
      if (advance.expectedTip().equals(batches.getTip().changeset())) {
        batches.startBatch(committed.index(), advance, proposal);
        return;
      }
    }
    batches.awaitBatches();
    WriteBuffer buffer = storage.createBuffer();
    if (isRejected || isInvalidated(proposal.getEntry())) {
      storage.getMain().setAppliedIndex(buffer, committed.index());
      buffer.writeRecords();
      proposal.getOutcome().complete(LogClient.Outcome.REJECTED);
      return;
    }
    if (proposal.getEntry().usesChangeRules()) {
      storage.getMain().recordChangeRules(buffer);
    }
    switch (proposal.getEntry()) {
      case StoreCommand.Upload upload ->
          upload
              .objects()
              .forEach(
                  object -> storage.getObjects().addUpload(buffer, object, upload.timeMillis()));
      case StoreCommand.Draft draft -> {
        addDraft(buffer, draft, proposal.getTrees());
        ChangesetId id = (ChangesetId) draft.changeset().id();
        storage.getReferences().addDraft(buffer, committed.index(), id);
        if (draft.isListed()
            && !(draft.usesChangeRules()
                && storage.getDrafts().findKeyHolder(Changeset.decode(draft.changeset()))
                    != null)) {
          storage
              .getDrafts()
              .addEntry(
                  buffer,
                  committed.index(),
                  writer ->
                      writer.addDraft(
                          id,
                          Changeset.decode(draft.changeset()),
                          id,
                          storage.getObjects().createReader(draft.objects())));
        }
      }
      case StoreCommand.SupersedeDrafts(List<ChangesetId> drafts) ->
          storage
              .getDrafts()
              .addEntry(
                  buffer,
                  committed.index(),
                  writer -> drafts.forEach(id -> writer.setState(id, DraftState.SUPERSEDED, null)));
      case StoreCommand.UpdateDrafts(DraftUpdate update, boolean usesChangeRules)
          when usesChangeRules ->
          storage
              .getDrafts()
              .addEntry(
                  buffer,
                  committed.index(),
                  writer -> new ChangeRules(storage).applyUpdate(writer, update));
      case StoreCommand.UpdateDrafts(DraftUpdate update, boolean _) -> {
        storage.getMain().recordDraftUpdate(buffer);
        storage
            .getDrafts()
            .addEntry(
                buffer,
                committed.index(),
                writer -> writer.applyUpdate(update, storage.getObjects()));
      }
      case StoreCommand.Collect collect -> {
        collect.uploads().forEach(id -> storage.getUploads().deleteUpload(buffer, id));
        storage.getUploads().setCollectionCount(buffer, collectionCount + 1);
      }
      case StoreCommand.SetVisibility(PolicyRecord policy) ->
          storage.getMain().setVisibilityPolicy(buffer, policy);
      case StoreCommand.BeginHistory begin -> {
        storage.getMain().setHistoryId(buffer, begin.id());
        storage.getMain().raiseVersion(buffer);
        if (begin.id().restoreTimeMillis() != 0) {
          storage.getDrafts().recordRestore(buffer, committed.index(), begin.id().toString());
        }
      }
      case StoreCommand.Advance _ -> {} // Its expected tip is stale.
    }
    storage.getMain().setAppliedIndex(buffer, committed.index());
    buffer.writeRecords();
    if (proposal.getEntry() instanceof StoreCommand.BeginHistory begin) {
      historyId = begin.id();
    }
    if (proposal.getEntry() instanceof StoreCommand.Collect) {
      collectionCount = storage.getUploads().readCollectionCount();
    }
    if (proposal.getEntry() instanceof StoreCommand.SetVisibility(PolicyRecord policy)) {
      visibility.applyPolicy(policy, getTips().getTip());
    }
    if (!(proposal.getEntry() instanceof StoreCommand.Advance)) {
      proposal.getOutcome().complete(LogClient.Outcome.APPLIED);
    }
  }

  /** No batch in flight can abandon a draft, so the result does not depend on their progress. */
  private boolean landsAbandonedDraft(StoreCommand.Advance advance) {
    return advance.lands().stream()
        .flatMap(land -> land.changesets().stream())
        .map(changeset -> Changeset.decode(changeset).description().draft())
        .anyMatch(draft -> draft != null && storage.getDrafts().isAbandoned(draft));
  }

  /**
   * Returns true for a write prepared before an applied collection, for the reverse, and for a
   * policy whose version is taken.
   */
  private boolean isInvalidated(StoreCommand entry) {
    return switch (entry) {
      case StoreCommand.Upload upload -> !storage.getUploads().hasAllChunks(upload.objects());
      case StoreCommand.Draft draft -> draft.collectionCount() != collectionCount;
      case StoreCommand.Advance advance -> advance.collectionCount() != collectionCount;
      case StoreCommand.BeginHistory begin -> begin.expectedIndex() != getAppliedIndex();
      case StoreCommand.Collect collect -> collect.expectedIndex() != getAppliedIndex();
      case StoreCommand.UpdateDrafts _, StoreCommand.SupersedeDrafts _ -> false;
      case StoreCommand.SetVisibility(PolicyRecord policy) ->
          !policy.isSuccessorOf(visibility.getTerminator().getAppliedPolicy());
    };
  }

  private void addDraft(
      WriteBuffer buffer, StoreCommand.Draft draft, @Nullable DerivedTrees leaderTrees) {
    DerivedTrees trees = leaderTrees != null ? leaderTrees : new DerivedTrees(storage);
    if (leaderTrees == null && !draft.hasStagedTrees()) {
      Changeset changeset = Changeset.decode(draft.changeset());
      TreeId parentRoot =
          storage.getObjects().readChangeset(requireNonNull(changeset.parent())).root();
      Iterator<FileChange> files =
          changeset.files().iterateFiles(storage.getObjects().createReader(draft.objects()));
      BatchPipeline.checkRoot(
          changeset, trees.applyChanges(storage.getObjects(), parentRoot, files));
      trees.finishEditing();
    }
    trees.awaitWrites();
    draft.objects().forEach(object -> storage.getObjects().addObject(buffer, object));
    storage.getObjects().addObject(buffer, draft.changeset());
  }

  @Override
  public void onLeaderStart(long term) {
    visibility.getTerminator().onLeaderStart();
    leaderTerm = OptionalLong.of(term);
  }

  @Override
  public void onLeaderStop() {
    visibility.getTerminator().onLeaderStop();
    leaderTerm = OptionalLong.empty();
  }

  /** Does not pause applying. As after a crash, the log completes any partly written entry. */
  @Override
  public void saveSnapshot(Path directory) throws IOException {
    try {
      storage.saveSnapshot(directory);
    } catch (PitonException e) {
      throw new IOException("cannot save a snapshot in directory=" + directory, e);
    }
  }

  /** Saves a snapshot of whole entries, which needs no log, and returns the tip that it holds. */
  public Tip saveCheckpoint(Path directory) throws IOException {
    storage.flushWrites(); // Applying then waits only for what it wrote during this flush.
    applyLock.lock();
    try {
      saveSnapshot(directory);
      return storage.getMain().readTip();
    } finally {
      applyLock.unlock();
    }
  }

  @Override
  public void loadSnapshot(Path directory) throws IOException {
    applyLock.lock();
    try {
      storage.loadSnapshot(directory);
      loadHistoryId();
      collectionCount = storage.getUploads().readCollectionCount();
      history.resetState(getAppliedIndex(), formatFingerprint(storage.getMain().readTip()));
    } finally {
      applyLock.unlock();
    }
    Tip tip = storage.getMain().readTip();
    visibility.applyPolicy(storage.getMain().readVisibilityPolicy(), tip);
    visibility.applyTip(tip);
  }

  @Override
  public void onFatalError(Throwable cause) {
    fatalErrorHandler.accept(cause);
  }
}
