package dev.piton.cache;

/**
 * A cache's state. Counts are since its start.
 *
 * @param isReady false while a central or region cache first warms the tip; it serves meanwhile
 * @param sequence of the newest known tip
 * @param upstreamRequests without {@code feedRequests} and {@code blameBatches}
 * @param feedRequests two for each attempt to connect the feed
 * @param blameMisses blames that were read upstream for a request
 * @param blameBatches upstream requests that warm blames
 * @param upstreamObjects received by fetch or by the feed
 * @param misses objects and walks requested upstream
 * @param feedLag how many changesets the feed is behind {@code sequence}
 */
public record CacheStatus(
    boolean isReady,
    long sequence,
    long upstreamRequests,
    long feedRequests,
    long blameMisses,
    long blameBatches,
    long upstreamObjects,
    long upstreamBytes,
    long memoryHits,
    long diskHits,
    long misses,
    long memoryBytes,
    long feedLag) {}
