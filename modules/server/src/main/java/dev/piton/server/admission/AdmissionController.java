package dev.piton.server.admission;

import static java.util.Objects.requireNonNull;

import dev.piton.io.BackgroundThreads;
import dev.piton.model.ErrorCode;
import dev.piton.model.MemoryLimitException;
import dev.piton.model.PitonException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each request gets a thread, and which requests are rejected.
 *
 * <p>Virtual threads are not preempted, so processor overload never shows as running requests: it
 * shows as threads that have been started and have not begun to run. Their number is bounded by the
 * start window, which moves the backlog from the scheduler's first-in, first-out queue to queues
 * that know classes, subjects and deadlines.
 *
 * <p>Thread-safe. Requests are called back outside the lock.
 */
public final class AdmissionController implements AutoCloseable {
  private static final long SWEEP_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();
  private static final long DISPLACING_BYTES = 8 << 10;
  private static final long PAUSE_POLL_NANOS = 500_000;

  private static final ThreadFactory VIRTUAL_THREADS = Thread.ofVirtual().name("request").factory();
  private static final ThreadFactory PLATFORM_THREADS =
      Thread.ofPlatform().name("query").daemon().factory();

  private final AdmissionLimits limits;
  private final ThreadFactory queryThreads;
  private final MemoryBudget.Dispatcher budgetDispatcher;
  private final HeapPool.Share connectionMemory;
  private final HeapPool pool;
  private final HeapPool.Share excessMemory;
  private final MemoryBudget requestMemory;
  private final MemoryBudget uploadMemory;
  private final MemoryBudget comparisonMemory;
  private final MemoryBudget responseMemory;
  private final MemoryBudget missMemory;
  private final MemoryBudget largeMemory;
  private final MemoryBudget chunkMemory;
  private final MemoryBudget plainChunkMemory;
  private final MemoryBudget missChunkMemory;
  private final MemoryBudget largeChunkMemory;
  private final MemoryBudget waitingMemory;
  private final MemoryBudget resultMemory;
  private final MemoryBudget planMemory;
  private final MemoryBudget eventMemory;
  private final MemoryBudget compressorMemory;
  private final List<MemoryBudget> budgets;
  private final IdleRequests idleRequests;
  private final OfferedSlots offeredSlots;
  private final LargeQueue largeQueue;
  private final Map<RequestClass, ClassQueue> queues = new EnumMap<>(RequestClass.class);
  private final LongAdder abortedCount = new LongAdder();

  /** A platform thread: a virtual one would put its starts ahead of threads that I/O has woken. */
  private final Thread dispatcher =
      BackgroundThreads.createLoop("admission", this::dispatchRequests);

  private int startingCount;
  private int queuedCount;
  private volatile boolean isClosed;
  private volatile long largeProgressNanos = System.nanoTime();
  private volatile Runnable cacheEvictor = () -> {};

