package dev.piton.store.replication;

import dev.piton.api.ClusterVersion;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.model.PitonException;
import dev.piton.store.storage.StateSummary;
import java.util.List;

/** Decides the cluster version from the applied state and the voters' releases. Free of I/O. */
final class VersionRules {
  private final ReplicatedLog log;
  private final StoreStateMachine machine;

  VersionRules(ReplicatedLog log, StoreStateMachine machine) {
    this.log = log;
    this.machine = machine;
  }

  /**
   * Returns the applied version or, before a history's first entry, the one that it would set. No
   * store of a new or restored cluster has anything to lose, so only a voter that reports an
   * earlier release holds that back, and one that does not respond is ignored.
   */
  int getClusterVersion() {
    StateSummary summary = machine.getSummary();
    return summary.historyId().isNone()
            && log.listVotersBeforeRelease(ClusterVersion.V6).containsAll(listPendingVoters())
        ? ClusterVersion.CURRENT
        : summary.clusterVersion();
  }

  /** Returns whether a history has begun at an earlier version than every voter now reports. */
  boolean canRaiseVersion() {
    StateSummary summary = machine.getSummary();
    return !summary.historyId().isNone()
        && summary.clusterVersion() < ClusterVersion.CURRENT
        && listPendingVoters().isEmpty();
  }

  /** Returns the voters that run an earlier release, or do not respond. */
  private List<String> listPendingVoters() {
    return log.listVotersBeforeRelease(ClusterVersion.CURRENT);
  }

  PitonException createRefusal(int requiredVersion, String operation) {
    List<String> voterIds = log.listVotersBeforeRelease(requiredVersion);
    return PitonException.unavailable(
        "%s needs cluster_version=%d, but the cluster is at %d until every store runs release 0.%d.0%s"
            .formatted(
                operation,
                requiredVersion,
                getClusterVersion(),
                requiredVersion,
                voterIds.isEmpty() ? "" : "; upgrade or start stores=" + voterIds));
  }
}
