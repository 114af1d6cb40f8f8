package dev.piton.mount;

import java.util.concurrent.ThreadFactory;

/**
 * The threads that serve mounts. On a host with few cores they yield to the node's other threads,
 * so that a small checkout does not wait behind jobs that read thousands of files.
 */
final class MountThreads {
  static final boolean HAS_FEW_CORES = Runtime.getRuntime().availableProcessors() <= 2;

  private static final int PRIO_PROCESS = 0;

  /** A quarter of the default weight; see journal/mounts-under-churn.md. */
  private static final int NICE_VALUE = 6;

  private MountThreads() {}

  static ThreadFactory createFactory(String name) {
    return task ->
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .unstarted(() -> {
              if (HAS_FEW_CORES) {
                // On Linux this affects only the calling thread.
                var _ = Libc.SETPRIORITY.invoke(PRIO_PROCESS, 0, NICE_VALUE);
              }
              task.run();
            });
  }
}
