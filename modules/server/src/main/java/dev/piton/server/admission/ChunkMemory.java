package dev.piton.server.admission;

import dev.piton.api.Deadline;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What one response holds above its reservation while it streams objects of megabytes: each as it
 * was read, as a copy, and decoded. Responses that wait for this memory take turns. A holder never
 * waits for a slot or a reservation, so none deadlocks. For the request's own thread.
 */
final class ChunkMemory {
  static final long SIZE_BYTES = 3 << 20;

  private static final Duration TURN = Duration.ofSeconds(1);

  private final Ticket request;
  private final AdmissionController controller;
  private @Nullable MemoryBudget heldBudget;
  private Deadline turnEnd = new Deadline(0);
  private boolean hasProgress;
  private boolean isNeeded;

  ChunkMemory(Ticket request, AdmissionController controller) {
    this.request = request;
    this.controller = controller;
  }

  boolean isHeld() {
    return heldBudget != null;
  }

  void requestMemory() {
    if (heldBudget == null && !isNeeded) {
      MemoryBudget budget = controller.getChunkMemory(request.getRequestClass());
      isNeeded = !budget.tryReserve(request, SIZE_BYTES);
      if (!isNeeded) {
        beginTurn(budget);
      }
    }
  }

  /** A turn lasts until the response has advanced, since a new one may repeat its load. */
  void recordProgress() {
    hasProgress = true;
  }

  boolean isWaitDue() {
    return isNeeded
        || (heldBudget != null && hasProgress && turnEnd.isExpired() && heldBudget.hasWaiters());
  }

  /** Ends a turn that is over, or waits for one that was requested. */
  void awaitTurn() {
    if (isNeeded) {
      isNeeded = false;
      MemoryBudget budget = controller.getChunkMemory(request.getRequestClass());
      budget.reserveBytes(request, SIZE_BYTES);
      beginTurn(budget);
    } else if (isWaitDue()) {
      releaseMemory();
    }
  }

  private void beginTurn(MemoryBudget budget) {
    heldBudget = budget;
    turnEnd = Deadline.after(TURN);
    hasProgress = false;
  }

  void releaseMemory() {
    isNeeded = false;
    if (heldBudget != null) {
      heldBudget.releaseBytes(request);
      heldBudget = null;
    }
  }
}
