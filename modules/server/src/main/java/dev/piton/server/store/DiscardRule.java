package dev.piton.server.store;

import static java.util.Objects.requireNonNull;

import dev.piton.consensus.LogStatus;
import dev.piton.consensus.Voter;
import dev.piton.consensus.recovery.PeerState;
import dev.piton.server.endpoint.NodeStatus;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Decides whether the other stores can replace a damaged store's state. Free of I/O. */
final class DiscardRule {
  /** After a restart of every store, an intact one may start later than the others. */
  private static final int REPAIR_DELAY_SECONDS = 8;

  private DiscardRule() {}

  /**
   * Returns whether peers with complete logs intersect every quorum, and one of them has a
   * database. {@code witnessNames} have only their logs.
   */
  static boolean allowsDiscard(List<NodeStatus> peers, Set<String> witnessNames) {
    List<NodeStatus> completePeers = peers.stream().filter(DiscardRule::hasCompleteState).toList();
    List<String> voterNames = findVoterNames(completePeers);
    Set<String> holderNames = new HashSet<>(witnessNames);
    completePeers.forEach(peer -> holderNames.add(peer.name()));
    holderNames.retainAll(voterNames);
    return !holderNames.isEmpty() && holderNames.size() >= Math.ceilDiv(voterNames.size(), 2);
  }

  /**
   * Returns whether even an intact log may be discarded. Only ready peers count: one that has not
   * passed its gate may have an old disk, and need this log.
   */
  static boolean allowsLogDiscard(List<NodeStatus> peers, Set<String> witnessNames) {
    return allowsDiscard(peers.stream().filter(NodeStatus::ready).toList(), witnessNames);
  }

  /**
   * The witness {@code name} first passes its log on to a working leader. Witnesses take turns in
   * the order of their names.
   */
  static boolean allowsWitnessDiscard(
      String name, List<NodeStatus> peers, Set<String> witnessNames) {
    List<NodeStatus> leaders =
        peers.stream().filter(peer -> peer.leader() && peer.ready()).toList();
    return !leaders.isEmpty()
        && witnessNames.stream()
            .filter(findVoterNames(leaders)::contains)
            .allMatch(other -> other.compareTo(name) > 0)
        && allowsLogDiscard(peers, witnessNames);
  }

  /**
   * Returns whether a store may replace its damaged log, and keep a database at {@code
   * appliedIndex}: the {@code witnesses} intersect every quorum, and have every entry that it has
   * applied.
   */
  static boolean allowsLogReplacement(Map<String, PeerState> witnesses, OptionalLong appliedIndex) {
    PeerState latest =
        witnesses.values().stream()
            .max(Comparator.comparing(PeerState::syncedPosition))
            .orElse(null);
    if (latest == null || appliedIndex.orElse(Long.MAX_VALUE) > latest.syncedPosition().index()) {
      return false;
    }
    List<String> voterNames = latest.membership().voterIds();
    return voterNames.stream().filter(witnesses::containsKey).count()
        >= Math.max(1, Math.ceilDiv(voterNames.size(), 2));
  }

  /**
   * Returns whether only witnesses have the entry {@code index}. A peer with a database may then
   * need a snapshot that none of them can send.
   */
  static boolean isOnlyOnWitnesses(
      long index, List<NodeStatus> peers, Collection<PeerState> witnesses) {
    return witnesses.stream().anyMatch(witness -> witness.syncedPosition().index() >= index)
        && peers.stream()
            .filter(DiscardRule::hasCompleteState)
            .noneMatch(peer -> requireNonNull(peer.raft()).lastLogIndex() >= index);
  }

  /** Returns the voters of the most recent log. An empty store would report its configuration. */
  static List<String> findVoterNames(List<NodeStatus> completePeers) {
    return completePeers.stream()
        .map(peer -> requireNonNull(peer.raft()))
        .max(Comparator.comparingLong(LogStatus::term).thenComparingLong(LogStatus::lastLogIndex))
        .map(log -> log.voters().stream().map(Voter::nodeId).toList())
        .orElse(List.of());
  }

  static boolean hasCompleteState(NodeStatus peer) {
    LogStatus log = peer.raft();
    return log != null
        && Boolean.TRUE.equals(log.hasCompleteState())
        && (log.differingPeerIds() == null || log.differingPeerIds().isEmpty());
  }

  /**
   * Returns whether a copy of the state may be deleted: a majority of the voters without this store
   * is current, and passes {@code verification}. Damage is found only when it is read, so even a
   * damaged copy may hold the only intact bytes of an object.
   */
  static boolean allowsDeletion(
      Supplier<List<NodeStatus>> peerSource, Predicate<String> verification) {
    Map<String, CompletableFuture<Boolean>> results = new HashMap<>();
    for (String name : findCurrentMajority(peerSource, _ -> true)) {
      results.put(
          name,
          CompletableFuture.supplyAsync(() -> verification.test(name), Thread::startVirtualThread));
    }
    results.values().removeIf(result -> !result.join());
    return !findCurrentMajority(peerSource, results::containsKey).isEmpty();
  }

  /**
   * Returns the ready voters that have all that a leader had committed before, if they are a
   * majority.
   */
  private static List<String> findCurrentMajority(
      Supplier<List<NodeStatus>> peerSource, Predicate<String> filter) {
    NodeStatus leader =
        peerSource.get().stream()
            .filter(peer -> peer.leader() && peer.ready())
            .findFirst()
            .orElse(null);
    if (leader == null) {
      return List.of();
    }
    List<String> voterNames = findVoterNames(List.of(leader));
    long commitIndex = requireNonNull(leader.raft()).commitIndex();
    List<String> names =
        peerSource.get().stream()
            .filter(peer -> peer.ready() && hasCompleteState(peer))
            .filter(peer -> {
              LogStatus log = requireNonNull(peer.raft());
              return Math.min(log.appliedIndex(), log.lastLogIndex()) >= commitIndex;
            })
            .map(NodeStatus::name)
            .filter(voterNames::contains)
            .filter(filter)
            .toList();
    return names.size() > voterNames.size() / 2 ? names : List.of();
  }

  /**
   * Returns the number of seconds after which the witness {@code name} rebuilds its own database,
   * if no peer has one and the witnesses are a majority. They start in the order of their names.
   */
  static OptionalInt findRepairDelay(
      String name, List<NodeStatus> peers, Map<String, PeerState> witnesses) {
    List<String> voterNames =
        witnesses.values().stream()
            .max(Comparator.comparing(PeerState::syncedPosition))
            .map(latest -> latest.membership().voterIds())
            .orElse(List.of());
    List<String> otherNames = voterNames.stream().filter(witnesses::containsKey).toList();
    return peers.stream().noneMatch(DiscardRule::hasCompleteState)
            && voterNames.contains(name)
            && otherNames.size() + 1 > voterNames.size() / 2
        ? OptionalInt.of(
            REPAIR_DELAY_SECONDS
                * (1
                    + (int) otherNames.stream().filter(other -> other.compareTo(name) < 0).count()))
        : OptionalInt.empty();
  }
}
