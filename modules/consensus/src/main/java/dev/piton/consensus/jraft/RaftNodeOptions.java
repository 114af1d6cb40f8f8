package dev.piton.consensus.jraft;

import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.ElectionPriority;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import dev.piton.consensus.ReplicatedLogOptions;
import dev.piton.consensus.jraft.workaround.CommitNotifier;
import dev.piton.consensus.jraft.workaround.ElectionTimeout;
import dev.piton.consensus.jraft.workaround.Elections;
import dev.piton.consensus.storage.ReplicaStorage;
import dev.piton.consensus.transport.TransportClient;
import java.util.Map;

/** SOFAJRaft's settings. They also carry the transport to its process-wide RPC factory. */
final class RaftNodeOptions extends NodeOptions {
  /** SOFAJRaft abandons a transfer after the election timeout, or this if bound at its start. */
  static final ScopedValue<Integer> TRANSFER_TIMEOUT_MILLIS = ScopedValue.newInstance();

  private static final long MIN_MEMORY_LOG_BYTES = 2L * Proposals.MAX_PENDING_BYTES;

  final TransportClient client;
  final CommitNotifier commitNotifier;
  final Elections elections;
  final ElectionTimeout electionTimeout;

  RaftNodeOptions(
      ReplicatedLogOptions options,
      ReplicaStorage storage,
      TransportClient client,
      CommitNotifier commitNotifier,
      RaftNode node) {
    this.elections = node.elections;
    electionTimeout = node.electionTimeout;
    this.client = client;
    this.commitNotifier = commitNotifier;
    setInitialConf(
        new Configuration(
            options.voters().stream().map(voter -> PeerIds.toPeerId(voter.nodeId())).toList()));
    setServiceFactory(new StorageFactory(storage, client, node));
    setSnapshotUri(options.dataDirectory().toString());
    setSnapshotIntervalSecs(0); // RaftStateMachine triggers snapshots by log bytes.
    setRpcInstallSnapshotTimeout(Integer.MAX_VALUE); // Heartbeats on its connection detect failure.
    setElectionPriority(ElectionPriority.NotElected); // Until the recovery gate opens.

    setDisableCli(true);
    setTimerPoolSize(2);
    setRpcProcessorThreadPoolSize(3);

    RaftOptions raft = getRaftOptions();
    raft.setMaxElectionDelayMs(getElectionTimeoutMs());
    raft.setApplyBatch(256);
    raft.setMaxAppendBufferSize(4 << 20);
    raft.setMaxReplicatorInflightMsgs(16);
    // Entries stay in memory until they are applied. A new leader commits nothing until a majority
    // has its whole log since its snapshot, so this must exceed snapshotThresholdBytes.
    raft.setMaxLogsInMemoryBytes(
        Math.max(2 * options.snapshotThresholdBytes(), MIN_MEMORY_LOG_BYTES));
  }

  /**
   * SOFAJRaft reads it at each check for a heartbeat timeout. Its timers keep the period of the
   * start.
   */
  @Override
  public int getElectionTimeoutMs() {
    return TRANSFER_TIMEOUT_MILLIS.orElse(electionTimeout.getMillis());
  }

  /**
   * How long a leader tolerates an unresponsive majority before it steps down. No read uses a
   * lease, so this can exceed the election timeout: late responses on a loaded machine then cause
   * no election.
   */
  @Override
  public int getLeaderLeaseTimeoutMs() {
    return 2 * getElectionTimeoutMs();
  }

  /** SOFAJRaft reads it again after each election timeout of a catch-up. */
  @Override
  public int getCatchupMargin() {
    return ((RaftStateMachine) getFsm()).catchUpMargin.getEntryCount();
  }

  /** Sets the properties that SOFAJRaft reads once, when its classes load. */
  static void setLibraryDefaults() {
    Map.of(
            // Sizes the pools' cores. One Raft group needs few threads.
            "jraft.available_processors", "2",
            "jraft.append.entries.threads.send", "2",
            // These pools reject tasks when full, which would stall replication.
            "jraft.closure.threadpool.size.max", "1024",
            "jraft.internal.closure.threadpool.size.max", "1024",
            "jraft.rpc.closure.threadpool.size.max", "1024",
            // Each thread would retain up to 256 buffers of 4 MiB.
            "jraft.max_collector_size_per_thread", "0")
        .forEach(System.getProperties()::putIfAbsent);
  }

  private record StorageFactory(ReplicaStorage storage, TransportClient client, RaftNode node)
      implements JRaftServiceFactory {
    @Override
    public LogStorage createLogStorage(String uri, RaftOptions raftOptions) {
      return node.createLogStorage();
    }

    @Override
    public SnapshotStorage createSnapshotStorage(NodeOptions nodeOptions) {
      return new RaftSnapshotStorage(storage.snapshots, new RaftLogReader(storage.log), client);
    }

    @Override
    public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions raftOptions) {
      return node.createTermStorage();
    }

    @Override
    public LogEntryCodecFactory createLogEntryCodecFactory() {
      return RaftEntry.CODEC;
    }
  }
}
