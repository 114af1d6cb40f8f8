package dev.piton.consensus.quorum;

import dev.piton.consensus.storage.RaftConfiguration;

/**
 * The state of a leader that has committed an entry of its own term, all read at one instant.
 *
 * @param index its commit index, whose entry is of {@code term}
 * @param membership the last configuration in its log
 */
public record CommitPoint(long term, long index, RaftConfiguration membership) {}
