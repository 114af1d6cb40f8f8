package dev.piton.store.replication;

import dev.piton.api.DraftState;
import dev.piton.api.Tip;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.FileChange;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeId;
import dev.piton.model.TreeSource;
import dev.piton.store.entry.AdvanceCommand;
import dev.piton.store.entry.Outcome;
import dev.piton.store.storage.DerivedTrees;
import dev.piton.store.storage.HistoryBacklog;
import dev.piton.store.storage.MainTable;
import dev.piton.store.storage.StateSummary;
import dev.piton.store.storage.Storage;
import dev.piton.store.storage.WriteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Applies consecutive batches. The apply thread derives the trees of one while the writers store
 * those before it, so a follower that is behind applies faster than the sequencer proposes. Batches
 * are published in order. Only the apply thread calls it.
 */
final class BatchPipeline {
  private static final int MAX_BATCHES_IN_FLIGHT = 4;

  /** Requests that started at a recent tip still read the trees that these batches replaced. */
  private static final int EVICTION_DELAY_BATCH_COUNT = 32;

  /** One changeset of a batch. */
  private record Step(
      Tip parent,
      Tip tip,
      Changeset changeset,
      List<StoredObject> entryObjects,
      DerivedTrees.@Nullable StagedEdit stagedEdit) {}

  private record StartedBatch(
      Tip tip,
      DerivedTrees trees,
      CompletableFuture<Void> historyWrite,
      CompletableFuture<Void> publication) {}

  private final Storage storage;

  private final AppliedTips tips;
  private final StoreCounters counters;
  private final Deque<StartedBatch> batchesInFlight = new ArrayDeque<>();
  private final Deque<Set<TreeId>> replacedTreeIds = new ArrayDeque<>();

  BatchPipeline(Storage storage, AppliedTips tips, StoreCounters counters) {
    this.storage = storage;
    this.tips = tips;
    this.counters = counters;
  }

  /** Returns the tip after the batches that have started. */
  Tip getTip() {
    return batchesInFlight.isEmpty() ? tips.getTip() : batchesInFlight.getLast().tip();
  }

  /** Starts the entry of {@code proposal} and returns true, if it appends to main. */
  boolean tryStartBatch(long index, Proposal proposal, StateSummary summary) {
    if (!(proposal.getEntry() instanceof AdvanceCommand advance)
        || !advance.isValid(storage, summary)) {
      return false;
    }
    counters.compareAndSwaps.increment();
    if (!advance.expectedTip().equals(getTip().changeset())) {
      return false;
    }
    startBatch(index, advance, proposal);
    return true;
  }

  private void startBatch(long index, AdvanceCommand advance, Proposal proposal) {
    Tip oldTip = getTip();
    List<Step> steps = decodeSteps(oldTip, advance);
    // An earlier batch may hold a page of a file list, and the backlog's size must be current.
    boolean hasPages = steps.stream().anyMatch(step -> !step.changeset().files().pages().isEmpty());
    awaitBatches(hasPages ? 0 : MAX_BATCHES_IN_FLIGHT - 1);

    List<Step> indexedSteps = new ArrayList<>();
    List<HistoryBacklog.Item> deferredItems = new ArrayList<>();
    for (Step step : steps) {
      if (step.stagedEdit() != null
          && storage.getBacklog().hasCapacityFor(deferredItems.size() + 1)) {
        deferredItems.add(
            new HistoryBacklog.Item(
                step.tip().sequence(), step.parent().root(), step.tip().root()));
      } else {
        indexedSteps.add(step);
      }
    }
    StartedBatch previous = batchesInFlight.peekLast();
    // In order, because a path's last touch is overwritten.
    CompletableFuture<Void> historyWrite =
        previous == null
            ? writeHistory(indexedSteps)
            : previous.historyWrite().thenCompose(_ -> writeHistory(indexedSteps));
    DerivedTrees trees = proposal.getTrees() != null ? proposal.getTrees() : deriveTrees(steps);

    Tip tip = steps.getLast().tip();
    WriteBuffer buffer = storage.createBuffer();
    addLands(buffer, oldTip.sequence(), advance.lands());
    steps.forEach(step -> storage.getGitCommits().addChangeset(buffer, step.changeset()));
    deferredItems.forEach(item -> storage.getBacklog().addRecord(buffer, item));
    storage.getMain().setTip(buffer, tip);
    Runnable publish =
        () -> {
          // Runs in this stage because it reads what the previous batch wrote.
          addLandedDrafts(buffer, index, steps, advance);
          storage.getMain().setAppliedIndex(buffer, index);
          buffer.writeRecords();
          deferredItems.forEach(storage.getBacklog()::publishItem);
          counters.batches.increment();
          counters.changesets.add(steps.size());
          tips.publishTip(tip);
          proposal.getOutcome().complete(Outcome.APPLIED);
          if (!deferredItems.isEmpty()) {
            storage.startIndexing();
          }
        };
    CompletableFuture<Void> publication =
        CompletableFuture.allOf(
                historyWrite,
                trees.combineWrites(),
                previous == null ? historyWrite : previous.publication())
            .thenRun(publish);
    batchesInFlight.addLast(new StartedBatch(tip, trees, historyWrite, publication));
  }