  private AdmissionController(AdmissionLimits limits, ThreadFactory queryThreads) {
    this.queryThreads = queryThreads;
    this.limits = limits;
    budgetDispatcher =
        new MemoryBudget.Dispatcher() {
          @Override
          public boolean isBusy(RequestClass requestClass) {
            return getRunningCount(requestClass) > limits.startWindow();
          }

          @Override
          public void wakeUp() {
            LockSupport.unpark(dispatcher);
          }
        };
    pool = new HeapPool(limits.getPoolBytes());
    excessMemory = pool.addShare(0);
    long requestBytes = limits.requestMemoryBytes();
    long responseBytes = limits.responseMemoryBytes();
    long resultBytes = limits.getMaxResultBytes();
    connectionMemory = pool.addShare(limits.getConnectionMemoryBytes());
    requestMemory = createBudget("request", requestBytes, requestBytes, pool);
    uploadMemory = createOvercommittedBudget("upload", requestBytes);

    chunkMemory = createChunkBudget("chunk", 3 * responseBytes / 4);
    // Each reservation of a class can have a grant, so slow readers do not wait for turns.
    plainChunkMemory = createChunkBudget("plain_chunk", 2 * responseBytes);
    missChunkMemory = createChunkBudget("miss_chunk", 3 * responseBytes / 4);
    largeChunkMemory = createChunkBudget("large_chunk", 3 * responseBytes / 2);
    waitingMemory = createOvercommittedBudget("waiting", requestBytes);
    comparisonMemory =
        new MemoryBudget(
            "comparison", responseBytes, resultBytes, pool.addShare(0), limits, budgetDispatcher);
    responseMemory = createBudget("response", responseBytes, responseBytes, pool);
    missMemory = createBudget("miss", responseBytes, responseBytes, pool);
    largeMemory = createBudget("large", responseBytes, responseBytes, pool);
    resultMemory = createBudget("result", responseBytes, resultBytes, pool);
    planMemory =
        new MemoryBudget(
            "plan", responseBytes, resultBytes, pool.addShare(0), limits, budgetDispatcher);
    eventMemory = createBudget("event", responseBytes / 2, resultBytes, pool);
    // Compressors are outside the heap.
    compressorMemory =
        createBudget("compressor", requestBytes, requestBytes, new HeapPool(requestBytes));
    budgets =
        List.of(
            requestMemory,
            uploadMemory,
            comparisonMemory,
            responseMemory,
            missMemory,
            largeMemory,
            chunkMemory,
            plainChunkMemory,
            missChunkMemory,
            largeChunkMemory,
            waitingMemory,
            resultMemory,
            planMemory,
            eventMemory,
            compressorMemory);
    idleRequests = new IdleRequests(limits.maxQueued());
    largeQueue = new LargeQueue(limits.getMaxRunning(RequestClass.LARGE), System::nanoTime);
    offeredSlots =
        new OfferedSlots(
            () -> limits.getMaxIdleMissCount() - countDisplacedMisses(),
            2 * limits.maxQueued(),
            this::releaseSlot,
            this::isBlockingOwnSubject);
    for (RequestClass requestClass : RequestClass.values()) {
      queues.put(requestClass, new ClassQueue(requestClass, limits));
    }
  }

  private MemoryBudget createBudget(
      String name, long capacityBytes, long aloneBytes, HeapPool pool) {
    return new MemoryBudget(
        name, capacityBytes, aloneBytes, pool.addShare(capacityBytes), limits, budgetDispatcher);
  }

  /**
   * Its waiters fill the pool with their other reservations, so its guarantee covers one holder.
   */
  private MemoryBudget createChunkBudget(String name, long capacityBytes) {
    HeapPool.Share share =
        pool.addOvercommittedShare(
            Math.max(capacityBytes, HeapPool.GUARANTEED_DIVISOR * ChunkMemory.MAX_BYTES));
    return new MemoryBudget(name, capacityBytes, capacityBytes, share, limits, budgetDispatcher);
  }

  private MemoryBudget createOvercommittedBudget(String name, long capacityBytes) {
    return new MemoryBudget(
        name,
        capacityBytes,
        capacityBytes,
        pool.addOvercommittedShare(capacityBytes),
        limits,
        budgetDispatcher);
  }

  public static AdmissionController start(AdmissionLimits limits) {
    return start(limits, PLATFORM_THREADS);
  }

  static AdmissionController start(AdmissionLimits limits, ThreadFactory queryThreads) {
    AdmissionController controller = new AdmissionController(limits, queryThreads);
    controller.dispatcher.start();
    return controller;
  }

  /** Starts, queues or rejects {@code request}, without blocking. */
  public void submitRequest(AdmissionRequest request) {
    Ticket ticket = new Ticket(this, request);
    if (admitOrQueue(ticket, true)) {
      startTicket(ticket);
    }
  }

  /**
   * Returns whether a request that already has a thread got a slot at once. Otherwise its
   * readmission completes later.
   */
  boolean resubmitTicket(Ticket ticket) {
    return admitOrQueue(ticket, false);
  }

