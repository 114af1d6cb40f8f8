package dev.piton.server.store;

import dev.piton.api.Deadline;
import dev.piton.consensus.CommittedEntry;
import dev.piton.consensus.CorruptLogException;
import dev.piton.consensus.LogReader;
import dev.piton.consensus.ReplicatedLogOptions;
import dev.piton.consensus.ReplicatedStateMachine;
import dev.piton.consensus.jraft.Replica;
import dev.piton.consensus.recovery.PeerState;
import dev.piton.consensus.storage.LogPosition;
import dev.piton.consensus.storage.ReplicaFiles;
import dev.piton.model.PitonException;
import dev.piton.store.archive.BucketOptions;
import dev.piton.store.replication.CommitProof;
import dev.piton.store.replication.LoggedWrites;
import dev.piton.store.replication.SnapshotRebuild;
import dev.piton.store.storage.CheckpointFiles;
import dev.piton.store.storage.DatabaseMerge;
import dev.piton.store.storage.ObjectExchange;
import dev.piton.store.storage.StorageVerifier;
import dev.piton.store.storage.WriteRetention;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the Raft log of a store whose database is damaged. It votes, stores entries and passes them
 * on, so that intact stores can elect a leader and commit. Not thread-safe.
 */
final class Witness implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Witness.class);

  private @Nullable Replica log;
  private final Path databaseDirectory;
  private final Path retainedDirectory;
  private final Path repairDirectory;
  private final ReplicaFiles replicaFiles;
  private final BucketOptions.@Nullable Opener bucket;
  private StatelessMachine machine = new StatelessMachine();
  private boolean isLogDamaged;
  private long commitIndex;
  private @Nullable LogPosition salvagedPosition;
  private Deadline nextRepair = Deadline.after(Duration.ZERO);

  Witness(Path stateDirectory) {
    this(stateDirectory, null);
  }

  Witness(Path stateDirectory, BucketOptions.@Nullable Opener bucket) {
    this.bucket = bucket;
    databaseDirectory =
        StorageVerifier.getCheckpointDirectory(StoreSettings.getDatabaseDirectory(stateDirectory));
    replicaFiles = new ReplicaFiles(StoreSettings.getLogDirectory(stateDirectory));
    repairDirectory = StoreSettings.getCheckpointsDirectory(stateDirectory).resolve("repair");
    retainedDirectory =
        WriteRetention.getDirectory(StoreSettings.getDatabaseDirectory(stateDirectory));
  }

  /**
   * Returns true unless the log is incomplete or has proved damaged, even if it cannot start now.
   */
  boolean hasIntactLog(ReplicatedLogOptions options) {
    return !isLogDamaged && Replica.hasCompleteLog(options);
  }

  boolean isLogDamaged() {
    return isLogDamaged;
  }

  /**
   * Returns whether the readable entries of a log that cannot run go beyond all of {@code peers}.
   */
  boolean isAheadOf(Collection<PeerState> peers) {
    LogPosition position = salvagedPosition;
    return position != null
        && position.index() > 0
        && peers.stream().noneMatch(peer -> peer.lastPosition().isAtLeast(position));
  }

  /** Starts an intact log, again if it has failed. */
  void keepRunning(ReplicatedLogOptions options) {
    if (log != null) {
      commitIndex = Math.max(commitIndex, log.getStatus().commitIndex());
    }
    if (log != null && machine.failure != null) {
      if (machine.failure instanceof CorruptLogException && nextRepair.isExpired()) {
        repairSnapshot(options, log);
      }
      close();
    }
    if (log != null) {
      log.updateAddresses(options.voters());
    } else if (hasIntactLog(options)) {
      machine = new StatelessMachine();
      try {
        salvagedPosition = Replica.salvageLog(options);
        log = Replica.open(options, machine);
      } catch (IOException e) {
        isLogDamaged = e instanceof CorruptLogException;
        LOG.warn("the damaged store cannot vote: {}", e.getMessage());
      }
    }
  }

  /**
   * It runs only when no other store may be able to send a snapshot. It serves its own records to
   * other witnesses until it closes its log.
   */
  private boolean repairSnapshot(ReplicatedLogOptions options, Replica currentLog) {
    long startNanos = System.nanoTime();
    try {
      new SnapshotRepair(options, databaseDirectory, repairDirectory, bucket)
          .repairSnapshot(currentLog, commitIndex);
      return true;
    } catch (IOException e) {
      LOG.warn("the damaged store cannot repair its snapshot: {}", e.getMessage());
      return false;
    } finally {
      // A repair reads the whole snapshot, and the store may not vote meanwhile.
      nextRepair = Deadline.after(Duration.ofNanos(4 * (System.nanoTime() - startNanos)));
    }
  }

  /**
   * Returns whether its snapshot and its log can now replace the database. The log is then closed.
   * It is for a cluster in which no store has an intact database to send.
   */
  boolean prepareReplay(ReplicatedLogOptions options) throws IOException {
    Replica current = log;
    if (current == null || machine.failure != null || !nextRepair.isExpired()) {
      return false;
    }
    boolean isReady =
        replicaFiles.findSnapshot().isPresent()
            ? repairSnapshot(options, current)
            : replicaFiles.hasWholeLog();
    close(); // A repair may have closed it, and keepRunning starts it again.
    return isReady;
  }

  @Override
  public void close() {
    if (log != null) {
      log.close();
      log = null;
    }
  }

  private final class StatelessMachine implements ReplicatedStateMachine {
    private volatile @Nullable Throwable failure;

    @Override
    public byte[] readRecord(byte[] key, LogReader entries) throws IOException {
      if (ObjectExchange.isRequest(key)) {
        List<Path> databases =
            Stream.concat(Stream.of(databaseDirectory), replicaFiles.findSnapshot().stream())
                .toList();
        return ObjectExchange.handleRequest(
            key, SnapshotRebuild.listObjectSources(databases, entries));
      }
      try {
        return readRecord(databaseDirectory, key, entries);
      } catch (IOException | PitonException e) {
        return readRecord(
            replicaFiles.findSnapshot().orElseThrow(() -> new IOException(e)), key, entries);
      }
    }

    private static byte[] readRecord(Path files, byte[] key, LogReader entries) throws IOException {
      if (CommitProof.isRequest(key)) {
        return CommitProof.handleRequest(
            key, entries, DatabaseMerge.readState(files).appliedIndex());
      }
      return DatabaseMerge.isRequest(key)
          ? DatabaseMerge.handleRequest(files, key)
          : CheckpointFiles.readRecord(files, key);
    }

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

    /** Its database stays, but may be unreadable, so every entry counts as unapplied. */
    @Override
    public void prepareReplacement(Path directory, long lastDataIndex, LogReader entries)
        throws IOException {
      LoggedWrites.retainEntries(retainedDirectory, directory, entries.streamEntriesAfter(0));
    }

    @Override
    public void onFatalError(Throwable cause) {
      failure = cause;
    }
  }
}
