package dev.piton.server.admission;

import dev.piton.api.Deadline;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The misses that wait for the upstream's first byte. In an outage some wait until their deadline,
 * and must not keep the slots from those that the upstream can serve. Thread-safe.
 */
final class OfferedSlots {
  private final int maxTakenCount;
  private final Consumer<Ticket> slotReleaser;

  /** Oldest first, with the time from which each slot may be taken. */
  private final SequencedMap<Ticket, Deadline> offers = new LinkedHashMap<>();

  private final Set<Ticket> taken = new HashSet<>();

  OfferedSlots(int maxTakenCount, Consumer<Ticket> slotReleaser) {
    this.maxTakenCount = maxTakenCount;
    this.slotReleaser = slotReleaser;
  }

  synchronized void addOffer(Ticket request, Deadline start) {
    offers.put(request, start);
  }

  /** Returns whether the slot was taken. */
  synchronized boolean removeOffer(Ticket request) {
    offers.remove(request);
    return taken.remove(request);
  }

  synchronized void takeOverdueSlots() {
    while (taken.size() < maxTakenCount
        && !offers.isEmpty()
        && offers.firstEntry().getValue().isExpired()) {
      Ticket request = offers.pollFirstEntry().getKey();
      taken.add(request);
      slotReleaser.accept(request);
    }
  }
}
