package dev.piton.api.visibility;

import static dev.piton.api.visibility.VisibilityFixtures.convertMillis;
import static dev.piton.api.visibility.VisibilityFixtures.createTip;

import dev.piton.api.Tip;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Raft as one committed log and one true leader. A store learns of an entry, and so of an election,
 * after a delay of its own. A deposed leader therefore acts as the leader until it catches up.
 */
final class SimulatedRaft {
  /** The first entry of a term has neither {@code tip} nor {@code policy}. */
  record Entry(
      long term, SimulatedStore leader, @Nullable Tip tip, @Nullable PolicyRecord policy) {}

  private final EventLoop loop;
  private final List<SimulatedStore> stores = new ArrayList<>();
  private final List<Entry> log = new ArrayList<>();
  private long sequence;

  SimulatedRaft(EventLoop loop) {
    this.loop = loop;
    loop.repeatTask(convertMillis(100), this::sendCommitIndex);
  }

  void addStore(SimulatedStore store) {
    stores.add(store);
  }

  SimulatedStore getLeader() {
    return log.getLast().leader();
  }

  Entry getEntry(int index) {
    return log.get(index);
  }

  int getEntryCount() {
    return log.size();
  }

  void electLeader(SimulatedStore store) {
    commitEntry(new Entry(log.isEmpty() ? 1 : log.getLast().term() + 1, store, null, null));
  }

  void proposeBatch(long term) {
    proposeEntry(
        term,
        () -> {
          sequence += 1 + loop.drawUpTo(2);
          commitEntry(new Entry(term, getLeader(), createTip(sequence), null));
        });
  }

  void proposePolicy(long term, PolicyRecord policy) {
    proposeEntry(term, () -> commitEntry(new Entry(term, getLeader(), null, policy)));
  }

  /** Returns the time of one exchange between stores. */
  long drawDelayNanos() {
    return loop.drawUpTo(convertMillis(loop.drawChance(0.002) ? 400 : 2));
  }

  private void proposeEntry(long term, Runnable commit) {
    loop.scheduleTask(
        drawDelayNanos(),
        () -> {
          if (log.getLast().term() == term) {
            commit.run();
          }
        });
  }

  private void commitEntry(Entry entry) {
    log.add(entry);
    sendCommitIndex();
  }

  private void sendCommitIndex() {
    int entryCount = log.size();
    for (SimulatedStore store : stores) {
      store.getMachine().runAfter(drawDelayNanos(), () -> store.applyEntries(entryCount));
    }
  }
}
