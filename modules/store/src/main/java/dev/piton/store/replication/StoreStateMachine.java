package dev.piton.store.replication;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Tip;
import dev.piton.consensus.CommittedEntry;
import dev.piton.consensus.ReplicatedStateMachine;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileChange;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeId;
import dev.piton.store.storage.DerivedTrees;
import dev.piton.store.storage.MainTable;
import dev.piton.store.storage.Storage;
import dev.piton.store.storage.WriteBuffer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies each log entry as one atomic write that includes its index. Trees and history records are
 * written before it, in parallel; a replay writes the same ones again.
 *
 * <p>The callbacks run on the log's apply thread, except {@link #saveSnapshot}. The getters are
 * thread-safe.
 */
public final class StoreStateMachine implements ReplicatedStateMachine {
  /** Requests that started at a recent tip still read the trees that these batches replaced. */
  private static final int EVICTION_DELAY_BATCH_COUNT = 32;

  /** One changeset of a batch. */
  private record Step(Tip parent, Tip tip, Changeset changeset, List<StoredObject> entryObjects) {}

  private final Storage storage;
  private final StoreCounters counters;
  private final Consumer<Throwable> fatalErrorHandler;
  private final AppliedTips tips;
  private final Deque<Set<TreeId>> replacedTreeIds = new ArrayDeque<>();

  /**
   * Keeps a snapshot between two entries. History written ahead of its tip would be wrong in a
   * cluster that is restored from the snapshot, which gives those sequences to other changesets.
   */
  private final ReentrantLock applyLock = new ReentrantLock(true);

  private volatile OptionalLong leaderTerm = OptionalLong.empty();

  /** Published only after a collection's deletions are visible. */
  private volatile long collectionCount;

  public StoreStateMachine(
      Storage storage, StoreCounters counters, Consumer<Throwable> fatalErrorHandler) {
    this.storage = storage;
    this.counters = counters;
    this.fatalErrorHandler = fatalErrorHandler;
    this.tips = new AppliedTips(storage.main().readTip());
    this.collectionCount = storage.uploads().readCollectionCount();
  }

  public AppliedTips getTips() {
    return tips;
  }

  long getCollectionCount() {
    return collectionCount;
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
    return storage.main().readAppliedIndex();
  }

  @Override
  public void applyEntries(List<CommittedEntry> entries) {
    for (CommittedEntry entry : entries) {
      applyLock.lock();
      try {
        applyEntry(entry);
      } finally {
        applyLock.unlock();
      }
    }
  }

  private void applyEntry(CommittedEntry committed) {
    Proposal proposal =
        committed.attachment() instanceof Proposal own
            ? own
            : new Proposal(LogEntry.decode(committed.data()), null);
    WriteBuffer buffer = storage.createBuffer();
    if (isInvalidatedByCollection(proposal.getEntry())) {
      storage.main().setAppliedIndex(buffer, committed.index());
      buffer.writeRecords();
      proposal.getOutcome().complete(Quorum.Outcome.REFUSED);
      return;
    }
    Tip oldTip = tips.getTip();
    Tip newTip = oldTip;
    switch (proposal.getEntry()) {
      case LogEntry.Upload upload ->
          upload
              .objects()
              .forEach(object -> storage.objects().addUpload(buffer, object, upload.timeMillis()));
      case LogEntry.Draft draft -> {
        addDraft(buffer, draft, proposal.getTrees());
        storage
            .references()
            .addDraft(buffer, committed.index(), (ChangesetId) draft.changeset().id());
      }
      case LogEntry.Collect collect -> {
        collect.uploads().forEach(id -> storage.uploads().deleteUpload(buffer, id));
        storage.uploads().setCollectionCount(buffer, collectionCount + 1);
      }
      case LogEntry.Advance advance -> {
        counters.compareAndSwaps.increment();
        if (advance.expectedTip().equals(oldTip.changeset())) {
          newTip = addBatch(buffer, oldTip, advance, proposal.getTrees());
        }
      }
    }
    storage.main().setAppliedIndex(buffer, committed.index());
    buffer.writeRecords();
    if (proposal.getEntry() instanceof LogEntry.Collect) {
      collectionCount = storage.uploads().readCollectionCount();
    }
    boolean hasMainMoved = newTip.sequence() > oldTip.sequence();
    if (hasMainMoved) {
      counters.batches.increment();
      counters.changesets.add(newTip.sequence() - oldTip.sequence());
      tips.publishTip(newTip);
    }
    if (hasMainMoved || !(proposal.getEntry() instanceof LogEntry.Advance)) {
      proposal.getOutcome().complete(Quorum.Outcome.APPLIED);
    }
  }

  /** Returns true for a write that a collection has overtaken, and for the reverse. */
  private boolean isInvalidatedByCollection(LogEntry entry) {
    return switch (entry) {
      case LogEntry.Upload upload -> !storage.uploads().hasAllChunks(upload.objects());
      case LogEntry.Draft draft -> draft.collectionCount() != collectionCount;
      case LogEntry.Advance advance -> advance.collectionCount() != collectionCount;
      case LogEntry.Collect collect -> collect.expectedIndex() != getAppliedIndex();
    };
  }

