package dev.piton.mount;

import java.util.concurrent.atomic.LongAdder;

/** Counts the kernel's requests: all, those that missed the cache, and those that got EIO. */
public record MountCounters(LongAdder requestCount, LongAdder missCount, LongAdder failureCount) {}
