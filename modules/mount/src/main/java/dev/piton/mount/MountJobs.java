package dev.piton.mount;

import static dev.piton.api.JobScheduler.FILE_WEIGHT_BYTES;
import static dev.piton.api.JobScheduler.STEP_BYTES;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Ticker;
import dev.piton.api.JobScheduler;
import dev.piton.api.JobScheduler.Job;
import dev.piton.model.TreeValue;
import java.time.Duration;
import java.util.Collection;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Attributes FUSE requests to jobs of the {@link JobScheduler}. Mounts share their inodes, but a
 * request names its thread, and the threads of one mount namespace are one job. Thread-safe.
 */
final class MountJobs {
  /** The estimate without named paths: 4,096 requests, or a tenth of about 10,000 files. */
  static final long DEFAULT_JOB_BYTES = 64 << 20;

  /** After this, a mount's next reads are a new job, so its earlier work no longer ranks it. */
  static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  /** A job that reads all of its named paths costs as much as their checkout; most read less. */
  private static final int CHECKOUT_TO_MOUNT_WORK_RATIO = 2;

  private static final int MAX_TRACKED_COUNT = 16_384;

  private final JobScheduler scheduler;
  private final IntFunction<String> namespaceReader;
  private final Cache<String, Job> jobsByNamespace;
  private final Cache<Integer, Caller> callersByThread;

  MountJobs(JobScheduler scheduler, IntFunction<String> namespaceReader, Ticker clock) {
    this.scheduler = scheduler;
    this.namespaceReader = namespaceReader;
    jobsByNamespace = createCache(clock);
    callersByThread = createCache(clock);
  }

  private static <K, V> Cache<K, V> createCache(Ticker clock) {
    return Caffeine.newBuilder()
        .maximumSize(MAX_TRACKED_COUNT)
        .expireAfterAccess(IDLE_TIMEOUT)
        .ticker(clock)
        .executor(Runnable::run)
        .build();
  }

  /** Begins the job of the namespace in which {@code processId} has mounted. */
  Job beginJob(int processId, Collection<TreeValue> expectedValues) {
    long sizeBytes =
        expectedValues.stream()
                .mapToLong(value -> value.sizeBytes() + FILE_WEIGHT_BYTES * value.fileCount())
                .sum()
            / CHECKOUT_TO_MOUNT_WORK_RATIO;
    Job job = scheduler.beginMountJob(expectedValues.isEmpty() ? DEFAULT_JOB_BYTES : sizeBytes);
    jobsByNamespace.put(namespaceReader.apply(processId), job);
    return job;
  }

  Job getJob(FuseRequest request) {
    return getCaller(request).getJob();
  }

  /**
   * Counts {@code request} as work, and returns the job whose turn its reply must await, if any.
   * Only the last request of a thread's step can wait, so a few reads, such as those of the helper
   * for a new mount, never do.
   */
  @Nullable Job chargeRequest(FuseRequest request) {
    // The kernel's own requests, such as FORGET, have no thread.
    return request.threadId() == 0 ? null : getCaller(request).chargeRequest(request);
  }

  private Caller getCaller(FuseRequest request) {
    return callersByThread.get(request.threadId(), Caller::new);
  }

  private final class Caller {
    private final int threadId;
    private @Nullable String namespace;
    private long stepBytes;

    Caller(int threadId) {
      this.threadId = threadId;
    }

    synchronized Job getJob() {
      if (namespace == null) {
        namespace = namespaceReader.apply(threadId);
      }
      return jobsByNamespace.get(namespace, _ -> scheduler.beginMountJob(DEFAULT_JOB_BYTES));
    }

    synchronized @Nullable Job chargeRequest(FuseRequest request) {
      stepBytes += FILE_WEIGHT_BYTES;
      stepBytes += request.opcode() == FuseRequest.READ ? request.getMaxReadBytes() : 0;
      if (stepBytes < STEP_BYTES) {
        return null;
      }
      Job job = getJob();
      boolean canRun = job.tryBeginWork(stepBytes);
      stepBytes = 0;
      return canRun ? null : job;
    }
  }
}
