package dev.piton.server.admission;

import static java.util.Objects.requireNonNull;

import dev.piton.model.PitonException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the memory that running requests hold. The waiting subject that holds least is served
 * first, and each subject's requests are served in order. Thread-safe.
 */
public final class MemoryBudget {
  private static final class Account {
    final Deque<Waiter> waiters = new ArrayDeque<>();
    long reservedBytes;
  }

  private record Waiter(Admissible request, long sizeBytes, CountDownLatch granted) {}

  private final String name;
  private final long capacityBytes;
  private final Duration timeout;
  private final SequencedMap<String, Account> accounts = new LinkedHashMap<>();
  private final Map<Admissible, Long> holders = new HashMap<>();
  private long reservedBytes;
  private int waiterCount;

  MemoryBudget(String name, long capacityBytes, Duration timeout) {
    this.name = name;
    this.capacityBytes = capacityBytes;
    this.timeout = timeout;
  }

  /**
   * Waits until {@code sizeBytes} are free, and holds them until {@code request} ends. A request
   * reserves at most once, so that none waits while it holds. One that exceeds the capacity runs
   * alone. Throws OVERLOADED after the timeout.
   */
  public void reserveBytes(Admissible request, long sizeBytes) {
    Waiter waiter = new Waiter(request, Math.min(sizeBytes, capacityBytes), new CountDownLatch(1));
    Account account;
    synchronized (this) {
      if (holders.containsKey(request)) {
        throw new IllegalStateException("the request already holds " + name + " memory");
      }
      account = accounts.computeIfAbsent(request.getSubject(), _ -> new Account());
      account.waiters.addLast(waiter);
      waiterCount++;
      grantWaiters();
    }
    try {
      if (waiter.granted().await(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
        return;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    synchronized (this) {
      if (!account.waiters.remove(waiter)) {
        return;
      }
      waiterCount--;
      removeIfIdle(request.getSubject(), account);
      grantWaiters();
    }
    throw PitonException.overloaded(
        "the %s memory of capacity_bytes=%d is in use".formatted(name, capacityBytes));
  }

  public synchronized long getReservedBytes() {
    return reservedBytes;
  }

  synchronized void releaseBytes(Admissible request) {
    Long sizeBytes = holders.remove(request);
    if (sizeBytes != null) {
      Account account = requireNonNull(accounts.get(request.getSubject()));
      account.reservedBytes -= sizeBytes;
      reservedBytes -= sizeBytes;
      removeIfIdle(request.getSubject(), account);
      grantWaiters();
    }
  }

  /** Returns the holders if another request is waiting. */
  synchronized List<Admissible> getContendedRequests() {
    return waiterCount > 0 ? List.copyOf(holders.keySet()) : List.of();
  }

  private void removeIfIdle(String subject, Account account) {
    if (account.reservedBytes == 0 && account.waiters.isEmpty()) {
      accounts.remove(subject);
    }
  }

  private void grantWaiters() {
    while (waiterCount > 0) {
      Account account = findNextAccount();
      Waiter waiter = account.waiters.getFirst();
      boolean exceedsShare =
          account.reservedBytes > 0
              && account.reservedBytes + waiter.sizeBytes()
                  > AdmissionLimits.getSubjectShare(capacityBytes);
      if (exceedsShare || reservedBytes + waiter.sizeBytes() > capacityBytes) {
        return;
      }
      account.waiters.removeFirst();
      waiterCount--;
      account.reservedBytes += waiter.sizeBytes();
      reservedBytes += waiter.sizeBytes();
      holders.put(waiter.request(), waiter.sizeBytes());
      // Among subjects that hold equally much, the one that was served longest ago is next.
      accounts.putLast(waiter.request().getSubject(), account);
      waiter.granted().countDown();
    }
  }

  private Account findNextAccount() {
    Account next = null;
    for (Account account : accounts.values()) {
      if (!account.waiters.isEmpty()
          && (next == null || account.reservedBytes < next.reservedBytes)) {
        next = account;
      }
    }
    return requireNonNull(next);
  }
}
