package dev.piton.consensus.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import dev.piton.consensus.CommittedEntry;
import dev.piton.consensus.CorruptLogException;
import dev.piton.consensus.ReplicatedStateMachine;
import dev.piton.consensus.jraft.Proposals.Proposal;
import dev.piton.consensus.jraft.workaround.CommitNotifier;
import dev.piton.consensus.storage.LogPosition;
import dev.piton.consensus.storage.RaftConfiguration;
import dev.piton.consensus.storage.SnapshotStore;
import dev.piton.consensus.storage.StoredSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drives a {@link ReplicatedStateMachine} from SOFAJRaft's apply thread. */
final class RaftStateMachine extends StateMachineAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(RaftStateMachine.class);
  private static final int MAX_BATCH_BYTES = 4 << 20;

  /** The approximate log bytes of an entry beyond its data. */
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  final CatchUpMargin catchUpMargin = new CatchUpMargin();
  private final ReplicatedStateMachine machine;
  private final RaftNode node;
  private final SnapshotStore snapshots;
  private final CommitNotifier commitNotifier;
  private final PendingReadIndexes reads;
  private final Lifecycle lifecycle;
  private final AtomicLong bytesSinceSnapshot = new AtomicLong();

  /** The machine's own applied index, which may be ahead of SOFAJRaft's. */
  private long machineIndex;

  /** The last data entry that SOFAJRaft has delivered, directly or in a snapshot. */
  private long lastDataIndex;

  private volatile boolean leading;
  private volatile @Nullable String snapshotError;

  RaftStateMachine(
      ReplicatedStateMachine machine,
      RaftNode node,
      SnapshotStore snapshots,
      CommitNotifier commitNotifier,
      PendingReadIndexes reads,
      Lifecycle lifecycle) {
    this.machine = machine;
    this.node = node;
    this.snapshots = snapshots;
    this.commitNotifier = commitNotifier;
    this.reads = reads;
    this.lifecycle = lifecycle;
    machineIndex = machine.getAppliedIndex();
  }

  /** Thread-safe. */
  long getBytesSinceSnapshot() {
    return machine.hasState() ? bytesSinceSnapshot.get() : 0;
  }

  /** Returns the bytes since the last snapshot if the last save failed, or else 0. Thread-safe. */
  long getUnsavedBytes() {
    return snapshotError == null ? 0 : bytesSinceSnapshot.get();
  }

  /** Returns why the last download was refused or the last save failed, or null. Thread-safe. */
  @Nullable String getSnapshotError() {
    String downloadError = snapshots.getDownloadError();
    return downloadError != null ? downloadError : snapshotError;
  }

  /** Returns whether the machine has been told that it leads. Thread-safe. */
  boolean isLeading() {
    return leading;
  }

  @Override
  public void onApply(Iterator iterator) {
    snapshots.recordDeliveredEntry();
    try {
      while (iterator.hasNext() && !lifecycle.isStopped()) {
        applyBatch(iterator);
      }
    } catch (IOException | RuntimeException | Error e) {
      lifecycle.reportFatalError(e);
    }
    if (lifecycle.isStopped()) {
      // Prevents a snapshot at an index that the machine has not applied.
      iterator.setErrorAndRollback(1, new Status(RaftError.ESTOP, "the replica has stopped"));
    }
  }

  private void applyBatch(Iterator iterator) throws IOException {
    List<CommittedEntry> entries = new ArrayList<>();
    List<@Nullable Proposal> proposals = new ArrayList<>();
    long batchBytes = 0;
    for (; iterator.hasNext() && batchBytes < MAX_BATCH_BYTES; iterator.next()) {
      ByteBuffer data = iterator.getData();
      catchUpMargin.recordEntry(data.remaining());
      batchBytes += data.remaining() + ENTRY_OVERHEAD_BYTES;
      lastDataIndex = iterator.getIndex();
      if (lastDataIndex > machineIndex) {
        var proposal = (Proposal) iterator.done();
        Object attachment = proposal == null ? null : proposal.attachment;
        entries.add(new CommittedEntry(lastDataIndex, toByteArray(data), attachment));
        proposals.add(proposal);
      }
    }
    bytesSinceSnapshot.addAndGet(batchBytes);
    if (entries.isEmpty()) {
      return;
    }
    Proposal lastProposal = proposals.getLast();
    if (lastProposal != null) {
      commitNotifier.recordCommit(lastProposal.term, lastDataIndex);
    }
    machine.applyEntries(List.copyOf(entries));
    machineIndex = lastDataIndex;
    for (int i = 0; i < entries.size(); i++) {
      Proposal proposal = proposals.get(i);
      if (proposal != null) {
        proposal.succeed(entries.get(i).index());
      }
    }
  }

  static byte[] toByteArray(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(buffer.position(), bytes);
    return bytes;
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    SnapshotMeta meta = writer.getCurrentMeta();
    var position = new LogPosition(meta.getLastIncludedTerm(), meta.getLastIncludedIndex());
    var membership =
        new RaftConfiguration(
            parseNodeIds(meta.getPeersList()), parseNodeIds(meta.getOldPeersList()));
    long dataIndex = lastDataIndex;
    long coveredBytes = bytesSinceSnapshot.get();
    Runnable save =
        () -> {
          Status status = new Status(RaftError.EAGAIN, "the snapshot failed");
          try {
            snapshots.saveSnapshot(machine, position, dataIndex, membership);
            bytesSinceSnapshot.addAndGet(-coveredBytes);
            status = Status.OK();
            snapshotError = null;
          } catch (CorruptLogException e) {
            lifecycle.reportFatalError(e);
          } catch (IOException | RuntimeException e) {
            snapshotError = e.toString();
            LOG.warn("saving the snapshot of index={} failed", position.index(), e);
          } finally {
            done.run(status);
          }
        };
    Thread.ofPlatform().daemon().name("raft-snapshot-save").start(save);
  }

  private static List<String> parseNodeIds(List<String> peerIds) {
    return PeerIds.toNodeIds(peerIds.stream().map(PeerId::parsePeer).toList());
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    // SOFAJRaft never closes the reader of a downloaded snapshot.
    try (reader) {
      StoredSnapshot snapshot = ((RaftSnapshotReader) reader).snapshot;
      lastDataIndex = snapshot.getLastDataIndex();
      if (machineIndex < lastDataIndex) {
        machine.loadSnapshot(snapshot.getVerifiedFiles(machine));
        machineIndex = machine.getAppliedIndex();
        if (machineIndex < lastDataIndex) {
          throw new IllegalStateException(
              "appliedIndex=" + machineIndex + " after loading snapshot " + snapshot.getPosition());
        }
      }
      bytesSinceSnapshot.set(0);
      snapshotError = null;
      snapshots.recordLoad();
      return true;
    } catch (IOException | RuntimeException | Error e) {
      lifecycle.reportFatalError(e);
      return false;
    }
  }

  @Override
  public void onLeaderStart(long term) {
    if (!machine.hasState()) {
      return; // ApplyBacklog hands leadership to a follower once that has applied the log.
    }
    if (machineIndex > lastDataIndex) {
      // A leader has every committed entry. Continuing would assign used indexes to new entries.
      lifecycle.reportFatalError(
          new IllegalStateException(
              "the state machine has appliedIndex=%d, but the leader's log ends at index=%d"
                  .formatted(machineIndex, lastDataIndex)));
    } else if (!lifecycle.isStopped() && !node.isOutgoingLeader()) {
      LOG.info("nodeId={} leads term={}", node.nodeId, term);
      leading = true;
      runCallback(() -> machine.onLeaderStart(term));
    }
  }

  @Override
  public void onLeaderStop(Status status) {
    if (leading) {
      LOG.info("nodeId={} stops leading: {}", node.nodeId, status.getErrorMsg());
      leading = false;
      runCallback(machine::onLeaderStop);
    }
    reads.failPendingReads("the leader stepped down");
  }

  @Override
  public void onStopFollowing(LeaderChangeContext context) {
    reads.failPendingReads("the leader changed");
  }

  @Override
  public void onError(RaftException error) {
    lifecycle.reportFatalError(new IOException("Raft stopped: " + error.getStatus(), error));
  }

  private void runCallback(Runnable callback) {
    try {
      callback.run();
    } catch (RuntimeException | Error e) {
      lifecycle.reportFatalError(e);
    }
  }
}