  private boolean admitOrQueue(Ticket ticket, boolean needsThread) {
    ClassQueue queue = getQueue(ticket.getRequestClass());
    Ticket dropped;
    int maxQueued;
    synchronized (this) {
      boolean isNext =
          needsThread
              ? startingCount < limits.startWindow() && (queuedCount == 0 || !hasStartableRequest())
              : queue.findNextSubject() == null;
      if (isNext && queue.canStart(ticket.getSubject())) {
        queue.markRunning(ticket);
        startingCount += needsThread ? 1 : 0;
        return true;
      }
      maxQueued = getMaxQueued(ticket.getRequestClass());
      dropped = queue.addRequest(ticket, System.nanoTime(), maxQueued);
      queuedCount += dropped == null ? 1 : 0;
      if (queuedCount == 1) {
        LockSupport.unpark(dispatcher);
      }
    }
    if (dropped != null) {
      rejectRequest(dropped, "is full, with max_queued=" + maxQueued);
    }
    return false;
  }

  /**
   * A queued miss has a thread, so all misses share the memory of one queue. One that waits for the
   * upstream holds half as much again.
   */
  private int getMaxQueued(RequestClass requestClass) {
    if (!requestClass.isMiss()) {
      return limits.maxQueued();
    }
    RequestClass other =
        requestClass == RequestClass.READ_MISS ? RequestClass.BULK_MISS : RequestClass.READ_MISS;
    int sharedCount =
        Math.max(
            Math.ceilDiv(limits.maxQueued(), 16),
            limits.maxQueued()
                - getQueue(other).getQueuedCount()
                - 3 * (offeredSlots.getTakenCount() + countDisplacedMisses()) / 2);
    // A miss that is about to get a released slot is no excess.
    int freeSlotCount =
        limits.getMaxRunning(requestClass) - getQueue(requestClass).getRunningCount();
    return Math.min(limits.maxQueued(), sharedCount + freeSlotCount);
  }

  /** Beside a full cache, the heap has room for all misses only while connections hold little. */
  private int countDisplacedMisses() {
    long excessBytes = connectionMemory.getHeldBytes() - limits.getConnectionMemoryBytes() / 2;
    return Math.clamp(excessBytes / DISPLACING_BYTES, 0, 3 * limits.getMaxIdleMissCount() / 4);
  }

  void recordLargeProgress() {
    largeProgressNanos = System.nanoTime();
  }

  /** Returns when a response of {@link RequestClass#LARGE} last advanced. */
  long getLargeProgressNanos() {
    return largeProgressNanos;
  }

  void leaveStartWindow() {
    updateAndDispatch(() -> startingCount--);
  }

  void releaseSlot(Ticket ticket) {
    getResponseMemory(ticket.getRequestClass()).releaseBytes(ticket);
    updateAndDispatch(() -> getQueue(ticket.getRequestClass()).markFinished(ticket));
  }

  public HeapPool.Share getConnectionMemory() {
    return connectionMemory;
  }

  MemoryBudget getRequestMemory() {
    return requestMemory;
  }

  MemoryBudget getUploadMemory() {
    return uploadMemory;
  }

  MemoryBudget getComparisonMemory() {
    return comparisonMemory;
  }

  /** {@code evictor} frees the heap of the node's cache. */
  public void setCacheEvictor(Runnable evictor) {
    cacheEvictor = evictor;
  }

  /** A request that is larger than the whole pool needs the cache's half of the heap too. */
  void evictCacheIfNeeded(long requestBytes) {
    if (requestBytes > limits.getPoolBytes()) {
      cacheEvictor.run();
    }
  }

  /** Counts what one write holds above the request budget. */
  void addExcessBytes(long sizeBytes) {
    excessMemory.addBytes(sizeBytes);
  }

  /** Throws OVERLOADED if other requests hold the memory that the excess needs. */
  void checkExcessFits() {
    if (pool.getHeldBytes() > limits.getMaxWriteBytes() + limits.responseMemoryBytes() / 4) {
      throw new MemoryLimitException(ErrorCode.OVERLOADED, requestMemory.describeShortage());
    }
  }

  MemoryBudget getResponseMemory(RequestClass requestClass) {
    return requestClass.isMiss()
        ? missMemory
        : requestClass == RequestClass.LARGE ? largeMemory : responseMemory;
  }

  MemoryBudget getChunkMemory(RequestClass requestClass) {
    return requestClass.isMiss()
        ? missChunkMemory
        : requestClass == RequestClass.LARGE ? largeChunkMemory : chunkMemory;
  }

  MemoryBudget getPlainChunkMemory() {
    return plainChunkMemory;
  }

