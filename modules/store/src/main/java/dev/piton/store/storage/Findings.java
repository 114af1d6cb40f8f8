package dev.piton.store.storage;

import dev.piton.model.CorruptDataException;
import dev.piton.model.PitonException;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns the failure of each check into a reported problem. Thread-safe. */
final class Findings {
  private final StorageVerifier.Listener listener;
  private final AtomicLong checkCount = new AtomicLong();
  private long problemCount;

  Findings(StorageVerifier.Listener listener) {
    this.listener = listener;
  }

  /** Fails the current check unless {@code actual} equals {@code expected}. */
  static void requireEqual(String name, @Nullable Object actual, @Nullable Object expected) {
    if (!Objects.equals(actual, expected)) {
      throw new CorruptDataException(name + "=" + actual + ", expected " + expected);
    }
  }

  /**
   * Runs {@code check}, which may contain others. An interrupt or the listener's failure
   * propagates.
   */
  void runCheck(Supplier<String> subject, Runnable check) {
    try {
      check.run();
    } catch (PitonException | IndexOutOfBoundsException e) {
      reportProblem(subject.get() + ": " + e.getMessage());
    }
    if (Thread.currentThread().isInterrupted()) {
      throw new CancellationException("the verification was interrupted");
    }
    listener.onProgress(checkCount.incrementAndGet());
  }

  private synchronized void reportProblem(String description) {
    problemCount++;
    listener.onProblem(description);
  }

  synchronized long getProblemCount() {
    return problemCount;
  }
}
