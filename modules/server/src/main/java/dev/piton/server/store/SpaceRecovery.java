package dev.piton.server.store;

import dev.piton.api.Caller;
import dev.piton.api.Deadline;
import dev.piton.api.Scope;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.io.FileOperations;
import dev.piton.model.PitonException;
import dev.piton.server.backup.VerificationReport;
import dev.piton.server.endpoint.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes an old copy of the state when a recovery does not fit beside it, and the peers prove that
 * it is not the last.
 */
public final class SpaceRecovery implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SpaceRecovery.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(10);

  /** Without a token, a peer identifies this store by its certificate. */
  private static final Caller STORE_CALLER = new Caller("store", Scope.READ, "");

  /** A log at its largest. */
  private static final long LOG_BYTES = 320 << 20;

  /** Stops a lagging store, whose state can be deleted once it is closed. */
  public static final class StateTooLargeException extends IOException {
    private static final long serialVersionUID = 1;
    private final long comparedIndex;

    private StateTooLargeException(long comparedIndex) {
      super(
          "the leader's snapshot does not fit beside this store's state, which the other stores contain");
      this.comparedIndex = comparedIndex;
    }

    /** The log goes too, since a store must not vote with it once its database is gone. */
    public void deleteState(Path stateDirectory) throws IOException {
      StateCopy.ofCurrentState(stateDirectory).deleteThrough(comparedIndex);
      LOG.warn(
          "deleted the lagging state in directory={} for space, after verifying the other stores",
          stateDirectory);
    }
  }

  @FunctionalInterface
  private interface SpaceCheck {
    /** Throws if a deletion through {@code comparedIndex} would not help. */
    void checkSpace(long comparedIndex) throws IOException;
  }

  private final Path stateDirectory;
  private final long reserveBytes;
  private final StorePeers peers;
  private final Map<StateCopy, Deadline> nextAttempts = new HashMap<>();
  private @Nullable Thread monitor;
  private boolean isClosed;

  public SpaceRecovery(Path stateDirectory, long reserveBytes, StorePeers peers) {
    this.stateDirectory = stateDirectory;
    this.reserveBytes = reserveBytes;
    this.peers = peers;
  }

  /** Frees the space of a deletion that a crash interrupted. */
  public static void finishDeletion(Path stateDirectory) throws IOException {
    StateCopy.ofCurrentState(stateDirectory).emptyTrash();
  }

  /**
   * Checks the space of the running store until {@link #close}.
   *
   * @param stopHandler receives a {@link StateTooLargeException}
   */
  public void startMonitor(ReplicatedLog log, Consumer<Throwable> stopHandler) {
    monitor =
        Thread.ofPlatform()
            .name("piton-space-recovery")
            .daemon()
            .start(() -> monitorSpace(log, stopHandler));
  }

  private void monitorSpace(ReplicatedLog log, Consumer<Throwable> stopHandler) {
    try {
      while (true) {
        Thread.sleep(CHECK_INTERVAL);
        boolean lacksSpace = log.getOversizedSnapshotBytes() > 0;
        if ((lacksSpace || stateDirectory.toFile().getUsableSpace() < reserveBytes + LOG_BYTES)
            && deleteDamagedCopies()) {
          Thread.sleep(RETRY_INTERVAL); // The next download shows whether that was enough.
        } else if (lacksSpace) {
          stopIfReplaceable(log, stopHandler);
        }
      }
    } catch (InterruptedException | PitonException e) { // A status read reports an interrupt too.
      LOG.debug("the store is closing");
    }
  }

  private void stopIfReplaceable(ReplicatedLog log, Consumer<Throwable> stopHandler) {
    StateCopy copy = StateCopy.ofCurrentState(stateDirectory);
    OptionalLong index =
        obtainProof(
            copy,
            comparedIndex -> {
              long missingBytes =
                  log.getOversizedSnapshotBytes()
                      + LOG_BYTES
                      - copy.measureFreedBytes(comparedIndex)
                      - stateDirectory.toFile().getUsableSpace();
              if (missingBytes > 0) {
                throw new IOException(
                    "even without it, the snapshot and its log would lack missing_bytes="
                        + missingBytes);
              }
            });
    if (index.isPresent() && log.getOversizedSnapshotBytes() > 0 && !log.isDiverged()) {
      stopHandler.accept(new StateTooLargeException(index.getAsLong()));
    }
  }

  /** Returns whether it deleted any. Does nothing without proof. */
  boolean deleteDamagedCopies() {
    boolean hasDeleted = false;
    try {
      for (StateCopy copy : StateCopy.listDamagedCopies(stateDirectory)) {
        OptionalLong index = obtainProof(copy, _ -> {});
        if (index.isPresent()) {
          deleteDamagedCopy(copy, index.getAsLong());
          hasDeleted = true;
        }
      }
    } catch (IOException e) {
      LOG.error("cannot delete a damaged copy beside directory={}", stateDirectory, e);
    }
    return hasDeleted;
  }

  private synchronized void deleteDamagedCopy(StateCopy copy, long comparedIndex)
      throws IOException {
    if (isClosed) {
      return; // The path may have received a copy that the proof does not cover.
    }
    copy.deleteThrough(comparedIndex);
    Path parent = StoreRecovery.getDamagedDirectory(stateDirectory);
    if (Files.exists(parent) && FileOperations.listDirectory(parent).isEmpty()) {
      Files.delete(parent);
    }
    LOG.warn("deleted directory={} for space, after verifying the other stores", copy.directory());
  }

  /** Returns the log index through which a verified majority has every write of {@code copy}. */
  private OptionalLong obtainProof(StateCopy copy, SpaceCheck spaceCheck) {
    if (!nextAttempts.getOrDefault(copy, Deadline.after(Duration.ZERO)).isExpired()) {
      return OptionalLong.empty();
    }
    Queue<Long> comparedIndexes = new ConcurrentLinkedQueue<>();
    long startNanos = System.nanoTime();
    boolean isProved =
        DiscardRule.allowsDeletion(
            this::readStatuses,
            name -> {
              try {
                long index = copy.compareWithPeer(peers.getClient(name), name);
                spaceCheck.checkSpace(index);
                comparedIndexes.add(index);
                List<String> problems =
                    VerificationReport.verifyStore(
                            peers.getClient(name), STORE_CALLER, name, false, _ -> {})
                        .problems();

                if (!problems.isEmpty()) {
                  throw new IOException("it is damaged: " + problems.getFirst());
                }
                return true;
              } catch (IOException | RuntimeException e) {

                LOG.error(
                    "the disk lacks space, but directory={} stays after a check of store={}: {}",
                    copy.directory(),
                    name,
                    e.getMessage());
                return false;
              }
            });
    // A verification reads a peer's whole database, so attempts take at most a fifth of the time.
    nextAttempts.put(copy, Deadline.after(Duration.ofNanos(4 * (System.nanoTime() - startNanos))));
    return isProved ? OptionalLong.of(Collections.min(comparedIndexes)) : OptionalLong.empty();
  }

  /** The pause lets busy followers reach the commit index of the previous read. */
  private List<NodeStatus> readStatuses() {
    Deadline.after(CHECK_INTERVAL.dividedBy(2)).sleepUntilExpired();
    return peers.readStatuses(peers.getNames());
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    if (monitor != null) {
      monitor.interrupt();
    }
  }
}
