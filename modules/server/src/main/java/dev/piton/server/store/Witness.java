package dev.piton.server.store;

import dev.piton.consensus.CommittedEntry;
import dev.piton.consensus.CorruptLogException;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.consensus.ReplicatedLogOptions;
import dev.piton.consensus.ReplicatedStateMachine;
import dev.piton.consensus.jraft.Replica;
import dev.piton.store.storage.CheckpointFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the Raft log of a store whose database is damaged. It votes, stores entries and passes them
 * on, so that intact stores can elect a leader and commit. Not thread-safe.
 */
final class Witness implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Witness.class);

  private @Nullable ReplicatedLog log;
  private StatelessMachine machine = new StatelessMachine();
  private boolean isLogDamaged;

  /**
   * Returns true unless the log is incomplete or has proved damaged, even if it cannot start now.
   */
  boolean hasIntactLog(ReplicatedLogOptions options) {
    return !isLogDamaged && Replica.hasCompleteLog(options);
  }

  /** Starts an intact log, again if it has failed. */
  void keepRunning(ReplicatedLogOptions options) {
    if (machine.hasFailed) {
      close();
    }
    if (log != null) {
      log.updateAddresses(options.voters());
    } else if (hasIntactLog(options)) {
      machine = new StatelessMachine();
      try {
        log = Replica.open(options, machine);
      } catch (IOException e) {
        isLogDamaged = e instanceof CorruptLogException;
        LOG.warn("the damaged store cannot vote: {}", e.getMessage());
      }
    }
  }

  @Override
  public void close() {
    if (log != null) {
      log.close();
      log = null;
    }
  }

  private static final class StatelessMachine implements ReplicatedStateMachine {
    private volatile boolean hasFailed;

    @Override
    public boolean hasState() {
      return false;
    }

    /** No entry or snapshot is newer, so none is delivered. */
    @Override
    public long getAppliedIndex() {
      return Long.MAX_VALUE;
    }

    @Override
    public void applyEntries(List<CommittedEntry> entries) {
      throw new UnsupportedOperationException("a witness has no state");
    }

    @Override
    public void onLeaderStart(long term) {}

    @Override
    public void onLeaderStop() {}

    @Override
    public void saveSnapshot(Path directory) {
      throw new UnsupportedOperationException("a witness has no state");
    }

    @Override
    public void loadSnapshot(Path directory) {
      throw new UnsupportedOperationException("a witness has no state");
    }

    @Override
    public void verifySnapshotFile(String name, Path file) throws IOException {
      CheckpointFiles.verifyFile(name, file);
    }

    @Override
    public void verifySnapshot(Path directory, long lastDataIndex) throws IOException {
      CheckpointFiles.verifyDirectory(directory, lastDataIndex);
    }

    @Override
    public void onFatalError(Throwable cause) {
      hasFailed = true;
    }
  }
}