  /** Returns once every started batch is published. */
  void awaitBatches() {
    awaitBatches(0);
  }

  private void awaitBatches(int remainingCount) {
    while (batchesInFlight.size() > remainingCount) {
      StartedBatch batch = batchesInFlight.removeFirst();
      batch.publication().join();
      replacedTreeIds.addLast(batch.trees().getReplacedIds());
      if (replacedTreeIds.size() > EVICTION_DELAY_BATCH_COUNT) {
        storage.getObjects().evictTrees(replacedTreeIds.removeFirst());
      }
    }
  }

  private CompletableFuture<Void> writeHistory(List<Step> steps) {
    return storage.writeAhead(buffer ->
        steps.forEach(step ->
            storage.getHistory().addChangeset(buffer, step.tip().sequence(), iterateFiles(step))));
  }

  private DerivedTrees deriveTrees(List<Step> steps) {
    // An import ranges over the whole tree, which does not fit the cache.
    if (steps.getFirst().changeset().description().gitCommit() != null) {
      storage
          .getObjects()
          .prefetchTrees(
              tips.getTip().root(), steps.stream().map(step -> step.changeset().files()).toList());
    }
    DerivedTrees trees = new DerivedTrees(storage);
    TreeSource source =
        DerivedTrees.overlayTrees(
            batchesInFlight.stream().map(StartedBatch::trees).toList(), storage.getObjects());
    for (Step step : steps) {
      TreeId parentRoot = step.parent().root();
      DerivedTrees.checkRoot(
          step.changeset(),
          step.stagedEdit() == null
              ? trees.applyChanges(source, parentRoot, iterateFiles(step))
              : trees.applyStagedEdit(source, parentRoot, step.stagedEdit()));
    }
    trees.finishEditing();
    return trees;
  }

  private static List<Step> decodeSteps(Tip oldTip, AdvanceCommand advance) {
    List<Step> steps = new ArrayList<>();
    for (AdvanceCommand.Land land : advance.lands()) {
      for (int index = 0; index < land.changesets().size(); index++) {
        StoredObject object = land.changesets().get(index);
        Tip parent = steps.isEmpty() ? oldTip : steps.getLast().tip();
        Changeset changeset = Changeset.decode(object);
        if (!parent.changeset().equals(changeset.parent())
            || changeset.getLandedSequence() != parent.sequence() + 1) {
          throw new IllegalStateException(
              object.id().describe() + " does not follow tip=" + parent);
        }
        steps.add(
            new Step(
                parent,
                Tip.of((ChangesetId) object.id(), changeset),
                changeset,
                land.objects(),
                land.stagedEdits().isEmpty() ? null : land.stagedEdits().get(index)));
      }
    }
    return steps;
  }

  /**
   * Each record follows those that it refers to, because a reader may see a prefix of the write.
   */
  private void addLands(WriteBuffer buffer, long parentSequence, List<AdvanceCommand.Land> lands) {
    long sequence = parentSequence;
    for (AdvanceCommand.Land land : lands) {
      land.objects().forEach(object -> storage.getObjects().addObject(buffer, object));
      for (StoredObject changeset : land.changesets()) {
        storage.getObjects().addObject(buffer, changeset);
        storage.getMain().addSequence(buffer, ++sequence, (ChangesetId) changeset.id());
      }
      storage
          .getMain()
          .addKeyRecord(buffer, land.key(), new MainTable.KeyRecord(land.fingerprint(), sequence));
    }
  }

  private void addLandedDrafts(
      WriteBuffer buffer, long index, List<Step> steps, AdvanceCommand advance) {
    if (steps.stream().allMatch(step -> step.changeset().description().draft() == null)) {
      return;
    }
    storage
        .getDrafts()
        .addEntry(
            buffer,
            index,
            writer -> {
              for (Step step : steps) {
                for (ChangesetId draft : advance.listLandedDrafts(step.changeset(), storage)) {
                  if (advance.indexesDrafts()) {
                    writer.setState(draft, DraftState.LANDED, step.tip().changeset());
                  } else {
                    writer.addLegacyLand(draft, step.tip().changeset());
                  }
                }
              }
              if (advance.usesChangeRules()) {
                storage.getMain().recordChangeRules(buffer);
                writer.supersedeLandedChanges();
              }
            });
  }

  private Iterator<FileChange> iterateFiles(Step step) {
    return step.changeset()
        .files()
        .iterateFiles(storage.getObjects().createReader(step.entryObjects()));
  }
}
