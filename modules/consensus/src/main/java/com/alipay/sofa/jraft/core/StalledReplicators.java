package com.alipay.sofa.jraft.core;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.util.ThreadId;
import com.alipay.sofa.jraft.util.Utils;

/**
 * Works around a bug of SOFAJRaft 1.4.1. It is in the library's package to reach its state.
 *
 * <p>If a follower rejects an earlier append after the leader has started a snapshot install, the
 * replicator drops the install but stays in the state {@code Snapshot}. It then ignores the
 * install's response, and sends that follower nothing but heartbeats for the rest of the term.
 */
public final class StalledReplicators {
  private StalledReplicators() {}

  /** Makes every replicator that waits for a dropped install probe its follower again. */
  public static void resumeReplicators(ReplicatorGroup group) {
    for (ThreadId lock : group.listReplicators()) {
      if (lock.lock() instanceof Replicator replicator) {
        if (replicator.getState() == Replicator.State.Snapshot
            && replicator.getInflights().isEmpty()) {
          replicator.setState(Replicator.State.Probe);
          replicator.block(Utils.nowMs(), RaftError.EAGAIN.getNumber()); // Releases the lock.
        } else {
          lock.unlock();
        }
      }
    }
  }
}
