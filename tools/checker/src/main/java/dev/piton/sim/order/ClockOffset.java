package dev.piton.sim.order;

import org.jspecify.annotations.Nullable;

/**
 * How far a machine's clock can have been ahead of the origin's, in the middle of its history. A
 * limit that nothing in the histories bounds is null.
 */
public record ClockOffset(String machine, @Nullable Double minMs, @Nullable Double maxMs) {}
