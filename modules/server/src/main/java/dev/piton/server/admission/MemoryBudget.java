package dev.piton.server.admission;

import static java.util.Objects.requireNonNull;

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
 * first, and each subject's requests are served in order.
 *
 * <p>A request reserves just before its expensive part. One response from upstream can make
 * hundreds of them runnable at once, so on a busy node a reservation also passes through a start
 * window.
 *
 * <p>Thread-safe.
 */
final class MemoryBudget {
  /** The thread that calls {@link #grantWaiters}. */
  interface Dispatcher {
    /**
     * Returns whether so many requests of the class run that they could saturate the processors.
     */
    boolean isBusy(RequestClass requestClass);

    void wakeUp();
  }

  private static final class Account {
    final Deque<Waiter> waiters = new ArrayDeque<>();
    long reservedBytes;
  }

  private record Waiter(Ticket request, long sizeBytes, CountDownLatch granted) {}

  private static final int SMALL_RESERVATIONS_PER_CAPACITY = 32;

  private final String name;
  private final long capacityBytes;
  private final long aloneBytes;
  private final HeapPool.Share share;
  private final AdmissionLimits limits;
  private final Dispatcher dispatcher;
  private final SequencedMap<String, Account> accounts = new LinkedHashMap<>();
  private final Map<Ticket, Long> holders = new HashMap<>();
  private long reservedBytes;
  private int waiterCount;
  private int wakingCount;

  /** {@code aloneBytes} is the most that a request holds which exceeds {@code capacityBytes}. */
  MemoryBudget(
      String name,
      long capacityBytes,
      long aloneBytes,
      HeapPool.Share share,
      AdmissionLimits limits,
      Dispatcher dispatcher) {
    this.aloneBytes = aloneBytes;
    this.share = share;
    this.name = name;
    this.capacityBytes = capacityBytes;
    this.limits = limits;
    this.dispatcher = dispatcher;
  }

  /**
   * Waits until {@code sizeBytes} are free, and holds them until {@link #releaseBytes}. A request
   * reserves at most once, so that none waits while it holds. One that exceeds the capacity runs
   * alone. Throws a rejection at the request's deadline.
   */
  void reserveBytes(Ticket request, long sizeBytes) {
    if (!awaitBytes(request, sizeBytes)) {
      throw request.getRequestClass().createRejection(describeShortage());
    }
  }

  /** As {@link #reserveBytes}, but returns false at the deadline. */
  boolean awaitBytes(Ticket request, long sizeBytes) {
    Waiter waiter = new Waiter(request, Math.min(sizeBytes, capacityBytes), new CountDownLatch(1));
    boolean isBusy = dispatcher.isBusy(request.getRequestClass());
    Account account;
    synchronized (this) {
      if (holders.containsKey(request)) {
        throw new IllegalStateException("the request already holds " + name + " memory");
      }
      account = accounts.computeIfAbsent(request.getSubject(), _ -> new Account());
      if (!isBusy
          && waiterCount == 0
          && canGrant(account, waiter)
          && tryGrant(account, request, waiter.sizeBytes())) {
        return true;
      }
      account.waiters.addLast(waiter);
      waiterCount++;
    }
    dispatcher.wakeUp();
    return awaitGrant(account, waiter);
  }

  /**
   * Raises the request's reservation to {@code sizeBytes} if that needs no wait. A small one passes
   * the waiters and the subject's share, so that large results cannot shut out ordinary ones.
   */
  synchronized boolean tryGrow(Ticket request, long sizeBytes) {
    long heldBytes = holders.getOrDefault(request, 0L);
    long addedBytes = Math.min(sizeBytes, capacityBytes) - heldBytes;
    Account account = accounts.computeIfAbsent(request.getSubject(), _ -> new Account());
    boolean isAllowed =
        sizeBytes <= capacityBytes / SMALL_RESERVATIONS_PER_CAPACITY
            || ((waiterCount == 0 || heldBytes > 0)
                && (account.reservedBytes == heldBytes || isWithinShare(account, addedBytes)));
    if (!isAllowed
        || reservedBytes + addedBytes > capacityBytes
        || !tryGrant(account, request, addedBytes)) {
      removeIfIdle(request.getSubject(), account);
      return false;
    }
    return true;
  }

  /** As {@link #reserveBytes}, but returns false rather than wait. */
  synchronized boolean tryReserve(Ticket request, long sizeBytes) {
    if (!isFree(request.getSubject(), sizeBytes)) {
      return false;
    }
    Account account = accounts.computeIfAbsent(request.getSubject(), _ -> new Account());
    boolean isGranted = tryGrant(account, request, Math.min(sizeBytes, capacityBytes));
    removeIfIdle(request.getSubject(), account);
    return isGranted;
  }

