package dev.piton.consensus.jraft.workaround;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.storage.LogManager;
import dev.piton.consensus.storage.LogPosition;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;

/**
 * SOFAJRaft keeps an entry in memory until it is applied, and rejects appends at its limit. A new
 * leader commits nothing until a majority has its whole log, which can exceed that limit.
 */
public final class MemoryLog {
  private final NodeImpl node;
  private final LogManager log;

  public MemoryLog(NodeImpl node) {
    this.node = node;
    this.log = (LogManager) PrivateMembers.readField(node, "logManager");
  }

  /**
   * Evicts every entry if the limit is reached, all are synced, and none can be applied. The
   * library reads them from disk again, as after a restart.
   */
  public void evictUncommitted(AppendEntriesRequest request, Supplier<LogPosition> syncedPosition) {
    if (request.getEntriesCount() == 0
        || log.hasAvailableCapacityToAppendEntries(1)
        || node.getLastAppliedLogIndex() < request.getCommittedIndex()) {
      return;
    }
    Lock lock = (Lock) PrivateMembers.readField(log, "writeLock");
    lock.lock();
    try {
      LogId lastId = log.getLastLogId(false);
      if (syncedPosition.get().equals(new LogPosition(lastId.getTerm(), lastId.getIndex()))) {
        PrivateMembers.callMethod(log, "clearMemoryLogs", new Class<?>[] {LogId.class}, lastId);
      }
    } finally {
      lock.unlock();
    }
  }
}
