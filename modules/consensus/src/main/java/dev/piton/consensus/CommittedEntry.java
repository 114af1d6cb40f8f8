package dev.piton.consensus;

import org.jspecify.annotations.Nullable;

/**
 * A log entry that a quorum has synced.
 *
 * @param data the proposed bytes, which the receiver must not modify
 * @param attachment the proposal's attachment; null on other replicas, on replay, and if the
 *     proposer lost leadership before the commit
 */
public record CommittedEntry(long index, byte[] data, @Nullable Object attachment) {}
