package dev.piton.consensus.jraft.workaround;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.util.ThreadId;
import com.alipay.sofa.jraft.util.Utils;
import java.util.Collection;

/**
 * Works around two bugs of SOFAJRaft 1.4.1.
 *
 * <p>If a follower rejects an earlier append after the leader has started a snapshot install, the
 * replicator drops the install but stays in the state {@code Snapshot}. It then ignores the
 * install's response, and sends that follower nothing but heartbeats for the rest of the term.
 *
 * <p>A new voter counts as caught up only at a response to an append. If the last one arrives while
 * the membership change is not waiting, an idle leader never completes that change.
 */
public final class StalledReplicators {
  private StalledReplicators() {}

  /**
   * Makes every replicator that waits for a dropped install probe its follower again, and reports
   * finished catch-ups.
   */
  public static void resumeReplicators(NodeImpl node) {
    var group = (ReplicatorGroup) PrivateMembers.readField(node, "replicatorGroup");
    for (ThreadId lock : group.listReplicators()) {
      if (lock.lock() instanceof Replicator replicator) {
        if (PrivateMembers.readField(replicator, "state") == Replicator.State.Snapshot
            && ((Collection<?>) PrivateMembers.readField(replicator, "inflights")).isEmpty()) {
          PrivateMembers.callMethod(
              replicator,
              "setState",
              new Class<?>[] {Replicator.State.class},
              Replicator.State.Probe);
          // Releases the lock.
          PrivateMembers.callMethod(
              replicator,
              "block",
              new Class<?>[] {long.class, int.class},
              Utils.nowMs(),
              RaftError.EAGAIN.getNumber());
        } else {
          if (PrivateMembers.readField(replicator, "state") == Replicator.State.Replicate
              && (boolean) PrivateMembers.readField(replicator, "hasSucceeded")) {
            // Does nothing unless a change is waiting, and the follower is within its margin.
            PrivateMembers.callMethod(
                replicator,
                "notifyOnCaughtUp",
                new Class<?>[] {int.class, boolean.class},
                RaftError.SUCCESS.getNumber(),
                false);
          }
          lock.unlock();
        }
      }
    }
  }
}
