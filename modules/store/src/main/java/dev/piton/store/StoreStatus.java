package dev.piton.store;

/**
 * A store's state and its counters since start.
 *
 * @param isReady whether the replica has recovered, knows a leader and does not lag
 * @param sequence the sequence of the last applied changeset
 * @param blameSequence the sequence through which blame has been derived in the background
 * @param gitSequence the same for Git ids
 * @param hasDivergedGitIds whether it refuses to serve its Git ids
 * @param queueDepth the lands that are waiting for the sequencer or for their commit
 * @param batchCount the batches that moved main on this replica
 * @param compareAndSwapCount the applied batches, including those whose expected tip was stale
 * @param changesetCount the changesets in the batches that moved main
 * @param conflictCount the lands that this replica rejected with a conflict
 * @param shedCount the requests that this replica rejected with OVERLOADED
 * @param fetchedObjectCount the objects served by {@code fetch}
 * @param feedObjectCount the objects served by {@code streamFeed}, over all readers
 * @param clusterVersion the {@link dev.piton.api.ClusterVersion} that this replica knows
 */
public record StoreStatus(
    boolean isReady,
    boolean isLeader,
    long sequence,
    long blameSequence,
    long gitSequence,
    boolean hasDivergedGitIds,
    int queueDepth,
    long batchCount,
    long compareAndSwapCount,
    long changesetCount,
    long conflictCount,
    long shedCount,
    long fetchedObjectCount,
    long feedObjectCount,
    int clusterVersion) {}
