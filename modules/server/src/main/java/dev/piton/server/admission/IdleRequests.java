package dev.piton.server.admission;

import dev.piton.api.Deadline;
import dev.piton.model.PitonException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/** The requests that wait for the upstream with a thread and no slot. Bounded and thread-safe. */
final class IdleRequests {
  private final int maxCount;
  private final Map<String, Integer> countsBySubject = new HashMap<>();
  private final AtomicInteger overdueCount = new AtomicInteger();
  private int totalCount;

  IdleRequests(int maxCount) {
    this.maxCount = maxCount;
  }

  boolean hasOverdueRequest() {
    return overdueCount.get() > 0;
  }

  synchronized int getCount() {
    return totalCount;
  }

  /**
   * Waits for {@code future} until {@code deadline}, and counts as overdue from {@code
   * overdueDeadline}. Throws UNAVAILABLE at once if too many wait.
   */
  void awaitCompletion(
      String subject, Future<?> future, Deadline overdueDeadline, Deadline deadline) {
    addRequest(subject);
    try {
      if (!overdueDeadline.awaitCompletion(future)) {
        overdueCount.incrementAndGet();
        try {
          deadline.awaitCompletion(future);
        } finally {
          overdueCount.decrementAndGet();
        }
      }
    } finally {
      removeRequest(subject);
    }
  }

  private synchronized void addRequest(String subject) {
    if (totalCount >= maxCount
        || countsBySubject.getOrDefault(subject, 0) >= AdmissionLimits.getSubjectShare(maxCount)) {
      throw PitonException.unavailable(
          "the upstream is slow, and request_count=" + totalCount + " already wait for it");
    }
    totalCount++;
    countsBySubject.merge(subject, 1, Integer::sum);
  }

  private synchronized void removeRequest(String subject) {
    totalCount--;
    countsBySubject.computeIfPresent(subject, (_, count) -> count == 1 ? null : count - 1);
  }
}
