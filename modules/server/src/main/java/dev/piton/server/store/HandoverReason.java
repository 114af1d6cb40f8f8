package dev.piton.server.store;

import static java.util.Objects.requireNonNull;

import dev.piton.consensus.LogStatus;
import dev.piton.consensus.Voter;
import dev.piton.server.endpoint.NodeStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Why a leader should hand leadership over, and which stores may take it. */
enum HandoverReason {
  DIVERGED("the state differs from that of other stores"),
  DISK_RESERVE("the disk is below its reserve"),
  CLOCK_SKEW("the clock disagrees with a majority of the stores"),
  DISK_STALL("disk reads are stalled"),
  COMMIT_LAG("log writes or applies are stalled"),
  SNAPSHOT_FAILURE("snapshots cannot be saved");

  static final Duration MAX_LEADER_LAG = Duration.ofSeconds(2);

  /** Below the leader's limit, so that stores that are about equally slow keep their leader. */
  private static final Duration MAX_HEALTHY_PEAK_LAG = Duration.ofSeconds(1);

  private final String description;

  HandoverReason(String description) {
    this.description = description;
  }

  String getDescription() {
    return description;
  }

  static Optional<HandoverReason> findReason(NodeStatus store) {
    LogStatus log = getLogStatus(store);
    if (Boolean.TRUE.equals(log.diverged())) {
      return Optional.of(DIVERGED);
    } else if (store.belowDiskReserve()) {
      return Optional.of(DISK_RESERVE);
    } else if (log.clockSkewMillis() != null && log.clockSkewMillis() != 0) {
      return Optional.of(CLOCK_SKEW);
    } else if (store.leader() && !store.ready()) {
      return Optional.of(DISK_STALL);
    } else if (log.snapshotError() != null) {
      return Optional.of(SNAPSHOT_FAILURE);
    }
    return log.lagMillis() >= MAX_LEADER_LAG.toMillis()
        ? Optional.of(COMMIT_LAG)
        : Optional.empty();
  }

  /**
   * Returns the names of the voters that would have no reason to hand over again, best first. A
   * leader that only lags has none unless a majority is healthy without it: every commit would
   * still wait for a slow store.
   */
  List<String> selectSuccessors(NodeStatus leader, List<NodeStatus> peers) {
    List<String> voterIds = getLogStatus(leader).voters().stream().map(Voter::nodeId).toList();
    List<NodeStatus> candidates =
        peers.stream()
            .filter(peer -> peer.ready() && voterIds.contains(peer.name()))
            .filter(peer ->
                this != COMMIT_LAG
                    || getLogStatus(peer).peakLagMillis() < MAX_HEALTHY_PEAK_LAG.toMillis())
            .toList();
    if (this == COMMIT_LAG && candidates.size() <= voterIds.size() / 2) {
      return List.of();
    }
    return candidates.stream()
        .filter(peer -> findReason(peer).isEmpty())
        .sorted(Comparator.comparingLong(peer -> getLogStatus(peer).peakLagMillis()))
        .map(NodeStatus::name)
        .toList();
  }

  /**
   * Returns whether {@code store} could lead without a reason to hand over again.
   *
   * @param isLeaderUnreachable excuses unreadiness, which this store's leadership would end
   */
  static boolean isFitToLead(NodeStatus store, boolean isLeaderUnreachable) {
    return (store.ready() || isLeaderUnreachable)
        && findReason(store).isEmpty()
        && getLogStatus(store).peakLagMillis() < MAX_HEALTHY_PEAK_LAG.toMillis();
  }

  private static LogStatus getLogStatus(NodeStatus store) {
    return requireNonNull(store.raft());
  }
}
