package dev.piton.consensus.storage;

import com.alipay.sofa.jraft.entity.PeerId;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * A Raft configuration, by node id.
 *
 * @param oldVoterIds the outgoing voters during joint consensus; otherwise empty
 */
public record Membership(List<String> voterIds, List<String> oldVoterIds) {
  public static final Membership EMPTY = new Membership(List.of(), List.of());

  /** SOFAJRaft's peer id is an address. Here its host is the node id, and its port a constant. */
  public static PeerId toPeerId(String nodeId) {
    return new PeerId(nodeId, 1);
  }

  public static List<String> toNodeIds(Collection<PeerId> peerIds) {
    return peerIds.stream().map(PeerId::getIp).toList();
  }

  public Set<String> getAllVoterIds() {
    Set<String> nodeIds = new TreeSet<>(voterIds);
    nodeIds.addAll(oldVoterIds);
    return nodeIds;
  }

  /** Returns whether {@code nodeIds} include a majority of the voters, and of the old voters. */
  public boolean isQuorum(Set<String> nodeIds) {
    return isMajority(nodeIds, voterIds)
        && (oldVoterIds.isEmpty() || isMajority(nodeIds, oldVoterIds));
  }

  private static boolean isMajority(Set<String> nodeIds, List<String> members) {
    return members.stream().filter(nodeIds::contains).count() > members.size() / 2;
  }
}
