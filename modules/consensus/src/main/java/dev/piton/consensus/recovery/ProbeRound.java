package dev.piton.consensus.recovery;

import dev.piton.consensus.storage.LogPosition;
import dev.piton.consensus.storage.RaftConfiguration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/**
 * The states that one round of probes returned, and the rule that says whether they cover
 * everything that this replica may have lost. {@code spec/membership.pml} models it. Free of I/O.
 *
 * @param states by node id, this replica's own state included
 * @param initialVoterIds this replica's membership if no log has one, as in a new cluster
 */
record ProbeRound(
    Map<String, PeerState> states, List<String> initialVoterIds, Set<String> lostPeerIds) {

  /** Returns the membership of the most recent log, because the local one may be stale. */
  private Optional<RaftConfiguration> findLoggedMembership() {
    return states.values().stream()
        .filter(state -> !state.membership().voterIds().isEmpty())
        .max(Comparator.comparing(PeerState::syncedPosition))
        .map(PeerState::membership);
  }

  RaftConfiguration getMembership() {
    return findLoggedMembership().orElse(new RaftConfiguration(initialVoterIds, List.of()));
  }

  /**
   * Returns every store that may be a voter. Even the most recent log is stale if the voters that
   * stored a later membership have lost it. The leader that left this log's membership was one of
   * its voters, and its configuration names the store that it added. A store that this log has
   * removed is no exception: it may have been added again.
   */
  Set<String> getPossibleVoterIds() {
    Set<String> nodeIds = getMembership().getAllVoterIds();
    states.values().forEach(state -> nodeIds.addAll(state.configuredIds()));
    return nodeIds;
  }

  /** Returns the possible voters that have not responded and are not declared lost. */
  List<String> getMissingPeerIds() {
    Set<String> nodeIds = getPossibleVoterIds();
    nodeIds.removeAll(states.keySet());
    nodeIds.removeAll(lostPeerIds);
    return List.copyOf(nodeIds);
  }

  /** Returns the responders whose configuration has one of {@code nodeIds}. */
  List<String> listStoresConfiguredWith(Set<String> nodeIds) {
    return states.entrySet().stream()
        .filter(entry -> entry.getValue().configuredIds().stream().anyMatch(nodeIds::contains))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /**
   * Returns whether a log has survived, but the voters without one could have been a quorum. A
   * leader has every committed entry, or else the empty voters that elected it saw the loss.
   */
  boolean hasLostQuorum() {
    Set<String> emptyIds = new HashSet<>(lostPeerIds);
    states.forEach((nodeId, state) -> {
      if (state.lastPosition().index() == 0 && !state.recovered()) {
        emptyIds.add(nodeId);
      } else {
        emptyIds.remove(nodeId);
      }
    });
    return getHighestPosition().index() > 0
        && states.values().stream().noneMatch(PeerState::leader)
        && getMembership().isQuorum(emptyIds);
  }

  long getHighestTerm() {
    return states.values().stream().mapToLong(PeerState::term).max().orElse(0);
  }

  /**
   * Returns the highest position of a voter or a leader. Another store cannot be elected, so an
   * uncommitted entry that only it holds would never arrive. It counts if it has applied an entry
   * that every voter has lost, so that they do not continue without that entry.
   */
  LogPosition getHighestPosition() {
    Set<String> voterIds = getMembership().getAllVoterIds();
    LogPosition voterPosition =
        getHighestPosition((nodeId, state) -> voterIds.contains(nodeId) || state.leader());
    return LogPosition.max(
        voterPosition,
        getHighestPosition((_, state) -> state.appliedIndex() > voterPosition.index()));
  }

  private LogPosition getHighestPosition(BiPredicate<String, PeerState> filter) {
    return states.entrySet().stream()
        .filter(entry -> filter.test(entry.getKey(), entry.getValue()))
        .map(entry -> entry.getValue().lastPosition())
        .reduce(LogPosition.EMPTY, LogPosition::max);
  }

  /**
   * Returns whether this replica would start a new cluster without a store that a peer is
   * configured with. Two such clusters could have disjoint majorities.
   */
  boolean hasIncompleteInitialVoters() {
    return findLoggedMembership().isEmpty() && !initialVoterIds.containsAll(getPossibleVoterIds());
  }

  /**
   * Every possible voter responded, or a majority of recovered voters that includes the leader of
   * the highest term did. Replicas that are themselves recovering cannot confirm each other's logs,
   * and only the leader knows the entries for which it still counts a lost acknowledgement.
   */
  boolean isSufficient() {
    if (hasIncompleteInitialVoters()) {
      return false;
    } else if (getMissingPeerIds().isEmpty()) {
      return true;
    }
    return hasRecoveredQuorum();
  }

  /** Returns whether a majority of recovered voters, with the highest term's leader, responded. */
  boolean hasRecoveredQuorum() {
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
