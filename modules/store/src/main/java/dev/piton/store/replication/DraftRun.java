package dev.piton.store.replication;

import dev.piton.api.StoredDraftKeys;
import dev.piton.model.Changeset;
import dev.piton.model.ObjectId;
import dev.piton.store.entry.DraftCommand;
import dev.piton.store.entry.Outcome;
import dev.piton.store.storage.DerivedTrees;
import dev.piton.store.storage.Storage;
import dev.piton.store.storage.WriteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Applies consecutive entries that store drafts in one write, and derives their trees in parallel.
 * No draft of a run reads what another one writes, so the records are those of applying each entry
 * by itself. Only the apply thread calls it.
 */
final class DraftRun {
  private static final int MAX_DRAFT_COUNT = 128;

  /** Each thread holds the trees of one draft, until they are written. */
  private static final Executor TREE_THREADS =
      Executors.newFixedThreadPool(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4),
          Thread.ofPlatform().name("piton-draft-trees-", 0).daemon().factory());

  private record Item(
      long index,
      Proposal proposal,
      DraftCommand command,
      Changeset draft,
      CompletableFuture<Void> treeWrite) {}

  private final Storage storage;
  private final List<Item> items = new ArrayList<>();
  private final Set<ObjectId> ids = new HashSet<>();
  private final Set<String> keys = new HashSet<>();

  DraftRun(Storage storage) {
    this.storage = storage;
  }

  /**
   * Adds a valid entry, which takes effect in {@link #finishRun} at the latest. Every earlier entry
   * is applied or in this run.
   */
  void addDraft(long index, Proposal proposal, DraftCommand command, boolean isLast) {
    Changeset draft = Changeset.decode(command.changeset());
    String key = StoredDraftKeys.findKey(draft);
    if (items.size() == MAX_DRAFT_COUNT
        || ids.contains(command.changeset().id())
        || ids.contains(draft.parent())
        || keys.contains(key)) {
      finishRun();
    }
    DerivedTrees leaderTrees = proposal.getTrees();
    CompletableFuture<Void> treeWrite =
        leaderTrees != null
            ? leaderTrees.combineWrites()
            : CompletableFuture.runAsync(
                () -> command.deriveTrees(storage, draft).awaitWrites(),
                isLast ? Runnable::run : TREE_THREADS);
    items.add(new Item(index, proposal, command, draft, treeWrite));
    ids.add(command.changeset().id());
    if (key != null) {
      keys.add(key);
    }
  }

  /** Returns once every added entry is applied. */
  void finishRun() {
    if (items.isEmpty()) {
      return;
    }
    WriteBuffer buffer = storage.createBuffer();
    storage
        .getDrafts()
        .addEntry(
            buffer,
            items.getFirst().index(),
            writer -> {
              for (Item item : items) {
                writer.startEntry(item.index());
                item.command().addRecords(storage, buffer, item.index(), item.draft(), writer);
              }
            });
    storage.getMain().setAppliedIndex(buffer, items.getLast().index());
    items.forEach(item -> item.treeWrite().join());
    buffer.writeRecords();
    items.forEach(item -> item.proposal().getOutcome().complete(Outcome.APPLIED));
    items.clear();
    ids.clear();
    keys.clear();
  }
}
