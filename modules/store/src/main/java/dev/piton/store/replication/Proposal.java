package dev.piton.store.replication;

import dev.piton.store.storage.DerivedTrees;
import org.jspecify.annotations.Nullable;

/** Passes what the leader computed to its own state machine, and the outcome back. */
final class Proposal {
  private final LogEntry entry;
  private final @Nullable DerivedTrees trees;
  private volatile boolean isApplied;

  Proposal(LogEntry entry, @Nullable DerivedTrees trees) {
    this.entry = entry;
    this.trees = trees;
  }

  LogEntry getEntry() {
    return entry;
  }

  @Nullable DerivedTrees getTrees() {
    return trees;
  }

  void markApplied() {
    isApplied = true;
  }

  boolean isApplied() {
    return isApplied;
  }
}
