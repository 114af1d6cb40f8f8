package dev.piton.consensus.jraft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.consensus.ReplicatedLogOptions;
import dev.piton.consensus.storage.RaftConfiguration;
import dev.piton.consensus.storage.ReplicaStorage;
import dev.piton.consensus.storage.SegmentedLog;
import dev.piton.consensus.storage.StoredEntry;
import java.io.IOException;
import java.util.List;

/** Writes logs in states that a running cluster passes too quickly to be stopped in. */
public final class TestLogs {
  private TestLogs() {}

  public static StoredEntry createConfiguration(long index, RaftConfiguration membership) {
    var entry = new LogEntry(EntryType.ENTRY_TYPE_CONFIGURATION);
    entry.setId(new LogId(index, 1));
    entry.setPeers(membership.voterIds().stream().map(PeerIds::toPeerId).toList());
    entry.setOldPeers(membership.oldVoterIds().stream().map(PeerIds::toPeerId).toList());
    return new RaftEntry(entry);
  }

  /** Creates a data directory whose log has one entry of term 1 for each membership. */
  public static void writeLog(ReplicatedLogOptions options, List<RaftConfiguration> memberships)
      throws IOException {
    try (var storage = new ReplicaStorage(options, RaftEntry::decode, TestLogs::rethrowFailure)) {
      storage.term.tryWriteVote(1, options.nodeId());
      for (RaftConfiguration membership : memberships) {
        storage.log.appendEntry(createConfiguration(storage.log.getLastLogIndex() + 1, membership));
      }
    }
  }

  public static SegmentedLog getLog(ReplicatedLog replica) {
    return ((Replica) replica).storage.log;
  }

  private static void rethrowFailure(Throwable cause) {
    throw new AssertionError(cause);
  }

  /** Returns the monitor that every write of the term takes. */
  public static Object getTermMonitor(ReplicatedLog log) {
    return ((Replica) log).storage.term;
  }

  /** Returns the monitor that an addition takes between the start of replication and its wait. */
  public static Object getCatchUpMonitor(ReplicatedLog log) {
    return ((Replica) log).stateMachine.catchUpMargin;
  }
}
