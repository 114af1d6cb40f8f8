package dev.piton.consensus.jraft;

import dev.piton.consensus.recovery.PeerState;
import dev.piton.consensus.recovery.RecoveryGate;
import dev.piton.consensus.transport.TransportClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a replica out of service while its state machine is behind its log. The recovery gate and
 * elections look only at the log, which a restarted replica receives much faster than it applies.
 *
 * <p>One thread calls {@link #checkBacklog}; {@link #hasCaughtUp} is thread-safe.
 */
final class ApplyBacklog {
  private static final Logger LOG = LoggerFactory.getLogger(ApplyBacklog.class);
  private static final Duration HANDOVER_INTERVAL = Duration.ofMillis(200);

  private final RaftNode raftNode;
  private final RaftStateMachine stateMachine;
  private final RecoveryGate gate;
  private final PendingReadIndexes reads;
  private final TransportClient client;
  private volatile CompletableFuture<Long> firstRead = new CompletableFuture<>();
  private long lastHandoverNanos = System.nanoTime();

  ApplyBacklog(
      RaftNode raftNode,
      RaftStateMachine stateMachine,
      RecoveryGate gate,
      PendingReadIndexes reads,
      TransportClient client) {
    this.raftNode = raftNode;
    this.stateMachine = stateMachine;
    this.gate = gate;
    this.reads = reads;
    this.client = client;
    firstRead.cancel(false);
  }

  /** Returns whether a read index has succeeded since the start. */
  boolean hasCaughtUp() {
    return firstRead.state() == CompletableFuture.State.SUCCESS;
  }

  /** The owner calls it periodically. */
  void checkBacklog() {
    if (firstRead.isCompletedExceptionally() && gate.isOpen()) {
      firstRead = reads.startRead();
    }
    long now = System.nanoTime();
    if (!raftNode.node.isLeader(false) || stateMachine.isLeading()) {
      lastHandoverNanos = now;
    } else if (now - lastHandoverNanos > HANDOVER_INTERVAL.toNanos()) {
      lastHandoverNanos = now;
      offerLeadership();
    }
  }

  /**
   * A leader serves nothing until it has applied its whole log, so a follower that has done so
   * takes over.
   */
  private void offerLeadership() {
    PeerState own = raftNode.readState(true);
    var offered = new AtomicBoolean();
    for (String peerId : own.membership().voterIds()) {
      if (own.leader() && !peerId.equals(raftNode.nodeId)) {
        var _ =
            gate.probePeer(peerId)
                .thenAccept(peer -> {
                  if (peer.recovered()
                      && !peer.passive()
                      && peer.term() == own.term()
                      && peer.appliedIndex() >= own.lastPosition().index()
                      && !stateMachine.isLeading()
                      && offered.compareAndSet(false, true)) {
                    requestElection(peerId, own);
                  }
                });
      }
    }
  }

  private void requestElection(String peerId, PeerState own) {
    LOG.info(
        "nodeId={} has appliedIndex={} of lastIndex={}, and hands leadership to peerId={}",
        raftNode.nodeId,
        own.appliedIndex(),
        own.lastPosition().index(),
        peerId);
    raftNode.requestElection(client, peerId, own.term());
  }
}
