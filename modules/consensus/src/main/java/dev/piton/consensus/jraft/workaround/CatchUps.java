package dev.piton.consensus.jraft.workaround;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.error.RaftError;
import java.util.concurrent.locks.Lock;

/**
 * Works around a limit of SOFAJRaft 1.4.1: it rejects a leadership transfer while a new voter
 * catches up, and has no call that cancels the catch-up.
 */
public final class CatchUps {
  private CatchUps() {}

  /**
   * Fails a membership change that has appended nothing yet with {@code ECATCHUP}, as the library
   * does when the new voter stops responding. A change at a later stage continues.
   */
  public static void cancelCatchUp(NodeImpl node) {
    var lock = (Lock) PrivateMembers.readField(node, "writeLock");
    lock.lock();
    try {
      Object change = PrivateMembers.readField(node, "confCtx");
      if (PrivateMembers.readField(change, "stage").toString().equals("STAGE_CATCHING_UP")) {
        PrivateMembers.callMethod(
            change,
            "reset",
            new Class<?>[] {Status.class},
            new Status(RaftError.ECATCHUP, "leadership is being transferred"));
      }
    } finally {
      lock.unlock();
    }
  }
}
