package dev.piton.server.admission;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The waiting and the running requests of one class. Subjects are served round-robin, and each
 * subject's requests start in order. Not thread-safe.
 */
final class ClassQueue {
  private record Waiter(Ticket request, long arrivalNanos) {}

  /**
   * The requests of one subject, which have been waiting without a gap since {@code sinceNanos}.
   */
  private record Backlog(Deque<Waiter> waiters, long sinceNanos) {}

  private final RequestClass requestClass;
  private final AdmissionLimits limits;
  private final int maxRunning;
  private final SequencedMap<String, Backlog> backlogs = new LinkedHashMap<>();
  private final Map<String, Integer> runningCounts = new HashMap<>();
  private final Set<Ticket> running = new HashSet<>();

  /** When each running query started, oldest first. Empty in the other classes. */
  private final Map<Ticket, Long> queryStartNanos = new LinkedHashMap<>();

  private int queuedCount;
  private int credit;

  ClassQueue(RequestClass requestClass, AdmissionLimits limits) {
    this.requestClass = requestClass;
    this.limits = limits;
    this.maxRunning = limits.getMaxRunning(requestClass);
  }

  int getWeight() {
    return requestClass.getWeight();
  }

  /** Returns the class's claim to the next start, relative to the other classes. */
  int getCredit() {
    return credit;
  }

  void addCredit(int amount) {
    credit += amount;
  }

  int getQueuedCount() {
    return queuedCount;
  }

  int getRunningCount() {
    return running.size();
  }

  boolean hasBacklog(String subject) {
    return backlogs.containsKey(subject);
  }

  boolean canStart(String subject) {
    return running.size() < maxRunning
        && countRunning(subject) < AdmissionLimits.getSubjectShare(maxRunning);
  }

  private int countRunning(String subject) {
    return runningCounts.getOrDefault(subject, 0);
  }

  void markRunning(Ticket request) {
    running.add(request);
    if (requestClass == RequestClass.QUERY) {
      queryStartNanos.put(request, System.nanoTime());
    }
    runningCounts.merge(request.getSubject(), 1, Integer::sum);
  }

  void markFinished(Ticket request) {
    running.remove(request);
    queryStartNanos.remove(request);
    runningCounts.computeIfPresent(
        request.getSubject(), (_, count) -> count == 1 ? null : count - 1);
  }

  /** Queues {@code request}. If the queue is full, returns the newest of the longest backlog. */
  @Nullable Ticket addRequest(Ticket request, long nowNanos, int maxQueued) {
    Deque<Waiter> waiters =
        backlogs
            .computeIfAbsent(request.getSubject(), _ -> new Backlog(new ArrayDeque<>(), nowNanos))
            .waiters();
    if (request.hasBeenServed()) {
      // It has had its turn, and the misses in this queue may be unservable.
      waiters.addFirst(new Waiter(request, nowNanos));
    } else {
      waiters.addLast(new Waiter(request, nowNanos));
    }
    queuedCount++;
    return queuedCount > maxQueued ? dropRequest() : null;
  }

  /** Moves the requests above {@code maxQueued} to {@code dropped}. */
  void removeExcess(int maxQueued, List<Ticket> dropped) {
    while (queuedCount > maxQueued) {
      dropped.add(dropRequest());
    }
  }

  private Ticket dropRequest() {
    queuedCount--;
    Backlog longest =
        Collections.max(
            backlogs.values(), Comparator.comparingInt(backlog -> backlog.waiters().size()));
    Ticket dropped = longest.waiters().removeLast().request();
    if (longest.waiters().isEmpty()) {
      backlogs.remove(dropped.getSubject());
    }
    return dropped;
  }

  /** Returns the subject whose turn it is, or null if no waiting request can start. */
  @Nullable String findNextSubject() {
    if (running.size() < maxRunning) {
      if (requestClass == RequestClass.QUERY) {
        // Slots turn over slowly, so a turn for each subject would not share them equally.
        return backlogs.keySet().stream()
            .filter(this::canStart)
            .min(Comparator.comparingInt(this::countRunning))
            .orElse(null);
      }
      for (String subject : backlogs.keySet()) {
        if (canStart(subject)) {
          return subject;
        }
      }
    }
    return null;
  }

  /** Removes the oldest request of {@code subject}, whose next turn then comes last. */
  Ticket takeRequest(String subject) {
    Backlog backlog = requireNonNull(backlogs.remove(subject));
    Ticket request = backlog.waiters().removeFirst().request();
    queuedCount--;
    if (!backlog.waiters().isEmpty()) {
      backlogs.putLast(subject, backlog);
    }
    return request;
  }

  /**
   * Moves the requests that are past their deadline or have waited too long to {@code expired}. A
   * backlog that outlasts a burst gets the short timeout, so that what is served under overload is
   * still useful to its client.
   */
  void removeExpired(long nowNanos, List<Ticket> expired) {
    for (Iterator<Backlog> iterator = backlogs.values().iterator(); iterator.hasNext(); ) {
      Backlog backlog = iterator.next();
      boolean isBurst = nowNanos - backlog.sinceNanos() < limits.burstTimeout().toNanos();
      long timeoutNanos = isBurst ? Long.MAX_VALUE : requestClass.getOverloadTimeout().toNanos();
      Deque<Waiter> waiters = backlog.waiters();
      waiters.removeIf(waiter -> {
        boolean isExpired =
            (nowNanos - waiter.arrivalNanos() > timeoutNanos && !waiter.request().waitsInTurn())
                || nowNanos - waiter.request().getDeadline().nanos() >= 0;
        if (isExpired) {
          expired.add(waiter.request());
          queuedCount--;
        }
        return isExpired;
      });
      if (waiters.isEmpty()) {
        iterator.remove();
      }
    }
  }

  /**
   * Preempts a long query if one waits for its slot. Returns the preempted queries that still run.
   */
  List<Ticket> preemptQueries(long nowNanos) {
    if (queryStartNanos.keySet().stream().noneMatch(Ticket::isPreempted)
        && findNextSubject() == null) {
      long latestStartNanos = nowNanos - limits.getQueryHoldTimeout().toNanos();
      backlogs.keySet().stream()
          .map(subject ->
              QueryPreemption.findVictim(
                  queryStartNanos, latestStartNanos, maxRunning, this::countRunning, subject))
          .filter(Objects::nonNull)
          .findFirst()
          .ifPresent(Ticket::preempt);
    }
    return queryStartNanos.keySet().stream().filter(Ticket::isPreempted).toList();
  }

  /** Returns the running requests if a waiting one needs the slot of one of them. */
  Collection<Ticket> getContendedRequests() {
    return queuedCount > 0 && findNextSubject() == null ? running : List.of();
  }
}