  MemoryBudget getWaitingMemory() {
    return waitingMemory;
  }

  /** Returns whether a request would get a slot and {@code sizeBytes} for its response at once. */
  boolean hasCapacity(RequestClass requestClass, String subject, long sizeBytes) {
    synchronized (this) {
      ClassQueue queue = getQueue(requestClass);
      if (queue.findNextSubject() != null || !queue.canStart(subject)) {
        return false;
      }
    }
    return getResponseMemory(requestClass).isFree(subject, sizeBytes);
  }

  /**
   * Watches have a separate budget, since thousands of them need it at the same moment. So do large
   * responses, which hold theirs for minutes.
   */
  MemoryBudget getResultMemory(RequestClass requestClass) {
    return requestClass == RequestClass.STREAM
        ? eventMemory
        : requestClass == RequestClass.LARGE ? planMemory : resultMemory;
  }

  MemoryBudget getCompressorMemory() {
    return compressorMemory;
  }

  AdmissionLimits getLimits() {
    return limits;
  }

  LargeQueue getLargeQueue() {
    return largeQueue;
  }

  OfferedSlots getOfferedSlots() {
    return offeredSlots;
  }

  IdleRequests getIdleRequests() {
    return idleRequests;
  }

  /** Returns, by the name of each budget, a reader of its reserved bytes. */
  public Map<String, LongSupplier> getReservedBytes() {
    return budgets.stream()
        .collect(Collectors.toMap(MemoryBudget::getName, budget -> budget::getReservedBytes));
  }

  /** Returns the number of requests that wait for main without a slot. */
  public int getIdleCount() {
    return idleRequests.getCount();
  }

  public synchronized int getQueuedCount(RequestClass requestClass) {
    return getQueue(requestClass).getQueuedCount();
  }

  public synchronized int getRunningCount(RequestClass requestClass) {
    return getQueue(requestClass).getRunningCount();
  }

