package dev.piton.server.admission;

import dev.piton.api.Deadline;
import dev.piton.api.RequestContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The misses that wait for the upstream's first byte. In an outage some wait until their deadline,
 * and must not keep the slots from those that the upstream can serve. Thread-safe.
 */
final class OfferedSlots {
  private final int maxTakenCount;
  private final Consumer<Ticket> slotReleaser;
  private final Predicate<Ticket> isBlocking;

  /** Oldest first, with the time from which each slot may be taken. */
  private final SequencedMap<Ticket, Deadline> offers = new LinkedHashMap<>();

  private final Set<Ticket> taken = new HashSet<>();

  /** Only these may be interrupted: elsewhere an interrupt could close a file of the cache. */
  private final Map<Ticket, Thread> waitingThreads = new HashMap<>();

  private final Set<Ticket> interrupted = new HashSet<>();

  /** Until then, a miss without a response counts as unservable rather than slow. */
  private Deadline outageEnd = Deadline.after(Duration.ZERO);

  /** {@code isBlocking} tests whether a request of the same subject waits for such a slot. */
  OfferedSlots(int maxTakenCount, Consumer<Ticket> slotReleaser, Predicate<Ticket> isBlocking) {
    this.maxTakenCount = maxTakenCount;
    this.slotReleaser = slotReleaser;
    this.isBlocking = isBlocking;
  }

  /** This and the next two methods are for the request's own thread. */
  synchronized void addOffer(Ticket request, Deadline start) {
    if (!taken.contains(request)) {
      offers.putIfAbsent(request, start);
      waitingThreads.put(request, Thread.currentThread());
    }
  }

  /** Returns whether the wait was interrupted. */
  synchronized boolean recordFailure(Ticket request, boolean isUnavailable) {
    if (isUnavailable && taken.contains(request)) {
      outageEnd = Deadline.after(RequestContext.TIMEOUT);
    }
    return endWait(request);
  }

  /** Returns whether the slot was taken. */
  synchronized boolean removeOffer(Ticket request) {
    endWait(request);
    offers.remove(request);
    return taken.remove(request);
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
    while (taken.size() < maxTakenCount
        && !offers.isEmpty()
        && offers.firstEntry().getValue().isExpired()) {
      Ticket request = offers.pollFirstEntry().getKey();
      taken.add(request);
      slotReleaser.accept(request);
    }
    if (taken.size() >= maxTakenCount && !outageEnd.isExpired()) {
      interruptOverdueWaits();
    }
  }

  /** No more misses fit in memory without a slot, so they fail to give the queued ones a turn. */
  private void interruptOverdueWaits() {
    offers.forEach((request, start) -> {
      Thread thread =
          start.isExpired() && isBlocking.test(request) ? waitingThreads.remove(request) : null;
      if (thread != null) {
        interrupted.add(request);
        thread.interrupt();
      }
    });
  }
}
