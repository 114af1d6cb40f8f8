package dev.piton.query.blame;

import dev.piton.api.Deadline;
import dev.piton.api.RequestContext;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.query.read.Interruptions;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Admits one derivation per path, and bounds the processors and memory of all. Thread-safe. */
final class DerivationGate {
  private static final int BUDGET_KIB = Math.toIntExact(BlameMemory.BUDGET_BYTES >> 10);
  private static final int MIN_COST_KIB =
      BUDGET_KIB / Math.max(2, Runtime.getRuntime().availableProcessors() / 2);

  /** Small steps have a budget of their own, so that they do not wait for one that runs alone. */
  private static final int SMALL_BUDGET_KIB = BUDGET_KIB / 8;

  private static final int SMALL_COST_KIB =
      SMALL_BUDGET_KIB / Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8);

  private final Semaphore smallBudget = new Semaphore(SMALL_BUDGET_KIB, true);
  private final Map<RepositoryPath, CountDownLatch> flights = new ConcurrentHashMap<>();
  private final Semaphore largeBudget = new Semaphore(BUDGET_KIB, true);

  /**
   * Runs {@code derivation} while no other one runs for {@code path}. A waiter returns the result
   * of {@code lookup} as soon as it has one.
   */
  <T> T runExclusively(RepositoryPath path, Supplier<@Nullable T> lookup, Supplier<T> derivation) {
    Deadline deadline = RequestContext.getCurrent().getDeadline();
    CountDownLatch flight = new CountDownLatch(1);
    while (true) {
      T result = lookup.get();
      if (result != null) {
        return result;
      }
      CountDownLatch otherFlight = flights.putIfAbsent(path, flight);
      if (otherFlight == null) {
        break;
      }
      try {
        if (!otherFlight.await(deadline.getRemainingNanos(), TimeUnit.NANOSECONDS)) {
          throw PitonException.overloaded(
              "the blame of path="
                  + PitonException.quoteValue(path.toString())
                  + " is still being derived");
        }
      } catch (InterruptedException e) {
        throw Interruptions.createError("blame", e);
      }
    }
    try {
      return derivation.get();
    } finally {
      flights.remove(path);
      flight.countDown();
    }
  }

  /** Runs one {@code step} that compares {@code sizeBytes} of content. */
  <T> T runStep(long sizeBytes, Supplier<T> step) {
    Interruptions.yieldOrCancel("blame");
    long estimateKib = BlameMemory.estimateStepBytes(sizeBytes) >> 10;
    boolean isSmall = estimateKib <= SMALL_BUDGET_KIB / 2;
    Semaphore budget = isSmall ? smallBudget : largeBudget;
    int costKib = Math.clamp(estimateKib, isSmall ? SMALL_COST_KIB : MIN_COST_KIB, BUDGET_KIB);
    if (!RequestContext.getCurrent().getDeadline().acquirePermits(budget, costKib)) {
      throw PitonException.overloaded(
          "blame of size_bytes=" + sizeBytes + " waited for other derivations until its deadline");
    }
    try {
      return step.get();
    } finally {
      budget.release(costKib);
    }
  }
}
