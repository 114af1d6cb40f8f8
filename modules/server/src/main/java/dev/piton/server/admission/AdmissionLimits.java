package dev.piton.server.admission;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Map;

/**
 * The bounds of one node.
 *
 * @param maxRunning the requests in progress, by class
 * @param maxQueued the requests waiting to start, in each class; also those that wait for main
 *     without a slot
 * @param startWindow the admitted requests that may be waiting for a processor
 * @param burstTimeout how long a request may wait during a burst. A queue that is not empty for
 *     this long indicates overload
 * @param stallTimeout how long a client may take for 64 KiB while others wait for what its request
 *     holds
 * @param requestMemoryBytes the budget for parsing request bodies; also those for connections and
 *     for compressors
 * @param responseMemoryBytes the budget for streaming objects, once each for hits, misses and large
 *     responses; also that for computed results, and twice that for the events of watches
 */
public record AdmissionLimits(
    Map<RequestClass, Integer> maxRunning,
    int maxQueued,
    int startWindow,
    Duration burstTimeout,
    Duration stallTimeout,
    long requestMemoryBytes,
    long responseMemoryBytes) {
  /** What a grep, a patch or a merge of the largest files holds. */
  private static final long QUERY_BYTES = 100 << 20;

  public AdmissionLimits {
    maxRunning = Map.copyOf(maxRunning);
  }

  public static AdmissionLimits ofThisMachine() {
    return of(Runtime.getRuntime().availableProcessors(), Runtime.getRuntime().maxMemory());
  }

  public static AdmissionLimits of(int processorCount, long heapBytes) {
    // A running request holds up to 64 KiB outside the budgets; a queued or idle one about 10 KiB.
    int runningCount = Math.clamp(heapBytes >> 18, 64, 8192);
    int idleCount = Math.clamp(heapBytes >> 15, 256, 65_536);
    int bulkCount = Math.min(runningCount, 128 * processorCount);
    return new AdmissionLimits(
        Map.of(
            RequestClass.READ,
            2 * runningCount,
            RequestClass.LAND,
            runningCount,
            RequestClass.READ_MISS,
            runningCount,
            RequestClass.BULK,
            bulkCount,
            RequestClass.BULK_MISS,
            bulkCount,
            RequestClass.LARGE,
            Math.clamp(heapBytes >> 23, 8, bulkCount),
            RequestClass.STREAM,
            idleCount,
            RequestClass.QUERY,
            Math.clamp(heapBytes / QUERY_BYTES, 2, 2 + processorCount)),
        idleCount,
        4 + 2 * processorCount,
        Duration.ofSeconds(7),
        Duration.ofSeconds(2),
        heapBytes / 4,
        heapBytes / 8);
  }

  /** Returns the budget for what connections hold outside their requests' reservations. */
  public long getConnectionMemoryBytes() {
    return requestMemoryBytes;
  }

  /**
   * Returns the bound on the sum of the budgets in the heap: half of it. Caches, and requests too
   * small to be charged, have the other half.
   */
  long getPoolBytes() {
    return Math.max(2 * requestMemoryBytes, 4 * responseMemoryBytes);
  }

  /** Returns the most that one request may hold of a result. Above the budget, it runs alone. */
  long getMaxResultBytes() {
    return 2 * responseMemoryBytes;
  }

  /**
   * Returns the most that one write may hold: 5/8 of the heap, so that 256 MiB take 500,000 files.
   */
  long getMaxWriteBytes() {
    return 5 * requestMemoryBytes / 2;
  }

  /** Returns 3/4 of the heap, so that 256 MiB can merge the largest files. */
  long getMaxComparisonBytes() {
    return 3 * requestMemoryBytes;
  }

  /** Returns how long a query keeps a contended slot: less than the waiter may wait. */
  Duration getQueryHoldTimeout() {
    return burstTimeout.minus(burstTimeout.dividedBy(7));
  }

  /** Returns 5,120 for 256 MiB: fewer than may queue, since each holds its upstream request. */
  int getMaxIdleMissCount() {
    return 5 * maxQueued / 8;
  }

  int getMaxRunning(RequestClass requestClass) {
    return requireNonNull(maxRunning.get(requestClass));
  }

  /**
   * Returns the part of {@code limit} that one subject may hold, so that another starts at once.
   */
  static long getSubjectShare(long limit) {
    return limit - limit / 8;
  }
}
