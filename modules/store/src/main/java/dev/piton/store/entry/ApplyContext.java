package dev.piton.store.entry;

import dev.piton.store.storage.DerivedTrees;
import dev.piton.store.storage.DraftIndexWriter;
import dev.piton.store.storage.StateSummary;
import dev.piton.store.storage.Storage;
import dev.piton.store.storage.WriteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What one entry is applied with. Only the apply thread uses it. */
public final class ApplyContext {
  private final Storage storage;
  private final StateSummary summary;
  private final long index;
  private final @Nullable DerivedTrees leaderTrees;
  private final WriteBuffer buffer;
  private boolean isSummaryChanged;

  public ApplyContext(
      Storage storage, StateSummary summary, long index, @Nullable DerivedTrees leaderTrees) {
    this.storage = storage;
    this.summary = summary;
    this.index = index;
    this.leaderTrees = leaderTrees;
    this.buffer = storage.createBuffer();
  }

  /** Returns the state before this entry. */
  public Storage getStorage() {
    return storage;
  }

  /** Returns the summary of the state before this entry. */
  public StateSummary getSummary() {
    return summary;
  }

  /** Returns this entry's index in the log. */
  public long getIndex() {
    return index;
  }

  /** Returns the trees that this replica derived when it proposed the entry, if it did. */
  public @Nullable DerivedTrees getLeaderTrees() {
    return leaderTrees;
  }

  public WriteBuffer getBuffer() {
    return buffer;
  }

  /** Runs {@code writer} on the draft index, with the event ids of this entry. */
  public void updateDrafts(Consumer<DraftIndexWriter> writer) {
    storage.getDrafts().addEntry(buffer, index, writer);
  }

  /** Has the state machine read its {@link StateSummary} again, once the buffer is written. */
  public void markSummaryChanged() {
    isSummaryChanged = true;
  }

  public boolean isSummaryChanged() {
    return isSummaryChanged;
  }
}
