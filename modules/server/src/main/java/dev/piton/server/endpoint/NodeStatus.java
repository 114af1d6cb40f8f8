package dev.piton.server.endpoint;

import dev.piton.config.NodeConfig;
import dev.piton.consensus.LogStatus;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/status}. The counters begin at the node's start.
 *
 * @param belowDiskReserve whether a store would reject writes as the leader
 * @param sequence the newest changeset that the node knows
 * @param raft the replica's view of the log, on a store only
 * @param configuredStores the names in {@code raft.stores}, on a store only
 * @param clusterVersion the {@link dev.piton.api.ClusterVersion}, on a store only
 */
public record NodeStatus(
    String name,
    String role,
    int region,
    String epoch,
    boolean ready,
    boolean leader,
    boolean belowDiskReserve,
    long sequence,
    long upstreamRequests,
    long upstreamObjects,
    @Nullable LogStatus raft,
    @Nullable List<String> configuredStores,
    @Nullable Integer clusterVersion) {
  /** This node's release, such as "0.7.0". */
  public static final String RELEASE =
      Objects.requireNonNullElse(
          NodeStatus.class.getPackage().getImplementationVersion(), "(unpackaged)");

  public NodeStatus withClusterVersion(int version) {
    return new NodeStatus(
        name,
        role,
        region,
        epoch,
        ready,
        leader,
        belowDiskReserve,
        sequence,
        upstreamRequests,
        upstreamObjects,
        raft,
        configuredStores,
        version);
  }

  /** Takes the node's identity from {@code config}. */
  public static NodeStatus of(
      NodeConfig config,
      boolean ready,
      boolean leader,
      boolean belowDiskReserve,
      long sequence,
      long upstreamRequests,
      long upstreamObjects,
      @Nullable LogStatus raft) {
    return new NodeStatus(
        config.name(),
        config.role().getWireName(),
        config.region(),
        config.epoch(),
        ready,
        leader,
        belowDiskReserve,
        sequence,
        upstreamRequests,
        upstreamObjects,
        raft,
        config.raft() == null
            ? null
            : config.raft().stores().stream().map(NodeConfig.StorePeer::name).toList(),
        null);
  }
}
