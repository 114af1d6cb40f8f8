package dev.piton.consensus.jraft;

import com.alipay.sofa.jraft.entity.PeerId;
import java.util.Collection;
import java.util.List;

/** SOFAJRaft's peer id is an address. Here its host is the node id, and its port a constant. */
final class PeerIds {
  private PeerIds() {}

  static PeerId toPeerId(String nodeId) {
    return new PeerId(nodeId, 1);
  }

  static List<String> toNodeIds(Collection<PeerId> peerIds) {
    return peerIds.stream().map(PeerId::getIp).toList();
  }
}