  /** Returns whether a request of {@code subject} would get {@code sizeBytes} at once. */
  synchronized boolean isFree(String subject, long sizeBytes) {
    long addedBytes = Math.min(sizeBytes, capacityBytes);
    Account account = accounts.get(subject);
    return waiterCount == 0
        && (account == null || isWithinShare(account, addedBytes))
        && reservedBytes + addedBytes <= capacityBytes
        && share.canHold(computePoolBytes(addedBytes));
  }

  /**
   * Returns whether an idle node has {@code sizeBytes} beside {@code otherBytes} of {@code other}.
   */
  boolean fitsBeside(long sizeBytes, MemoryBudget other, long otherBytes) {
    return share.fitsBeside(
        sizeBytes < capacityBytes ? sizeBytes : aloneBytes, other.share, otherBytes);
  }

  synchronized List<Ticket> listHolders() {
    return List.copyOf(holders.keySet());
  }

  String describeShortage() {
    return "the %s memory of capacity_bytes=%d is in use".formatted(name, capacityBytes);
  }

  private boolean awaitGrant(Account account, Waiter waiter) {
    waiter.request().awaitTurn(timeoutNanos -> awaitLatch(waiter.granted(), timeoutNanos));
    boolean isGranted;
    synchronized (this) {
      isGranted = waiter.granted().getCount() == 0;
      if (isGranted) {
        wakingCount--;
      } else {
        account.waiters.remove(waiter);
        waiterCount--;
        removeIfIdle(waiter.request().getSubject(), account);
      }
    }
    dispatcher.wakeUp();
    return isGranted;
  }

  private static boolean awaitLatch(CountDownLatch latch, long timeoutNanos) {
    try {
      return latch.await(timeoutNanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  String getName() {
    return name;
  }

  synchronized boolean hasWaiters() {
    return waiterCount > 0;
  }

  synchronized long getReservedBytes() {
    return reservedBytes;
  }

  synchronized void releaseBytes(Ticket request) {
    Long sizeBytes = holders.remove(request);
    if (sizeBytes != null) {
      Account account = requireNonNull(accounts.get(request.getSubject()));
      account.reservedBytes -= sizeBytes;
      reservedBytes -= sizeBytes;
      share.addBytes(reservedBytes - share.getHeldBytes());
      removeIfIdle(request.getSubject(), account);
      if (waiterCount > 0) {
        dispatcher.wakeUp();
      }
    }
  }

  /** Returns the number of waiters that have their grant and have not run yet. */
  synchronized int getWakingCount() {
    return wakingCount;
  }

  /** Wakes the waiters that fit, as far as the start window allows. Called by the dispatcher. */
  synchronized void grantWaiters() {
    while (waiterCount > 0 && wakingCount < limits.startWindow()) {
      Account account = findNextAccount();
      Waiter waiter = account.waiters.getFirst();
      if (!canGrant(account, waiter) || !tryGrant(account, waiter.request(), waiter.sizeBytes())) {
        return;
      }
      account.waiters.removeFirst();
      waiterCount--;
      wakingCount++;
      waiter.granted().countDown();
    }
  }

  /** Returns whether the next waiter needs memory that other budgets hold. */
  synchronized boolean isWaitingForPool() {
    Account next = waiterCount > 0 ? findNextAccount() : null;
    return next != null
        && canGrant(next, next.waiters.getFirst())
        && !share.canHold(computePoolBytes(next.waiters.getFirst().sizeBytes()));
  }

  /** Returns the holders if the next waiter, or one of another budget, needs what they hold. */
  synchronized List<Ticket> getContendedRequests(boolean isPoolContended) {
    Account next = waiterCount > 0 ? findNextAccount() : null;
    return (isPoolContended && share.exceedsGuarantee())
            || (next != null && !canGrant(next, next.waiters.getFirst()))
        ? List.copyOf(holders.keySet())
        : List.of();
  }

  private boolean canGrant(Account account, Waiter waiter) {
    return (account.reservedBytes == 0 || isWithinShare(account, waiter.sizeBytes()))
        && reservedBytes + waiter.sizeBytes() <= capacityBytes;
  }

  private boolean isWithinShare(Account account, long addedBytes) {
    return account.reservedBytes + addedBytes <= AdmissionLimits.getSubjectShare(capacityBytes);
  }

  private long computePoolBytes(long addedBytes) {
    return reservedBytes + addedBytes < capacityBytes ? reservedBytes + addedBytes : aloneBytes;
  }

  /** Returns false if the pool lacks the memory. */
  private boolean tryGrant(Account account, Ticket request, long addedBytes) {
    if (!share.tryHold(computePoolBytes(addedBytes))) {
      return false;
    }
    account.reservedBytes += addedBytes;
    reservedBytes += addedBytes;
    holders.merge(request, addedBytes, Long::sum);
    // Among subjects that hold equally much, the one that was served longest ago is next.
    accounts.putLast(request.getSubject(), account);
    return true;
  }

  private void removeIfIdle(String subject, Account account) {
    if (account.reservedBytes == 0 && account.waiters.isEmpty()) {
      accounts.remove(subject);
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
