package dev.piton.store;

/**
 * The packs of one store.
 *
 * @param sealedSequence the sequence through which they have all that main has replaced
 * @param damagedFileCount as found by the last scrub
 */
public record PackStatus(
    long sealedSequence, long sizeBytes, long evictedBytes, int damagedFileCount) {}
