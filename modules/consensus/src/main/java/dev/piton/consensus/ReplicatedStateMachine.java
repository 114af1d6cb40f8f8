package dev.piton.consensus;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * The deterministic state that a {@link ReplicatedLog} drives.
 *
 * <p>All callbacks except {@link #saveSnapshot} and {@link #onFatalError} run on the apply thread,
 * one at a time, and may start before {@code Replica.open} returns. They must not wait for a future
 * of the log. An exception from {@link #applyEntries} or {@link #loadSnapshot} is fatal.
 */
public interface ReplicatedStateMachine extends SnapshotVerifier {
  /**
   * Returns the index of the last entry in the machine's own persistent state, or 0. It is read at
   * start and after {@link #loadSnapshot}. Entries up to it are not delivered again, and a snapshot
   * that holds nothing newer is not loaded. The machine must write this index atomically with the
   * entries' effects, but need not sync either: the log replays what a crash lost.
   */
  long getAppliedIndex();

  /**
   * Returns false for a machine that keeps no state. Its replica stores entries and votes, but
   * serves nothing and saves no snapshot.
   */
  default boolean hasState() {
    return true;
  }

  /**
   * Returns the machine's record of its recent states, which replicas compare. Called once, at
   * start.
   */
  default StateHistory getStateHistory() {
    return new StateHistory();
  }

  /**
   * Returns the immutable record {@code key}, with which a peer repairs its snapshot. Runs on any
   * thread.
   */
  default byte[] readRecord(byte[] key, LogReader log) throws IOException {
    throw new IOException("the state machine serves no records");
  }

  /** Returns the oldest release that can apply this log, and so join it. It never blocks. */
  default int getMinPeerRelease() {
    return 0;
  }

  /** Applies committed entries. Indexes ascend, with gaps where Raft has entries of its own. */
  void applyEntries(List<CommittedEntry> entries) throws IOException;

  /**
   * This replica leads {@code term}, and every entry of an earlier leadership has been applied. A
   * term starts again after a leadership transfer that timed out.
   */
  void onLeaderStart(long term);

  /** This replica no longer accepts proposals. Pending ones may still commit. */
  void onLeaderStop();

  /**
   * Writes a consistent copy of the current state, its applied index included, into {@code
   * directory}, which does not exist yet, as a flat set of synced regular files: a RocksDB
   * checkpoint, for example. Runs on a background thread, concurrently with {@link #applyEntries}
   * but never with {@link #loadSnapshot}. The files must never be modified afterwards. A failure is
   * retried later.
   */
  void saveSnapshot(Path directory) throws IOException;

  /**
   * Replaces the whole state with the snapshot in {@code directory}, atomically with respect to a
   * crash. The log owns the directory: hard-link immutable files, and copy the others.
   */
  void loadSnapshot(Path directory) throws IOException;

  /**
   * The replica has stopped permanently, and the process should exit. Called at most once, on any
   * thread. After a {@link CorruptLogException}, discard the data directory and restart.
   */
  void onFatalError(Throwable cause);
}
