package dev.piton.server.admission;

import dev.piton.api.RequestContext;
import java.util.ArrayList;
import java.util.List;

/**
 * What one request keeps while it waits without its slot and its reservation. Thousands may wait,
 * so that memory is charged to a budget of its own. For the request's own thread.
 */
final class RetainedMemory {
  /** Part of what {@link AdmissionLimits} assumes for each waiting request. */
  private static final long FREE_BYTES = 6 << 10;

  private final Ticket request;
  private final MemoryBudget budget;
  private final List<RequestContext.Buffer> buffers = new ArrayList<>(2);
  private long unchargedBytes;
  private boolean isCharged;

  RetainedMemory(Ticket request, MemoryBudget budget) {
    this.request = request;
    this.budget = budget;
  }

  RequestContext.Reservation addBuffer(RequestContext.Buffer buffer) {
    buffers.add(buffer);
    return () -> buffers.remove(buffer);
  }

  void flushBuffers() {
    List.copyOf(buffers).forEach(RequestContext.Buffer::flush);
  }

  /** Returns the data that only the slot or the response's reservation covers. */
  long getUnchargedBytes() {
    return unchargedBytes;
  }

  void setUnchargedBytes(long sizeBytes) {
    unchargedBytes = sizeBytes;
  }

  /** Returns false if the request must not release its slot and its reservation. */
  boolean tryCharge() {
    long sizeBytes = unchargedBytes;
    for (RequestContext.Buffer buffer : buffers) {
      sizeBytes += buffer.getHeldBytes();
    }
    if (sizeBytes > FREE_BYTES && !isCharged) {
      isCharged = budget.tryReserve(request, sizeBytes);
      return isCharged;
    }
    return true;
  }

  void releaseCharge() {
    if (isCharged) {
      isCharged = false;
      budget.releaseBytes(request);
    }
  }
}
