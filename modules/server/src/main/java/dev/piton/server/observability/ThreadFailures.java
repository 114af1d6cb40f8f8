package dev.piton.server.observability;

import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's handler of uncaught exceptions. */
public final class ThreadFailures {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadFailures.class);

  /** That of the JVM's ExitOnOutOfMemoryError, which does not cover a failed start of a thread. */
  private static final int OUT_OF_MEMORY_EXIT_CODE = 3;

  private static final LongAdder FAILURE_COUNT = new LongAdder();

  private ThreadFailures() {}

  public static void installHandler() {
    Thread.setDefaultUncaughtExceptionHandler(ThreadFailures::handleFailure);
  }

  static long getFailureCount() {
    return FAILURE_COUNT.sum();
  }

  /**
   * No other exception stops the node: one that replicated input causes would stop every store. A
   * shutdown hook needs a thread, so the exit runs none.
   */
  private static void handleFailure(Thread thread, Throwable failure) {
    FAILURE_COUNT.increment();
    try {
      LOG.error("a failure in thread={}", thread.getName(), failure);
    } finally {
      if (failure instanceof OutOfMemoryError) {
        Runtime.getRuntime().halt(OUT_OF_MEMORY_EXIT_CODE);
      }
    }
  }
}
