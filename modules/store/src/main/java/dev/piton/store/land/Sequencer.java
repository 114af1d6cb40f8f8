package dev.piton.store.land;

import dev.piton.api.ImportedCommit;
import dev.piton.api.Tip;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeId;
import dev.piton.model.TreeSource;
import dev.piton.store.entry.Outcome;
import dev.piton.store.replication.LogClient;
import dev.piton.store.storage.DerivedTrees;
import dev.piton.store.storage.DerivedTrees.StagedEdit;
import dev.piton.store.storage.Storage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The serial part of landing. One thread takes the queued lands, rebases each onto the previous
 * one, and proposes them as one entry, while earlier batches are still in flight.
 *
 * <p>Its tip, trees and touches are speculative. That is safe because each entry names the tip that
 * it expects: a batch takes effect only if all that it was checked against did. The sequencer never
 * reports a conflict. It returns a suspect land once the batches ahead of it have ended, and the
 * land is checked again from its own base against committed state.
 *
 * <p>{@link #submitLand} and {@link #close} are thread-safe.
 */
final class Sequencer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Sequencer.class);
  private static final int MAX_BATCHES_IN_FLIGHT = 3;
  private static final int MIN_BATCH_LIMIT = 8;

  /**
   * The touches of a larger land that is not staged are not kept; lands checked before it are
   * checked again.
   */
  private static final int MAX_TRACKED_FILE_COUNT = 20_000;

  private final Storage storage;
  private final LogClient logClient;
  private final LongSupplier oldestCheckedSequence;

  /** Bounded by {@link Admission}. */
  private final BlockingDeque<QueuedLand> queue = new LinkedBlockingDeque<>();

  private final Deque<Batch> batchesInFlight = new ArrayDeque<>();
  private final Thread thread =
      Thread.ofPlatform().name("piton-sequencer").daemon().unstarted(this::runLoop);
  private Tip tip = Tip.GENESIS;
  private RecentTouches touches = new RecentTouches(0);
  private volatile boolean isClosed;

  Sequencer(Storage storage, LogClient logClient, LongSupplier oldestCheckedSequence) {
    this.storage = storage;
    this.logClient = logClient;
    this.oldestCheckedSequence = oldestCheckedSequence;
    thread.start();
  }

  void submitLand(QueuedLand land) {
    queue.add(land);
    if (isClosed) {
      rejectQueuedLands();
    }
  }

  private void runLoop() {
    try {
      while (!isClosed) {
        queue.addFirst(queue.takeFirst());
        retireBatches();
        sequenceBatch();
      }
    } catch (InterruptedException e) {
      LOGGER.debug("the sequencer has stopped");
    } catch (RuntimeException | Error e) {
      logClient.reportFatalError(e);
    }
  }

  /**
   * Waits for a free slot in the pipeline, and drops the speculative state if it has diverged from
   * main.
   */
  private void retireBatches() throws InterruptedException {
    boolean hasFailed = false;
    while (!batchesInFlight.isEmpty()
        && (hasFailed
            || batchesInFlight.size() >= MAX_BATCHES_IN_FLIGHT
            || batchesInFlight.getFirst().getOutcome().isDone())) {
      try {
        hasFailed |= batchesInFlight.removeFirst().getOutcome().get() != Outcome.APPLIED;
      } catch (ExecutionException e) {
        throw new IllegalStateException("the outcome of a batch cannot fail", e);
      }
    }
    Tip appliedTip = logClient.getTip();
    if (batchesInFlight.isEmpty() && (hasFailed || !appliedTip.equals(tip))) {
      tip = appliedTip;
      touches = new RecentTouches(tip.sequence());
    }
    touches.dropOldTouches(tip.sequence(), oldestCheckedSequence);
  }

  private void sequenceBatch() {
    Batch batch = new Batch(tip.changeset(), new DerivedTrees(storage));
    TreeSource source =
        DerivedTrees.overlayTrees(
            batchesInFlight.stream().map(Batch::getTrees).toList(), storage.getObjects());
    // A batch that took every land would keep the sequencer, the log and the apply thread from
    // overlapping.
    int landCount =
        Math.max(MIN_BATCH_LIMIT, (queue.size() + countLandsInFlight()) / MAX_BATCHES_IN_FLIGHT);
    for (QueuedLand queued; landCount > 0 && (queued = queue.poll()) != null; landCount--) {
      if (!batch.hasCapacityFor(queued.land())) {
        queue.addFirst(queued);
        break;
      }
      if (mayConflict(queued.land())) {
        scheduleRecheck(queued, batch.isEmpty() ? batchesInFlight.peekLast() : batch);
      } else {
        appendLand(batch, source, queued);
      }
    }
    if (!batch.isEmpty()) {
      batchesInFlight.addLast(batch);
      batch.proposeTo(logClient);
    }
  }

  private int countLandsInFlight() {
    return batchesInFlight.stream().mapToInt(Batch::getLandCount).sum();
  }

  private boolean mayConflict(PreparedLand land) {
    Tip checkedTip = land.checkedTip();
    return !checkedTip.equals(tip)
        && (land.requiresCheckedTip()
            // After a change of leader, checkedTip may not be an ancestor of the speculative tip.
            || checkedTip.sequence() >= tip.sequence()
            || touches.mayConflict(land.paths(), checkedTip.sequence()));
  }

  private static void scheduleRecheck(QueuedLand queued, @Nullable Batch lastBatch) {
    Runnable recheck = () -> queued.outcome().complete(new QueuedLand.Recheck());
    if (lastBatch == null) {
      recheck.run();
    } else {
      var _ = lastBatch.getOutcome().thenRun(recheck);
    }
  }

  private void appendLand(Batch batch, TreeSource source, QueuedLand queued) {
    PreparedLand land = queued.land();
    Function<ObjectId, StoredObject> reader = storage.getObjects().createReader(land.objects());
    List<StoredObject> changesets = new ArrayList<>(land.commits().size());
    // A staged edit costs as much as the files that have landed since it was staged.
    List<StagedEdit> edits =
        land.isLarge()
                && touches.countPathsAfter(land.checkedTip().sequence()) * land.commits().size()
                    < land.computeWeight()
            ? land.stagedEdits()
            : List.of();
    Tip top = tip;
    try {
      for (ImportedCommit commit : land.commits()) {
        TreeId root =
            edits.isEmpty()
                ? batch
                    .getTrees()
                    .applyChanges(source, top.root(), commit.files().iterateFiles(reader))
                : batch
                    .getTrees()
                    .applyStagedEdit(source, top.root(), edits.get(changesets.size()));
        long sequence = top.sequence() + 1;
        StoredObject changeset =
            new Changeset(top.changeset(), sequence, root, commit.description(), commit.files())
                .toObject();
        changesets.add(changeset);
        top = new Tip((ChangesetId) changeset.id(), sequence, root);
      }
      recordTouches(land, reader, top.sequence());
    } catch (RuntimeException e) {
      queued.outcome().complete(new QueuedLand.Rejected(e));
      return;
    }
    batch.addLand(queued, changesets, edits, top);
    tip = top;
  }

  /** No tip lies inside a land, so all of its files count as touched at its last sequence. */
  private void recordTouches(
      PreparedLand land, Function<ObjectId, StoredObject> reader, Long lastSequence) {
    if (land.isLarge()) {
      touches.addPaths(land.paths(), lastSequence);
    } else if (land.countFiles() > MAX_TRACKED_FILE_COUNT) {
      touches = new RecentTouches(lastSequence);
    } else {
      for (ImportedCommit commit : land.commits()) {
        List<RepositoryPath> paths = new ArrayList<>();
        commit.files().iterateFiles(reader).forEachRemaining(file -> paths.add(file.path()));
        touches.addPaths(paths, lastSequence);
      }
    }
  }

  private void rejectQueuedLands() {
    for (QueuedLand queued = queue.poll(); queued != null; queued = queue.poll()) {
      queued
          .outcome()
          .complete(new QueuedLand.Rejected(PitonException.unavailable("the store is stopping")));
    }
  }

  @Override
  public void close() {
    isClosed = true;
    thread.interrupt();
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    rejectQueuedLands();
  }
}
