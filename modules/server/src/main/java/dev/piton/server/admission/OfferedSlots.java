package dev.piton.server.admission;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Deadline;
import dev.piton.api.RequestContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;

/**
 * The misses that wait for the upstream's first byte. In an outage some wait until their deadline,
 * and must not keep the slots from those that the upstream can serve. Thread-safe.
 */
final class OfferedSlots {
  /** After this wait of one miss, the others give up their slots without a grace period. */
  private static final Duration SLOW_WAIT = Duration.ofSeconds(1);

  /** A wait of this length shows an outage, early enough for the queued misses to be served. */
  private static final Duration OUTAGE_WAIT = Duration.ofSeconds(5);

  private final IntSupplier maxTakenCount;
  private final Consumer<Ticket> slotReleaser;
  private final Predicate<Ticket> isBlocking;

  /** Oldest first, with the time from which each slot may be taken. */
  private final SequencedMap<Ticket, Deadline> offers = new LinkedHashMap<>();

  /** The former offers, in the same order. */
  private final SequencedMap<Ticket, Deadline> taken = new LinkedHashMap<>();

  private volatile int takenCount;

  /** Only these may be interrupted: elsewhere an interrupt could close a file of the cache. */
  private final Map<Ticket, Thread> waitingThreads = new HashMap<>();

  private final Set<Ticket> interrupted = new HashSet<>();

  /** The misses whose wait failed, oldest first, with the time until which that counts. */
  private final SequencedMap<Integer, Deadline> failedHashes = new LinkedHashMap<>();

  private final int maxFailureCount;

  /** Until then, a miss without a response counts as unservable rather than slow. */
  private Deadline outageEnd = Deadline.after(Duration.ZERO);

  /** {@code isBlocking} tests whether a request of the same subject waits for such a slot. */
  OfferedSlots(
      IntSupplier maxTakenCount,
      int maxFailureCount,
      Consumer<Ticket> slotReleaser,
      Predicate<Ticket> isBlocking) {
    this.maxFailureCount = maxFailureCount;
    this.maxTakenCount = maxTakenCount;
    this.slotReleaser = slotReleaser;
    this.isBlocking = isBlocking;
  }

  /** This and the next two methods are for the request's own thread. */
  synchronized void addOffer(Ticket request, Deadline start) {
    if (taken.containsKey(request)) {
      return;
    }
    offers.putIfAbsent(request, start);
    waitingThreads.put(request, Thread.currentThread());
    // With the grace period, a class would try only four misses a second for each of its slots.
    if ((isOutage() || hasIdleWait(SLOW_WAIT))
        && isBlocking.test(request)
        && tryMakeRoom(request)) {
      takeSlot(request);
    }
  }

  /** Returns whether the wait was interrupted. */
  synchronized boolean recordFailure(Ticket request, boolean isUnavailable) {
    boolean isInterrupted = endWait(request);
    if (isUnavailable && !isInterrupted && taken.containsKey(request)) {
      outageEnd = Deadline.after(RequestContext.TIMEOUT);
    }
    Integer missesHash = request.getMissesHash();
    if (missesHash != null && (isUnavailable || isInterrupted)) {
      failedHashes.putLast(missesHash, Deadline.after(RequestContext.TIMEOUT));
      if (failedHashes.size() > maxFailureCount) {
        failedHashes.pollFirstEntry();
      }
    }
    return isInterrupted;
  }

  /**
   * Returns whether {@code request} repeats a miss that has just failed in an outage, while its
   * subject has queued misses. Such retries would fill the queue, which then rejects servable ones.
   */
  synchronized boolean isRepeatedFailure(Ticket request) {
    Deadline failureEnd = failedHashes.get(request.getMissesHash());
    return failureEnd != null && !failureEnd.isExpired() && isOutage() && isBlocking.test(request);
  }

  /** Returns whether the slot was taken. */
  synchronized boolean removeOffer(Ticket request) {
    endWait(request);
    offers.remove(request);
    boolean isTaken = taken.remove(request) != null;
    takenCount = taken.size();
    return isTaken;
  }

  /** Takes no lock, so the controller may call it under its own. */
  int getTakenCount() {
    return takenCount;
  }

  private boolean endWait(Ticket request) {
    waitingThreads.remove(request);
    boolean isInterrupted = interrupted.remove(request);
    if (isInterrupted) {
      Thread.interrupted();
    }
    return isInterrupted;
  }

  synchronized void takeOverdueSlots() {
    List<Ticket> overdue =
        offers.entrySet().stream()
            .takeWhile(offer -> offer.getValue().isExpired())
            .map(Map.Entry::getKey)
            .toList();
    for (Ticket request : overdue) {
      if (tryMakeRoom(request)) {
        takeSlot(request);
      } else if (isOutage() && isBlocking.test(request)) {
        tryInterruptWait(request);
      }
    }
  }

  private void takeSlot(Ticket request) {
    taken.put(request, requireNonNull(offers.remove(request)));
    takenCount = taken.size();
    slotReleaser.accept(request);
  }

  private boolean isOutage() {
    return !outageEnd.isExpired() || hasIdleWait(OUTAGE_WAIT);
  }

  private boolean hasIdleWait(Duration overdueTime) {
    return !taken.isEmpty()
        && System.nanoTime() - taken.firstEntry().getValue().nanos() >= overdueTime.toNanos();
  }

  /**
   * Returns whether {@code request} fits in memory without a slot. If it blocks its subject in an
   * outage, that subject's oldest overdue miss fails instead, as the least likely to be served. The
   * oldest of all keeps waiting, since its outcome shows whether the outage lasts.
   */
  private boolean tryMakeRoom(Ticket request) {
    int excessCount = taken.size() - maxTakenCount.getAsInt();
    if (excessCount < 0) {
      return true;
    }
    if (!isOutage() || !isBlocking.test(request) || !tryInterruptOldest(request.getSubject())) {
      return false;
    }
    if (excessCount > 0) {
      // The limit may have fallen.
      tryInterruptOldest(request.getSubject());
    }
    return true;
  }

  private boolean tryInterruptOldest(String subject) {
    return taken.entrySet().stream()
        .skip(1)
        .filter(entry -> entry.getKey().getSubject().equals(subject))
        .takeWhile(entry -> entry.getValue().isExpired())
        .anyMatch(entry -> tryInterruptWait(entry.getKey()));
  }

  private boolean tryInterruptWait(Ticket request) {
    Thread thread = waitingThreads.remove(request);
    if (thread != null) {
      interrupted.add(request);
      thread.interrupt();
    }
    return thread != null;
  }
}
