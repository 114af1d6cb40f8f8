package dev.piton.server.admission;

import dev.piton.api.Deadline;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * The virtual threads that wait for a carrier. The scheduler has a queue for each carrier and for
 * each submitting thread, and a carrier stays with one queue until it is empty. Whoever keeps a
 * queue filled therefore starves the others, and must pause while they hold work.
 */
final class SchedulerBacklog {
  private static final VirtualThreadSchedulerMXBean SCHEDULER =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);

  private static final Duration MAX_PAUSE = Duration.ofMillis(100);

  private Deadline pauseEnd = Deadline.after(MAX_PAUSE);

  /**
   * Returns whether a submitter with {@code ownCount} queued threads must add no more, because
   * others wait, such as those that I/O has woken. The pause ends at the latest {@link #MAX_PAUSE}
   * after its own have run. Not thread-safe.
   */
  boolean shouldPause(int ownCount) {
    boolean hasOthers = countThreads() > ownCount;
    if (!hasOthers || ownCount > 0) {
      pauseEnd = Deadline.after(MAX_PAUSE);
    }
    return hasOthers && !pauseEnd.isExpired();
  }

  /** Returns whether virtual threads could use more than half of the carriers now. */
  static boolean isMostlyBusy() {
    return 2 * (SCHEDULER.getMountedVirtualThreadCount() + countThreads())
        > SCHEDULER.getParallelism();
  }

  static long countThreads() {
    return SCHEDULER.getQueuedVirtualThreadCount();
  }
}