  /** Returns the number of requests that were aborted because their client stalled. */
  public long getAbortedCount() {
    return abortedCount.sum();
  }

  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(dispatcher);
  }

  private ClassQueue getQueue(RequestClass requestClass) {
    return requireNonNull(queues.get(requestClass));
  }

  private synchronized boolean isBlockingOwnSubject(Ticket request) {
    return getQueue(request.getRequestClass()).hasBacklog(request.getSubject());
  }

  private synchronized boolean hasQueuedRequest() {
    return queuedCount > 0;
  }

  private boolean hasStartableRequest() {
    return queues.values().stream().anyMatch(queue -> queue.findNextSubject() != null);
  }

  private void startTicket(Ticket request) {
    CompletableFuture<@Nullable PitonException> readmission = request.getReadmission();
    if (readmission != null) {
      readmission.complete(null);
      return;
    }
    ThreadFactory threads =
        request.getRequestClass() == RequestClass.QUERY ? queryThreads : VIRTUAL_THREADS;
    // A virtual thread whose start has failed may run nevertheless.
    AtomicBoolean isDecided = new AtomicBoolean();
    try {
      threads
          .newThread(() -> {
            if (!isDecided.getAndSet(true)) {
              runRequest(request);
            }
          })
          .start();
    } catch (OutOfMemoryError _) {
      if (!isDecided.getAndSet(true)) {
        leaveStartWindow();
        request.releaseSlot();
        rejectRequest(request, "cannot start a thread");
      }
    }
  }

  private void runRequest(Ticket ticket) {
    leaveStartWindow();
    try {
      ticket.getRequest().serve(ticket);
    } finally {
      ticket.releaseReservations();
      ticket.releaseSlot();
    }
  }

  private void updateAndDispatch(Runnable update) {
    boolean hasWaiters;
    synchronized (this) {
      update.run();
      hasWaiters = queuedCount > 0;
    }
    if (hasWaiters) {
      LockSupport.unpark(dispatcher);
    }
  }

  private void dispatchRequests() {
    SchedulerBacklog backlog = new SchedulerBacklog();
    long nextSweepNanos = System.nanoTime();
    // A queued request may have a parked thread, so each gets its decision even after a close.
    while (!isClosed || hasQueuedRequest()) {
      if (!hasQueuedRequest() && budgets.stream().noneMatch(MemoryBudget::hasWaiters)) {
        // A sweep concerns only waiters, and the first one unparks this thread.
        if (!isClosed) {
          LockSupport.park();
        }
      } else if (backlog.shouldPause(countWakingThreads())) {
        LockSupport.parkNanos(PAUSE_POLL_NANOS);
      } else {
        budgets.forEach(MemoryBudget::grantWaiters);
        Ticket request = takeNextRequest();
        if (request != null) {
          startTicket(request);
        } else {
          LockSupport.parkNanos(nextSweepNanos - System.nanoTime());
        }
      }
      if (System.nanoTime() - nextSweepNanos >= 0) {
        sweepRequests();
        nextSweepNanos = System.nanoTime() + SWEEP_INTERVAL_NANOS;
      }
    }
  }

  /** Returns the number of threads that admission has made runnable and that have not run yet. */
  private int countWakingThreads() {
    int wakingCount = 0;
    for (MemoryBudget budget : budgets) {
      wakingCount += budget.getWakingCount();
    }
    synchronized (this) {
      return wakingCount + startingCount;
    }
  }

  private synchronized @Nullable Ticket takeNextRequest() {
    if (queuedCount == 0 || startingCount >= limits.startWindow()) {
      return null;
    }
    // Smooth weighted round-robin among the classes that have a request to start.
    ClassQueue chosen = null;
    int totalWeight = 0;
    for (ClassQueue queue : queues.values()) {
      if (queue.findNextSubject() != null) {
        totalWeight += queue.getWeight();
        queue.addCredit(queue.getWeight());
        if (chosen == null || queue.getCredit() > chosen.getCredit()) {
          chosen = queue;
        }
      }
    }
    if (chosen == null) {
      return null;
    }
    chosen.addCredit(-totalWeight);
    Ticket request = chosen.takeRequest(requireNonNull(chosen.findNextSubject()));
    chosen.markRunning(request);
    queuedCount--;
    startingCount++;
    return request;
  }

  /** Rejects expired requests, and aborts stalled ones that hold what others are waiting for. */
  private void sweepRequests() {
    offeredSlots.takeOverdueSlots();
    List<Ticket> expired = new ArrayList<>();
    Set<Ticket> contended = new HashSet<>();
    boolean isPoolContended = budgets.stream().anyMatch(MemoryBudget::isWaitingForPool);
    budgets.forEach(budget -> contended.addAll(budget.getContendedRequests(isPoolContended)));
    List<Ticket> preempted;
    synchronized (this) {
      preempted = getQueue(RequestClass.QUERY).preemptQueries(System.nanoTime());
      queues.forEach((requestClass, queue) -> {
        queue.removeExpired(System.nanoTime(), expired);
        queue.removeExcess(getMaxQueued(requestClass), expired);
        contended.addAll(queue.getContendedRequests());
      });
      queuedCount -= expired.size();
    }
    expired.forEach(request -> rejectRequest(request, "did not advance in time"));
    contended.addAll(preempted);
    abortStalledRequests(contended);
  }

  void abortStalledRequests(Collection<Ticket> contended) {
    for (Ticket request : contended) {
      // A preempted query that waits for its client would not notice.
      long timeoutNanos =
          request.isPreempted() ? SWEEP_INTERVAL_NANOS : limits.stallTimeout().toNanos();
      // A large job may wait for its disk, and would start again from its first file.
      if (request.getRequest().getStallNanos() > (request.waitsInTurn() ? 3 : 1) * timeoutNanos) {
        abortedCount.increment();
        BackgroundThreads.tryRun(request.getRequest()::abort);
      }
    }
  }

  private static void rejectRequest(Ticket request, String reason) {
    RequestClass requestClass = request.getRequestClass();
    PitonException rejection =
        requestClass.createRejection(
            "the queue of class=" + requestClass.getWireName() + " " + reason);
    CompletableFuture<@Nullable PitonException> readmission = request.getReadmission();
    if (readmission != null) {
      readmission.complete(rejection);
    } else {
      // The dispatcher has other requests to decide.
      BackgroundThreads.tryRun(() -> request.getRequest().reject(rejection));
    }
  }
}
