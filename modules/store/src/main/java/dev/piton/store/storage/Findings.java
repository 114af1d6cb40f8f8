package dev.piton.store.storage;

import dev.piton.model.CorruptDataException;
import dev.piton.model.PitonException;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns the failure of each check into a reported problem. Not thread-safe. */
final class Findings {
  private final StorageVerifier.Listener listener;
  private long checkCount;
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

  /** Runs {@code check}, which may contain others. Only the listener's failures propagate. */
  void runCheck(Supplier<String> subject, Runnable check) {
    try {
      check.run();
    } catch (PitonException | IndexOutOfBoundsException e) {
      problemCount++;
      listener.onProblem(subject.get() + ": " + e.getMessage());
    }
    listener.onProgress(++checkCount);
  }

  long getProblemCount() {
    return problemCount;
  }
}
