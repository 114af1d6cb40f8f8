package dev.piton.server.store;

import dev.piton.api.Deadline;
import dev.piton.consensus.LeaderPreference;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.io.BackgroundThreads;
import dev.piton.model.PitonException;
import dev.piton.server.endpoint.NodeStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves leadership away from a store that is stopping, or that has a {@link HandoverReason}, and
 * tells the log whether this store should receive it. Thread-safe.
 */
public final class LeadershipHandover implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LeadershipHandover.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  /** Limits the rotation if the work of leading is what makes each store lag. */
  private static final Duration MIN_LAG_HANDOVER_INTERVAL = Duration.ofSeconds(30);

  /** The other stores. */
  public interface Peers {
    Set<String> getNames();

    /** Returns the status of each of the named peers that responds. */
    List<NodeStatus> readStatuses(Collection<String> names);

    /** Returns whether this store is in the configured region of the leader. */
    boolean isInLeaderRegion();
  }

  private final ReplicatedLog log;
  private final Supplier<NodeStatus> statusSource;
  private final Peers peers;
  private final Thread monitor;
  private volatile boolean isStopping;

  /** Only {@link #monitor} uses it. */
  private Deadline nextLagHandover = Deadline.after(Duration.ZERO);

  public LeadershipHandover(ReplicatedLog log, Peers peers, Supplier<NodeStatus> statusSource) {
    this.log = log;
    this.statusSource = statusSource;
    this.peers = peers;
    monitor = BackgroundThreads.startLoop("piton-handover", this::monitorStatus);
  }

  /** Does nothing unless this store leads. A null {@code storeName} lets Raft choose. */
  private void transferLeadership(@Nullable String storeName) throws InterruptedException {
    if (statusSource.get().leader() && !peers.getNames().isEmpty()) {
      try {
        log.transferLeadership(storeName).get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      } catch (ExecutionException | TimeoutException e) {
        LOG.warn("no other store took over leadership: {}", e.toString());
      }
    }
  }

  private void monitorStatus() {
    while (!Thread.currentThread().isInterrupted()) {
      checkUntilFailure();
    }
  }

  private void checkUntilFailure() {
    try {
      while (true) {
        Thread.sleep(CHECK_INTERVAL);
        NodeStatus status = statusSource.get();
        log.setLeaderPreference(getPreference(status));
        HandoverReason reason = HandoverReason.findReason(status).orElse(null);
        if (reason != null && status.leader()) {
          transferToSuccessor(status, reason);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (PitonException e) { // A status read reports an interrupt too.
      LOG.debug("cannot check the leader's health", e);
    }
  }

  private LeaderPreference getPreference(NodeStatus status) {
    if (isStopping || !HandoverReason.isFitToLead(status, log.isLeaderUnreachable())) {
      return LeaderPreference.UNFIT;
    }
    return peers.isInLeaderRegion() ? LeaderPreference.PREFERRED : LeaderPreference.NORMAL;
  }

  /** Hands over if this store leads, and takes leadership from no other store afterwards. */
  public void prepareShutdown() throws InterruptedException {
    isStopping = true;
    log.setLeaderPreference(LeaderPreference.UNFIT);
    transferLeadership(null);
  }

  private void transferToSuccessor(NodeStatus status, HandoverReason reason)
      throws InterruptedException {
    boolean isLagging = reason == HandoverReason.COMMIT_LAG;
    if (isLagging && !nextLagHandover.isExpired()) {
      return;
    }
    List<NodeStatus> peerStatuses = peers.readStatuses(peers.getNames());
    if (reason == HandoverReason.CLOCK_SKEW && peerStatuses.isEmpty()) {
      // By such a clock the peers' certificates may be invalid, so only open connections work.
      transferLeadership(null);
      LOG.warn("{}; handing leadership to any store", reason.getDescription());
    }
    for (String name : reason.selectSuccessors(status, peerStatuses)) {
      if (isStillDue(reason)) {
        // Logged afterwards, because the log file may be on the stalled disk.
        transferLeadership(name);
        LOG.warn("{}; handing leadership to store={}", reason.getDescription(), name);
        if (isLagging) {
          nextLagHandover = Deadline.after(MIN_LAG_HANDOVER_INTERVAL);
        }
      }
    }
  }

  /**
   * A reason may end while the peers respond: a new cluster's leader is not ready until it has a
   * history. A lag is exempt, since it ends with each slow write.
   */
  private boolean isStillDue(HandoverReason reason) {
    NodeStatus status = statusSource.get();
    return status.leader()
        && (reason == HandoverReason.COMMIT_LAG || HandoverReason.findReason(status).isPresent());
  }

  @Override
  public void close() {
    monitor.interrupt();
  }
}
