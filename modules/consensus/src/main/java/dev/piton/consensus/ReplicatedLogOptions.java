package dev.piton.consensus;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * The configuration of one replica.
 *
 * @param dataDirectory holds the log and snapshots; on the state machine's file system, so that
 *     hard links work
 * @param bindAddress the only address that the replica listens on
 * @param voters this node and its peers. They are the first configuration of a new cluster; after
 *     that, the configuration in the log takes precedence
 * @param lostPeerIds the operator's override: peers that are permanently lost, which the recovery
 *     gate does not wait for
 * @param electionTimeout the time without a heartbeat after which a follower suspects the leader
 * @param snapshotThresholdBytes the bytes of entries that trigger a snapshot and a log compaction
 * @param mayBeginLog whether this replica may help to elect a leader although no store has a log.
 *     Empty stores cannot tell their first start from the loss of their disks
 */
public record ReplicatedLogOptions(
    Path dataDirectory,
    String nodeId,
    InetSocketAddress bindAddress,
    List<Voter> voters,
    TlsOptions tls,
    Set<String> lostPeerIds,
    Duration electionTimeout,
    long snapshotThresholdBytes,
    BooleanSupplier mayBeginLog) {
  public static final Duration DEFAULT_ELECTION_TIMEOUT = Duration.ofMillis(500);
  public static final long DEFAULT_SNAPSHOT_THRESHOLD_BYTES = 128L << 20;

  public ReplicatedLogOptions {
    voters = List.copyOf(voters);
    lostPeerIds = Set.copyOf(lostPeerIds);
    List<String> nodeIds = voters.stream().map(Voter::nodeId).toList();
    if (!nodeIds.contains(nodeId)) {
      throw new IllegalArgumentException("nodeId=" + nodeId + " is not in voters=" + nodeIds);
    }
    if (Set.copyOf(nodeIds).size() != voters.size()
        || voters.stream().map(v -> v.host() + ":" + v.port()).distinct().count()
            != voters.size()) {
      throw new IllegalArgumentException("voters=" + voters + " repeats a node id or an address");
    }
    if (lostPeerIds.contains(nodeId)) {
      throw new IllegalArgumentException(
          "lostPeerIds=" + lostPeerIds + " contains this node, nodeId=" + nodeId);
    }
    if (electionTimeout.toMillis() < 100 || electionTimeout.toSeconds() > 60) {
      throw new IllegalArgumentException(
          "electionTimeout=" + electionTimeout + " is not between 100 ms and 60 s");
    }
    if (snapshotThresholdBytes < 1) {
      throw new IllegalArgumentException(
          "snapshotThresholdBytes=" + snapshotThresholdBytes + " is not positive");
    }
  }

  /**
   * Returns options with the default timeout and threshold and no lost peers, which begin a log.
   */
  public static ReplicatedLogOptions of(
      Path dataDirectory,
      String nodeId,
      InetSocketAddress bindAddress,
      List<Voter> voters,
      TlsOptions tls) {
    return new ReplicatedLogOptions(
        dataDirectory,
        nodeId,
        bindAddress,
        voters,
        tls,
        Set.of(),
        DEFAULT_ELECTION_TIMEOUT,
        DEFAULT_SNAPSHOT_THRESHOLD_BYTES,
        () -> true);
  }
}
