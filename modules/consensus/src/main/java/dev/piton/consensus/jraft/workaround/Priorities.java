package dev.piton.consensus.jraft.workaround;

import com.alipay.sofa.jraft.entity.PeerId;

/**
 * Changes the election priority of a running node. {@link PeerId#setPriority} clears the cached
 * text, so a concurrent {@code toString}, from which every request is built, can return null.
 */
public final class Priorities {
  private Priorities() {}

  public static synchronized void setPriority(PeerId serverId, int priority) {
    if (serverId.getPriority() != priority) {
      PeerId updated = serverId.copy();
      updated.setPriority(priority);
      PrivateMembers.writeField(serverId, "priority", priority);
      PrivateMembers.writeField(serverId, "str", updated.toString());
    }
  }
}
