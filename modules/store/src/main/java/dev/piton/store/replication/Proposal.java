package dev.piton.store.replication;

import dev.piton.store.entry.Outcome;
import dev.piton.store.entry.StoreCommand;
import dev.piton.store.storage.DerivedTrees;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Passes what the leader computed to its own state machine, and the outcome back. */
final class Proposal {
  private final StoreCommand entry;
  private final @Nullable DerivedTrees trees;
  private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();

  Proposal(StoreCommand entry, @Nullable DerivedTrees trees) {
    this.entry = entry;
    this.trees = trees;
  }

  StoreCommand getEntry() {
    return entry;
  }

  @Nullable DerivedTrees getTrees() {
    return trees;
  }

  /** The state machine completes it as soon as the entry is applied, ahead of the log's future. */
  CompletableFuture<Outcome> getOutcome() {
    return outcome;
  }
}
