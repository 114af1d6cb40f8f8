package dev.piton.cache.fetch;

import dev.piton.api.Deadline;
import dev.piton.api.JobScheduler;
import dev.piton.api.WalkStep;
import dev.piton.cache.objects.CachedObject;
import dev.piton.cache.upstream.SharedLoads;
import dev.piton.model.ObjectId;
import java.time.Duration;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The upstream request for the misses of one owner, and its claims, which other requests join
 * instead of loading the same objects. It claims only what it will receive soon, so that a small
 * request never waits for the end of a large one. Thread-safe.
 */
final class Batch {
  /** The group of a batch that any request may join. */
  static final int ANY_REQUEST = 0;

  /** How far ahead a batch claims objects, uncompressed. */
  static final long CLAIM_BYTES = 4 << 20;

  private static final int MAX_FRONTIER_STEP_COUNT = 64;

  /**
   * @param group {@link #ANY_REQUEST}, or the hash of the misses of the only requests that may join
   */
  record LoadKey(ObjectId id, int group) {}

  /** A claim. It completes with null if the batch ends without the object. */
  static final class Load extends CompletableFuture<@Nullable CachedObject> {
    final Batch batch;

    Load(Batch batch) {
      this.batch = batch;
    }
  }

  final int missesHash;
  final int group;

  /** The batch is stalled if it receives no object until then. */
  volatile Deadline stallTime;

  /** Whether it exceeds its claims, so that a request which meets one follows the batch. */
  volatile boolean isStream;

  /** Whether its owner's client may delay it. */
  volatile boolean isPaced;

  private final JobScheduler.@Nullable Job owner = JobScheduler.findCurrentJob();
  private final Map<LoadKey, Load> loads;
  private final Map<ObjectId, Load> claims = new ConcurrentHashMap<>();
  private final Duration stallTimeout;
  private final long startNanos = System.nanoTime();

  /** The time until the first object; zero before that. For the owner's thread. */
  private Duration latency = Duration.ZERO;

  /** {@code loads} has the claims of all batches. */
  Batch(Map<LoadKey, Load> loads, int missesHash, int group, Duration stallTimeout) {
    this.loads = loads;
    this.missesHash = missesHash;
    this.group = group;
    this.stallTimeout = stallTimeout;
    stallTime = Deadline.after(stallTimeout);
  }

  /** Returns whether the calling thread's job is small, and the owner a job that pauses for it. */
  boolean hasLargerOwner() {
    JobScheduler.Job job = JobScheduler.findCurrentJob();
    return job != null && owner != null && job.isSmall() && !owner.isSmall();
  }

  /** Claims {@code id} and returns null, or returns the claim that exists. */
  @Nullable Load claimObject(ObjectId id) {
    Load load = new Load(this);
    Load running = loads.putIfAbsent(new LoadKey(id, group), load);
    if (running == null) {
      claims.put(id, load);
    }
    return running;
  }

  /** Claims the next of the response's {@code pendingSteps}, before their parents are admitted. */
  void claimFrontier(Iterator<WalkStep> pendingSteps) {
    isStream = true;
    long sizeBytes = 0;
    for (int count = 0;
        count < MAX_FRONTIER_STEP_COUNT && sizeBytes < CLAIM_BYTES && pendingSteps.hasNext();
        count++) {
      if (pendingSteps.next() instanceof WalkStep.Read step) {
        var _ = claimObject(step.id());
        sizeBytes += MissScanner.estimateBytes(step);
      }
    }
  }

  void recordObject() {
    latency = latency.isZero() ? Duration.ofNanos(System.nanoTime() - startNanos) : latency;
    stallTime = Deadline.after(stallTimeout);
  }

  Duration getLatency() {
    return latency;
  }

  /** Wakes those who wait for {@code cached}, and keeps the claim until it is admitted. */
  void shareObject(CachedObject cached) {
    Load load = claims.get(cached.object().id());
    if (load != null) {
      load.complete(cached);
    }
  }

  /** Ends the claims of the objects in {@code fetchBuffer}, and with {@code isLast} all others. */
  void releaseClaims(FetchBuffer fetchBuffer, boolean isLast) {
    claims.forEach((id, load) -> {
      CachedObject cached = fetchBuffer.findObject(id);
      if (cached != null || isLast) {
        removeClaim(id, load);
        load.complete(cached);
      }
    });
  }

  void shareFailure(RuntimeException failure) {
    claims.values().forEach(load -> SharedLoads.shareFailure(load, failure));
  }

  /** Lets other requests claim the objects, since the owner's client delays this batch. */
  void cancelClaims() {
    claims.forEach((id, load) -> {
      removeClaim(id, load);
      load.cancel(false);
    });
  }

  private void removeClaim(ObjectId id, Load load) {
    claims.remove(id, load);
    loads.remove(new LoadKey(id, group), load);
  }
}
