package dev.piton.server.store;

import static java.util.Objects.requireNonNull;

import dev.piton.consensus.LogStatus;
import dev.piton.consensus.Voter;
import dev.piton.server.endpoint.NodeStatus;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Decides whether the other stores can replace a damaged store's state. Free of I/O. */
final class DiscardRule {
  private DiscardRule() {}

  /**
   * Returns whether peers with complete logs intersect every quorum. Witnesses have such logs, but
   * no database, so they count only beside a working leader. They take turns in the order of their
   * names.
   *
   * @param witnessNames the damaged peers that vote, and whose recovery gates are open
   */
  static boolean allowsDiscard(String name, List<NodeStatus> peers, Set<String> witnessNames) {
    List<NodeStatus> completePeers = peers.stream().filter(DiscardRule::hasCompleteState).toList();
    List<String> voterNames = findVoterNames(completePeers);
    Set<String> holderNames = new HashSet<>();
    completePeers.forEach(peer -> holderNames.add(peer.name()));
    if (completePeers.stream().anyMatch(peer -> peer.leader() && peer.ready())
        && witnessNames.stream()
            .filter(voterNames::contains)
            .allMatch(other -> other.compareTo(name) > 0)) {
      holderNames.addAll(witnessNames);
    }
    holderNames.retainAll(voterNames);
    return !holderNames.isEmpty() && holderNames.size() >= Math.ceilDiv(voterNames.size(), 2);
  }

  /** Returns the voters of the most recent log. An empty store would report its configuration. */
  static List<String> findVoterNames(List<NodeStatus> completePeers) {
    return completePeers.stream()
        .map(peer -> requireNonNull(peer.raft()))
        .max(Comparator.comparingLong(LogStatus::term).thenComparingLong(LogStatus::lastLogIndex))
        .map(log -> log.voters().stream().map(Voter::nodeId).toList())
        .orElse(List.of());
  }

  /** A release before 0.3.0 does not report it, but is ready only after it has caught up. */
  static boolean hasCompleteState(NodeStatus peer) {
    LogStatus log = peer.raft();
    return log != null
        && Objects.requireNonNullElse(log.hasCompleteState(), peer.ready())
        && (log.differingPeerIds() == null || log.differingPeerIds().isEmpty());
  }
}
