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
import java.util.List;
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

  /** A verification reads a peer's whole database. */
  private static final Duration VERIFICATION_INTERVAL = Duration.ofMinutes(5);

  /** Without a token, a peer identifies this store by its certificate. */
  private static final Caller STORE_CALLER = new Caller("store", Scope.READ, "");

  /** A log at its largest. */
  private static final long LOG_BYTES = 320 << 20;

  private final Path stateDirectory;
  private final long reserveBytes;
  private final StorePeers peers;
  private Deadline nextVerification = Deadline.after(Duration.ZERO);
  private @Nullable Thread monitor;
  private boolean isClosed;

  public SpaceRecovery(Path stateDirectory, long reserveBytes, StorePeers peers) {
    this.stateDirectory = stateDirectory;
    this.reserveBytes = reserveBytes;
    this.peers = peers;
  }

  /** Checks the space of the running store until {@link #close}. */
  public void startMonitor(ReplicatedLog log) {
    monitor =
        Thread.ofPlatform().name("piton-space-recovery").daemon().start(() -> monitorSpace(log));
  }

  private void monitorSpace(ReplicatedLog log) {
    try {
      while (true) {
        Thread.sleep(CHECK_INTERVAL);
        if (Files.exists(StoreRecovery.getDamagedDirectory(stateDirectory))) {
          if (log.lacksSnapshotSpace()
              || stateDirectory.toFile().getUsableSpace() < reserveBytes + LOG_BYTES) {
            deleteDamagedCopies();
          }
        }
      }
    } catch (InterruptedException | PitonException e) { // A status read reports an interrupt too.
      LOG.debug("the store is closing");
    }
  }

  /** Does nothing without proof. */
  void deleteDamagedCopies() {
    Path directory = StoreRecovery.getDamagedDirectory(stateDirectory);
    if (!Files.exists(directory) || !obtainProof()) {
      return;
    }
    synchronized (this) {
      if (!isClosed) { // After a close, the directory may receive a copy that the proof does not
        // cover.
        try {
          FileOperations.deleteRecursively(directory);
          LOG.warn("deleted directory={} for space, after verifying the other stores", directory);
        } catch (IOException e) {
          LOG.error("cannot delete directory={}", directory, e);
        }
      }
    }
  }

  private boolean obtainProof() {
    if (!nextVerification.isExpired()
        || !DiscardRule.allowsDeletion(this::readStatuses, this::verifyPeer)) {
      return false;
    }
    nextVerification = Deadline.after(Duration.ZERO);
    return true;
  }

  /** The pause lets busy followers reach the commit index of the previous read. */
  private List<NodeStatus> readStatuses() {
    Deadline.after(CHECK_INTERVAL.dividedBy(2)).sleepUntilExpired();
    return peers.readStatuses(peers.getNames());
  }

  private boolean verifyPeer(String name) {
    try {
      List<String> problems =
          VerificationReport.verifyStore(peers.getClient(name), STORE_CALLER, name, _ -> {})
              .problems();
      if (!problems.isEmpty()) {
        LOG.error(
            "the disk lacks space, but store={} is damaged too: {}", name, problems.getFirst());
      }
      return problems.isEmpty();
    } catch (IOException | PitonException e) {
      LOG.error("the disk lacks space, and store={} cannot be verified: {}", name, e.getMessage());
      return false;
    } finally {
      nextVerification = Deadline.after(VERIFICATION_INTERVAL);
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    if (monitor != null) {
      monitor.interrupt();
    }
  }
}
