package dev.piton.store.land;

import dev.piton.api.LandResult;
import dev.piton.api.Tip;
import dev.piton.model.ChangesetId;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import dev.piton.store.entry.AdvanceCommand;
import dev.piton.store.entry.Outcome;
import dev.piton.store.replication.LogClient;
import dev.piton.store.storage.DerivedTrees;
import dev.piton.store.storage.DerivedTrees.StagedEdit;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** The lands of one log entry. The sequencer fills it; afterwards only its outcome changes. */
final class Batch {
  private static final int TARGET_BYTES = 768 << 10;
  private static final int MAX_FILE_COUNT = 1024;

  private final ChangesetId expectedTip;
  private final DerivedTrees trees;
  private final List<AdvanceCommand.Land> entryLands = new ArrayList<>();
  private final List<QueuedLand> lands = new ArrayList<>();
  private final List<Tip> landedTips = new ArrayList<>();
  private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
  private long sizeBytes;
  private long fileCount;
  private boolean hasDrafts;
  private boolean hasSquash;
  private long collectionCount = Long.MAX_VALUE;

  Batch(ChangesetId expectedTip, DerivedTrees trees) {
    this.expectedTip = expectedTip;
    this.trees = trees;
  }

  DerivedTrees getTrees() {
    return trees;
  }

  CompletableFuture<Outcome> getOutcome() {
    return outcome;
  }

  int getLandCount() {
    return lands.size();
  }

  boolean isEmpty() {
    return lands.isEmpty();
  }

  /**
   * A large land starts a batch of its own, so that those ahead of it do not wait for it. One
   * squash bounds the draft events of an entry.
   */
  boolean hasCapacityFor(PreparedLand land) {
    return isEmpty()
        || (sizeBytes < TARGET_BYTES
            && !(hasSquash && land.isSquash())
            && fileCount + land.computeWeight() <= MAX_FILE_COUNT);
  }

  void addLand(
      QueuedLand queued, List<StoredObject> changesets, List<StagedEdit> stagedEdits, Tip tip) {
    List<StoredObject> objects = queued.land().objects();
    entryLands.add(
        new AdvanceCommand.Land(
            queued.key(), queued.fingerprint(), changesets, objects, stagedEdits));
    lands.add(queued);
    hasDrafts |= queued.land().commits().getFirst().description().draft() != null;
    hasSquash |= queued.land().isSquash();
    landedTips.add(tip);
    collectionCount = Math.min(collectionCount, queued.collectionCount());
    fileCount += queued.land().computeWeight();
    changesets.forEach(changeset -> sizeBytes += changeset.encoded().length);
    objects.forEach(object -> sizeBytes += object.encoded().length);
  }

  void proposeTo(LogClient logClient) {
    trees.finishEditing();
    OptionalLong checkedTerm =
        lands.stream().flatMapToLong(land -> land.checkedTerm().stream()).min();

    var _ =
        logClient
            .proposeEntry(
                checkedTerm.isPresent() ? checkedTerm : logClient.getLeaderTerm(),
                new AdvanceCommand(
                    expectedTip, collectionCount, entryLands, hasDrafts, hasDrafts, hasSquash),
                trees,
                policy ->
                    lands.stream().allMatch(land -> land.isPermitted(logClient.getFence(), policy)))
            // Waking every waiting request is kept off the apply thread.
            .thenAcceptAsync(this::completeLands, Thread::startVirtualThread);
  }

  void completeLands(Outcome result) {
    outcome.complete(result);
    for (int index = 0; index < lands.size(); index++) {
      lands
          .get(index)
          .outcome()
          .complete(
              switch (result) {
                case APPLIED ->
                    new QueuedLand.Landed(
                        new LandResult.Landed(
                            landedTips.get(index).changeset(), landedTips.get(index).sequence()));
                case REJECTED ->
                    new QueuedLand.Rejected(
                        PitonException.unavailable(
                            "an election, a collection of uploads, an abandoned draft or a change of the policy preceded the land"));
                case UNKNOWN -> new QueuedLand.Unknown();
              });
    }
  }
}