  private void addDraft(
      WriteBuffer buffer, LogEntry.Draft draft, @Nullable DerivedTrees leaderTrees) {
    DerivedTrees trees = leaderTrees != null ? leaderTrees : new DerivedTrees(storage);
    if (leaderTrees == null) {
      Changeset changeset = Changeset.decode(draft.changeset());
      TreeId parentRoot =
          storage.objects().readChangeset(requireNonNull(changeset.parent())).root();
      deriveTrees(trees, parentRoot, changeset, draft.objects());
      trees.finishEditing();
    }
    trees.awaitWrites();
    draft.objects().forEach(object -> storage.objects().addObject(buffer, object));
    storage.objects().addObject(buffer, draft.changeset());
  }

  private Tip addBatch(
      WriteBuffer buffer,
      Tip oldTip,
      LogEntry.Advance advance,
      @Nullable DerivedTrees leaderTrees) {
    List<Step> steps = decodeSteps(oldTip, advance);
    CompletableFuture<Void> historyWrite =
        storage.writeAhead(historyBuffer ->
            steps.forEach(step ->
                storage
                    .history()
                    .addChangeset(
                        historyBuffer,
                        step.tip().sequence(),
                        iterateFiles(step.changeset(), step.entryObjects()))));
    DerivedTrees trees = leaderTrees != null ? leaderTrees : new DerivedTrees(storage);
    if (leaderTrees == null) {
      steps.forEach(
          step -> deriveTrees(trees, step.parent().root(), step.changeset(), step.entryObjects()));
      trees.finishEditing();
    }
    Tip tip = steps.getLast().tip();
    addLands(buffer, oldTip.sequence(), advance.lands());
    storage.main().setTip(buffer, tip);
    historyWrite.join();
    trees.awaitWrites();
    replacedTreeIds.addLast(trees.getReplacedIds());
    if (replacedTreeIds.size() > EVICTION_DELAY_BATCH_COUNT) {
      storage.objects().evictTrees(replacedTreeIds.removeFirst());
    }
    return tip;
  }

  private static List<Step> decodeSteps(Tip oldTip, LogEntry.Advance advance) {
    List<Step> steps = new ArrayList<>();
    for (LogEntry.Land land : advance.lands()) {
      for (StoredObject object : land.changesets()) {
        Tip parent = steps.isEmpty() ? oldTip : steps.getLast().tip();
        Changeset changeset = Changeset.decode(object);
        if (!parent.changeset().equals(changeset.parent())
            || changeset.getLandedSequence() != parent.sequence() + 1) {
          throw new IllegalStateException(
              object.id().describe() + " does not follow tip=" + parent);
        }
        steps.add(
            new Step(
                parent, Tip.of((ChangesetId) object.id(), changeset), changeset, land.objects()));
      }
    }
    return steps;
  }

  /**
   * Each record follows those that it refers to, because a reader may see a prefix of the write.
   */
  private void addLands(WriteBuffer buffer, long parentSequence, List<LogEntry.Land> lands) {
    long sequence = parentSequence;
    for (LogEntry.Land land : lands) {
      land.objects().forEach(object -> storage.objects().addObject(buffer, object));
      for (StoredObject changeset : land.changesets()) {
        storage.objects().addObject(buffer, changeset);
        storage.main().addSequence(buffer, ++sequence, (ChangesetId) changeset.id());
      }
      storage
          .main()
          .addKeyRecord(buffer, land.key(), new MainTable.KeyRecord(land.fingerprint(), sequence));
    }
  }

  private void deriveTrees(
      DerivedTrees trees, TreeId parentRoot, Changeset changeset, List<StoredObject> entryObjects) {
    TreeId root =
        trees.applyChanges(storage.objects(), parentRoot, iterateFiles(changeset, entryObjects));
    if (!root.equals(changeset.root())) {
      throw new IllegalStateException(
          "derived root="
              + root
              + " differs from the leader's root="
              + changeset.root()
              + " at sequence="
              + changeset.sequence());
    }
  }

  private Iterator<FileChange> iterateFiles(Changeset changeset, List<StoredObject> entryObjects) {
    return changeset.files().iterateFiles(storage.objects().createReader(entryObjects));
  }

  @Override
  public void onLeaderStart(long term) {
    leaderTerm = OptionalLong.of(term);
  }

  @Override
  public void onLeaderStop() {
    leaderTerm = OptionalLong.empty();
  }

  @Override
  public void saveSnapshot(Path directory) throws IOException {
    saveCheckpoint(directory);
  }

  /** Saves a snapshot, and returns the tip that it holds. */
  public Tip saveCheckpoint(Path directory) throws IOException {
    try {
      storage.flushWrites(); // Applying then waits only for what it wrote during this flush.
      applyLock.lock();
      try {
        storage.saveSnapshot(directory);
        return storage.main().readTip();
      } finally {
        applyLock.unlock();
      }
    } catch (PitonException e) {
      throw new IOException("cannot save a snapshot in directory=" + directory, e);
    }
  }

  @Override
  public void loadSnapshot(Path directory) throws IOException {
    applyLock.lock();
    try {
      storage.loadSnapshot(directory);
      collectionCount = storage.uploads().readCollectionCount();
    } finally {
      applyLock.unlock();
    }
    tips.publishTip(storage.main().readTip());
  }

  @Override
  public void onFatalError(Throwable cause) {
    fatalErrorHandler.accept(cause);
  }
}
