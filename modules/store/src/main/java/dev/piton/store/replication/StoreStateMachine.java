package dev.piton.store.replication;

import dev.piton.api.HistoryId;
import dev.piton.api.Tip;
import dev.piton.api.policy.PolicyHolder;
import dev.piton.consensus.CommittedEntry;
import dev.piton.consensus.LogReader;
import dev.piton.consensus.ReplicatedStateMachine;
import dev.piton.consensus.StateHistory;
import dev.piton.model.ErrorCode;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import dev.piton.store.entry.ApplyContext;
import dev.piton.store.entry.BeginHistoryCommand;
import dev.piton.store.entry.DraftCommand;
import dev.piton.store.entry.EntryTypes;
import dev.piton.store.entry.Outcome;
import dev.piton.store.entry.StoreCommand;
import dev.piton.store.entry.UploadCommand;
import dev.piton.store.storage.CheckpointFiles;
import dev.piton.store.storage.DatabaseMerge;
import dev.piton.store.storage.ObjectExchange;
import dev.piton.store.storage.StateComparison;
import dev.piton.store.storage.StateSummary;
import dev.piton.store.storage.Storage;
import dev.piton.store.storage.WriteBuffer;
import dev.piton.store.storage.WriteRetention;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Applies each log entry, by its {@link StoreCommand}, as one atomic write that includes its index.
 * Trees and history records are written before it, in parallel; a replay writes the same ones
 * again.
 *
 * <p>The callbacks run on the log's apply thread, except {@link #saveSnapshot}. The getters are
 * thread-safe.
 */
public final class StoreStateMachine implements ReplicatedStateMachine {
  private final Storage storage;

  private final Consumer<Throwable> fatalErrorHandler;
  private final AppliedTips tips;
  private final BatchPipeline batches;
  private final DraftRun drafts;
  private final StateHistory history = new StateHistory();

  /**
   * Keeps a checkpoint between two entries. History written ahead of its tip would be wrong in a
   * cluster that is restored from the checkpoint, which gives those sequences to other changesets.
   */
  private final ReentrantLock applyLock = new ReentrantLock(true);

  /** Until then, a loaded snapshot is this store's own. */
  private volatile boolean hasPreparedDownload;

  /** The applied index of the last peer's snapshot that was loaded since the start, or -1. */
  private volatile long downloadedIndex = -1;

  private volatile OptionalLong leaderTerm = OptionalLong.empty();

  /** Published after the records that it summarizes, such as a collection's deletions. */
  private volatile StateSummary summary;

  public StoreStateMachine(
      Storage storage, StoreCounters counters, Consumer<Throwable> fatalErrorHandler) {
    this.storage = storage;

    this.fatalErrorHandler = fatalErrorHandler;
    this.tips = new AppliedTips(storage.getMain().readTip());
    this.summary = readSummary();
    this.batches = new BatchPipeline(storage, tips, counters);
    this.drafts = new DraftRun(storage);
    history.resetState(
        storage.getMain().readAppliedIndex(), formatFingerprint(storage.getMain().readTip()));

    storage.startIndexing();
  }

  /** It is published before any effect of the history's first write, and never blocks. */
  public HistoryId getHistoryId() {
    return summary.historyId();
  }

  /** A policy is published before the outcome of its entry. */
  public PolicyHolder getPolicies() {
    return storage.getPolicies().getApplied();
  }

  /** Also publishes the stored policy. */
  private StateSummary readSummary() {
    getPolicies().adoptPolicy(storage.getPolicies().readPolicy());
    return StateSummary.read(storage);
  }

  StateSummary getSummary() {
    return summary;
  }

  @Override
  public int getMinPeerRelease() {
    return summary.clusterVersion();
  }

  /** A changeset's id covers its ancestors. Stores of different releases compare this text. */
  private String formatFingerprint(Tip tip) {
    return tip.changeset() + "/" + summary.collectionCount();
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
      // A state that is only a peer's snapshot has no write of its own. While this store looked up
      // each of its records, the leader's log would pass the new snapshot too.
      boolean isOwnState = appliedIndex != downloadedIndex;
      StateComparison.compareWithSnapshot(storage, directory, isOwnState);
      boolean hasRetainedEntry =
          LoggedWrites.retainEntries(
              storage.getRetainedDirectory(), directory, log.streamEntriesAfter(appliedIndex));
      // Such an entry may refer to an upload of any age.
      if (isOwnState || hasRetainedEntry) {
        WriteRetention.retainUploads(storage, directory, hasRetainedEntry);
      }
      hasPreparedDownload = true;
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
    return tips;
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
        applyEntry(entry, entry.index() == entries.getLast().index());
        history.recordState(entry.index(), formatFingerprint(batches.getTip()));
      }
      drafts.finishRun();
      batches.awaitBatches();
    } finally {
      applyLock.unlock();
    }
  }

  private void applyEntry(CommittedEntry committed, boolean isLast) {
    Proposal proposal =
        committed.attachment() instanceof Proposal own
            ? own
            : new Proposal(StoreCommand.decode(committed.data()), null);
    StoreCommand command = proposal.getEntry();
    if (summary.historyId().isNone() && !(command instanceof BeginHistoryCommand)) {
      summary = summary.withHistoryId(HistoryId.LEGACY);
    }
    boolean isEnabled = EntryTypes.getMinClusterVersion(command) <= summary.clusterVersion();
    if (isEnabled && command instanceof DraftCommand draft && draft.isValid(summary)) {
      batches.awaitBatches();
      drafts.addDraft(committed.index(), proposal, draft, isLast);
      return;
    }
    drafts.finishRun();
    if (isEnabled && batches.tryStartBatch(committed.index(), proposal, summary)) {
      return;
    }
    batches.awaitBatches();
    var context = new ApplyContext(storage, summary, committed.index(), proposal.getTrees());
    Outcome outcome = isEnabled ? command.applyTo(context) : Outcome.REJECTED;
    WriteBuffer buffer = outcome == Outcome.REJECTED ? storage.createBuffer() : context.getBuffer();
    storage.getMain().setAppliedIndex(buffer, committed.index());
    buffer.writeRecords();
    if (context.isSummaryChanged()) {
      summary = readSummary();
    }
    if (outcome == Outcome.APPLIED && command instanceof UploadCommand upload) {
      tips.publishUpload(upload.objects());
    }
    proposal.getOutcome().complete(outcome);
  }

  @Override
  public void onLeaderStart(long term) {

    leaderTerm = OptionalLong.of(term);
  }

  @Override
  public void onLeaderStop() {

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
      downloadedIndex = hasPreparedDownload ? getAppliedIndex() : -1;
      summary = readSummary();
      history.resetState(getAppliedIndex(), formatFingerprint(storage.getMain().readTip()));
    } finally {
      applyLock.unlock();
    }
    tips.publishTip(storage.getMain().readTip());
  }

  @Override
  public void onFatalError(Throwable cause) {
    fatalErrorHandler.accept(cause);
  }
}
