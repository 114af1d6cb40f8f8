package dev.piton.consensus.recovery;

import dev.piton.consensus.storage.LogPosition;
import dev.piton.consensus.storage.Membership;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The states that one round of probes returned, and the rule that says whether they cover
 * everything that this replica may have lost. Free of I/O.
 *
 * @param states by node id, this replica's own state included
 * @param configuredVoterIds the membership if no log has one, as in a new cluster
 */
record ProbeRound(
    Map<String, PeerState> states, List<String> configuredVoterIds, Set<String> lostPeerIds) {

  /** Returns the membership of the most recent log, because the local one may be stale. */
  Membership getMembership() {
    return states.values().stream()
        .filter(state -> !state.membership().voterIds().isEmpty())
        .max(Comparator.comparing(PeerState::lastPosition))
        .map(PeerState::membership)
        .orElse(new Membership(configuredVoterIds, List.of()));
  }

  List<String> getMissingPeerIds() {
    return getMembership().getAllVoterIds().stream()
        .filter(nodeId -> !states.containsKey(nodeId) && !lostPeerIds.contains(nodeId))
        .toList();
  }

  long getHighestTerm() {
    return states.values().stream().mapToLong(PeerState::term).max().orElse(0);
  }

  LogPosition getHighestPosition() {
    return states.values().stream()
        .map(PeerState::lastPosition)
        .reduce(LogPosition.EMPTY, LogPosition::max);
  }

  /**
   * Every voter answered, or a majority of recovered voters that includes the leader of the highest
   * term did. Replicas that are themselves recovering cannot confirm each other's logs, and only
   * the leader knows the entries for which it still counts a lost acknowledgement.
   */
  boolean isSufficient() {
    if (getMissingPeerIds().isEmpty()) {
      return true;
    }
    Set<String> recoveredIds =
        states.entrySet().stream()
            .filter(entry -> entry.getValue().recovered())
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    long highestTerm = getHighestTerm();
    return getMembership().isQuorum(recoveredIds)
        && states.values().stream().anyMatch(s -> s.leader() && s.term() == highestTerm);
  }
}
