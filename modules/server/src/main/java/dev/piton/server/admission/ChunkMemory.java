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
  /** A cached chunk that is decoded and written. */
  static final long PLAIN_BYTES = 2 << 20;

  /** A miss also holds its window, and a checkout the chunks that it decodes ahead. */
  static final long MAX_BYTES = 3 << 20;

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
      MemoryBudget budget = getBudget();
      isNeeded = !budget.tryReserve(request, getSizeBytes());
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
      MemoryBudget budget = getBudget();
      budget.reserveBytes(request, getSizeBytes());
      beginTurn(budget);
    } else if (isWaitDue()) {
      releaseMemory();
    }
  }

  private boolean isPlain() {
    return !request.getRequestClass().isMiss() && !request.hasHeartbeats();
  }

  private long getSizeBytes() {
    return isPlain() ? PLAIN_BYTES : MAX_BYTES;
  }

  private MemoryBudget getBudget() {
    return isPlain()
        ? controller.getPlainChunkMemory()
        : controller.getChunkMemory(request.getRequestClass());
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
