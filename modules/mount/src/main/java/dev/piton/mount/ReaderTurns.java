package dev.piton.mount;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Decides when each thread reads the device. The kernel wakes waiting readers in rotation, each on
 * a core that has gone idle, which costs more than the request. So only the first thread waits
 * there, and the others join while requests queue. Thread-safe.
 */
final class ReaderTurns {
  private static final int POLLIN = 1;

  /** Bounds the delay of requests that arrive while the first thread waits for the disk. */
  private static final Duration STANDBY_INTERVAL = Duration.ofMillis(10);

  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);

  private final Semaphore backlog = new Semaphore(0);

  /** A {@code pollfd}. The threads share it, since none reads its {@code revents}. */
  private final MemorySegment pollRequest;

  ReaderTurns(int device) {
    pollRequest = Arena.ofAuto().allocateFrom(JAVA_INT, device, POLLIN);
  }

  /** Precedes each read. */
  void awaitTurn(int readerIndex) throws InterruptedException {
    Duration interval = readerIndex == 1 ? STANDBY_INTERVAL : IDLE_INTERVAL;
    while (readerIndex > 0 && !isReadable()) {
      var _ = backlog.tryAcquire(interval.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  /** Follows each read, and wakes another thread if a further request waits. */
  void shareBacklog() {
    if (backlog.hasQueuedThreads() && backlog.availablePermits() == 0 && isReadable()) {
      backlog.release();
    }
  }

  /** Also true once the connection has ended. */
  private boolean isReadable() {
    return Libc.POLL.invoke(pollRequest.address(), 1, 0) != 0;
  }
}
