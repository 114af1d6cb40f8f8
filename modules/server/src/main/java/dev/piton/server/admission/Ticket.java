package dev.piton.server.admission;

import dev.piton.api.Deadline;
import dev.piton.api.JobScheduler;
import dev.piton.api.RequestContext;
import dev.piton.api.RequestWaits;
import dev.piton.api.RestartException;
import dev.piton.model.ErrorCode;
import dev.piton.model.MemoryLimitException;
import dev.piton.model.PitonException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One request's deadline, class and reservations. The public methods are for the request's own
 * thread; the controller's lock orders everything else.
 */
public final class Ticket implements RequestContext {
  /** Above all but the largest jobs, and a fraction of a second of one processor. */
  static final long LARGE_RESPONSE_BYTES = 32 << 20;

  /** What a response sends before it yields the processor to others. */
  private static final long FULL_PRIORITY_BYTES = 8 << 20;

  /**
   * An idle wait keeps its slot for this long, which is more than a round trip between regions, so
   * that a healthy node admits each request once.
   */
  private static final Duration IDLE_GRACE_PERIOD = Duration.ofMillis(250);

  /**
   * The memory that a request may hold without a reservation, since the number of running requests
   * is bounded. Streams are more numerous, so their limit is lower.
   */
  private static final long FREE_BYTES = 64 << 10;

  private static final long FREE_STREAM_BYTES = 4 << 10;

  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);

  /** Before the deadline: late enough to have measured the rates, and two heartbeats before it. */
  private static final Duration FORECAST_MARGIN = Duration.ofSeconds(3);

  /** The content, its copies, and the tables of a diff of short lines. */
  private static final int COMPARISON_SIZE_FACTOR = 16;

  /** A query's slot covers a comparison of up to this size. */
  private static final long FREE_COMPARISON_BYTES = 4 << 20;

  private final AdmissionController controller;
  private final AdmissionRequest request;
  private volatile RequestClass requestClass;
  private volatile Deadline deadline;

  /** Set once the request has a thread. It completes with the rejection, or with null. */
  private volatile @Nullable CompletableFuture<@Nullable PitonException> readmission;

  private volatile boolean isPreempted;

  private final RetainedMemory retained;
  private final ChunkMemory chunks;
  private final StallTime stalls = new StallTime(System::nanoTime);
  private LargeQueue.@Nullable Entry largeEntry;
  private long expectedBytes;
  private long sentBytes;
  private int deferralDepth;
  private boolean mayRestart;

  /** The uncharged bytes that remain after a restart. */
  private long restartBytes;

  /** The class to which the request moves in {@link #awaitCapacity}. */
  private @Nullable RequestClass pendingClass;

  private boolean hasSlot = true;
  private long responseMemoryBytes;
  private long deferredResponseBytes;
  private long heldBytes;
  private @Nullable MemoryBudget heldBudget;
  private long requestMemoryBytes;
  private long parsedBytes;
  private long excessBytes;
  private long comparedBytes;
  private volatile long mergeBytes;

  /** The sum of {@link #mergeBytes} and the largest nested comparison so far. */
  private long peakMergeBytes;

  private @Nullable Integer missesHash;
  private boolean hasOfferedSlot;
  private boolean hasBeenServed;
  private boolean hasCompressor;
  private boolean hasUpload;
  private boolean isSendingHeartbeat;
  private @Nullable Exception reportedFailure;
  private @Nullable TimeSlices timeSlices;
  private volatile @Nullable BooleanSupplier heartbeatSender;

  /** The failure of {@link #holdMemory}. It also reaches the requests that share a failed load. */
  private static final class MemoryInUseException extends MemoryLimitException {
    private static final long serialVersionUID = 1;

    final long neededBytes;

    MemoryInUseException(String message, long neededBytes) {
      super(ErrorCode.OVERLOADED, message);
      this.neededBytes = neededBytes;
    }
  }

  Ticket(AdmissionController controller, AdmissionRequest request) {
    this.controller = controller;
    this.request = request;
    this.requestClass = request.getRequestClass();
    this.deadline = Deadline.after(request.getTimeout());
    retained = new RetainedMemory(this, controller.getWaitingMemory());
    chunks = new ChunkMemory(this, controller);
  }

  @Override
  public Deadline getDeadline() {
    return deadline;
  }

  public void extendDeadline(long durationNanos) {
    deadline = new Deadline(deadline.nanos() + durationNanos);
  }

  @Override
  public void restartDeadline() {
    stalls.recordProgress();
    deadline = Deadline.after(request.getTimeout());
    if (requestClass == RequestClass.LARGE) {
      controller.recordLargeProgress(); // It may plan for long before it sends a byte.
    }
  }

  @Override
  public void grantTimeout(Duration timeout) {
    extendDeadline(Math.max(0, timeout.toNanos() - deadline.getRemainingNanos()));
  }

  /**
   * Reports that the response has reached {@code sentBytes}. The caller's timeout only bounds the
   * wait for its start, so the next part gets the default.
   */
  public void recordResponseProgress(long sentBytes) {
    checkNotPreempted();
    if (isSendingHeartbeat) {
      return;
    }
    deadline = Deadline.after(TIMEOUT);
    stalls.recordProgress();
    chunks.recordProgress();
    this.sentBytes = sentBytes;
    boolean wasRestartable = mayRestart;
    mayRestart = false; // It would truncate the write.
    try {
      expectResponseBytes(sentBytes);
    } finally {
      mayRestart = wasRestartable;
    }
    if (requestClass == RequestClass.LARGE) {
      controller.recordLargeProgress();
      recordLargeWork();
    }
    if (requestClass == RequestClass.LARGE
        || (sentBytes > FULL_PRIORITY_BYTES
            && requestClass != RequestClass.STREAM
            && requestClass != RequestClass.QUERY)) {
      timeSlices = timeSlices != null ? timeSlices : new TimeSlices();
      timeSlices.yieldIfDue();
    }
  }

  @Override
  public void reportFailure(Exception failure) {
    reportedFailure = failure;
  }

  public @Nullable Exception findReportedFailure() {
    return reportedFailure;
  }

  @Override
  public void setHeartbeatSender(BooleanSupplier sender) {
    heartbeatSender = sender;
  }

  /** Returns whether the request is a checkout or a Git fetch. */
  boolean hasHeartbeats() {
    return heartbeatSender != null;
  }

  @Override
  public boolean hasSlotMemory() {
    return requestClass == RequestClass.QUERY;
  }

  boolean waitsInTurn() {
    return heartbeatSender != null && requestClass == RequestClass.LARGE;
  }

  /**
   * Returns true once {@code wait}, which takes a timeout in nanoseconds, does so by the deadline.
   */
  boolean awaitTurn(LongPredicate wait) {
    try (RequestWaits.Timer _ = RequestWaits.startTimer(RequestWaits.Cause.ADMISSION)) {
      return awaitWithHeartbeats(wait);
    }
  }

  /**
   * A wait outlasts its deadline only as far as the {@link LargeQueue} allows, and others advance.
   */
  private boolean awaitWithHeartbeats(LongPredicate wait) {
    long startNanos = System.nanoTime();
    Duration turnTimeout = null;
    while (waitsInTurn() && !deadline.isExpired() && !Thread.currentThread().isInterrupted()) {
      if (wait.test(Math.min(HEARTBEAT_INTERVAL.toNanos(), deadline.getRemainingNanos()))) {
        restartDeadline();
        return true;
      }
      isSendingHeartbeat = true;
      try {
        if (request.isAbandoned() || !Objects.requireNonNull(heartbeatSender).getAsBoolean()) {
          break;
        }
      } finally {
        isSendingHeartbeat = false;
      }
      if (turnTimeout == null && deadline.getRemainingNanos() < FORECAST_MARGIN.toNanos()) {
        turnTimeout = joinLargeQueue().forecastTimeout();
        if (turnTimeout == null) {
          deadline = Deadline.after(Duration.ZERO);
        }
      }
      if (turnTimeout != null) {
        long extendedNanos =
            Math.min(
                controller.getLargeProgressNanos() + TIMEOUT.toNanos() - deadline.nanos(),
                startNanos + turnTimeout.toNanos() - deadline.nanos());
        extendDeadline(Math.max(0, extendedNanos));
      }
    }
    return wait.test(request.isAbandoned() ? 0 : deadline.getRemainingNanos());
  }

  /**
   * Lands stay in their class, since all of them need the stores. Queries and streams run for as
   * long as their input requires, so only their waits count toward the timeout.
   */
  @Override
  public void beginUpstreamWork() {
    reclaimSlot();
    switch (requestClass) {
      case READ, BULK -> {
        retained.flushBuffers();
        // A flush may have made the response large.
        if (isSmall()) {
          moveToClass(
              requestClass == RequestClass.READ ? RequestClass.READ_MISS : RequestClass.BULK_MISS);
        }
      }
      case QUERY, STREAM -> beginWait();
      case READ_MISS, BULK_MISS, LAND, LARGE -> {}
    }
  }

  @Override
  public void beginUpstreamWork(int missesHash) {
    // Another subject's failures, such as by a short timeout, must not count.
    this.missesHash = Objects.hash(getSubject(), missesHash);
    beginUpstreamWork();
  }

  /** For the request's own thread. Returns the hash of its subject and latest misses, if any. */
  @Nullable Integer getMissesHash() {
    return missesHash;
  }

  /**
   * Keeps the slot for {@link #IDLE_GRACE_PERIOD}, and then waits without it. While any other
   * request is overdue, the upstream is slow, so the slot is released at once.
   */
  @Override
  public <T> T awaitWhileIdle(Future<T> future, String subject) {
    IdleRequests idle = controller.getIdleRequests();
    long graceNanos = Math.min(IDLE_GRACE_PERIOD.toNanos(), deadline.getRemainingNanos());
    Deadline graceDeadline = Deadline.after(Duration.ofNanos(graceNanos));
    if (idle.hasOverdueRequest() ? future.isDone() : graceDeadline.awaitCompletion(future)) {
      return awaitResult(future, subject);
    }
    if (!retained.tryCharge()) {
      restartIfAllowed();
      return awaitResult(future, subject);
    }
    releaseSlot();
    idle.awaitCompletion(getSubject(), future, graceDeadline, deadline);
    T result = awaitResult(future, subject);
    acquireSlot();
    return result;
  }

  private <T> T awaitResult(Future<T> future, String subject) {
    T result = deadline.awaitResult(future, subject);
    request.checkExpiry();
    return result;
  }

  @Override
  public void offerSlot() {
    if (requestClass.isMiss() && hasSlot && !chunks.isHeld() && retained.tryCharge()) {
      hasOfferedSlot = true;
      controller.getOfferedSlots().addOffer(this, Deadline.after(IDLE_GRACE_PERIOD));
    }
  }

  @Override
  public void recordFailedWait(RuntimeException failure) {
    recordStall();
    boolean isUnavailable =
        failure instanceof PitonException error && error.getCode() == ErrorCode.UNAVAILABLE;
    if (hasOfferedSlot && controller.getOfferedSlots().recordFailure(this, isUnavailable)) {
      throw PitonException.unavailable(
          "the upstream is unavailable, and too many misses already wait for it", failure);
    }
  }

  @Override
  public void recordStall() {
    stalls.recordFailure();
  }

  @Override
  public void reclaimSlot() {
    if (withdrawOffer()) {
      hasBeenServed = true;
      acquireSlot();
    }
    if (hasSlot) {
      retained.releaseCharge();
    }
    request.checkExpiry();
  }

  /** Returns whether the upstream has responded to this miss while it had no slot. */
  boolean hasBeenServed() {
    return hasBeenServed;
  }

  /** Returns whether the slot was offered and has been taken. */
  private boolean withdrawOffer() {
    boolean isTaken = hasOfferedSlot && controller.getOfferedSlots().removeOffer(this);
    hasOfferedSlot = false;
    hasSlot &= !isTaken;
    return isTaken;
  }

  /** Waits for memory that the request holds until it ends. Call it at most once. */
  public void reserveRequestMemory(long sizeBytes) {
    controller.getRequestMemory().reserveBytes(this, sizeBytes);
    requestMemoryBytes = sizeBytes;
  }

  /**
   * Raises the reservation of {@link #reserveRequestMemory} to {@code sizeBytes}. It throws
   * OVERLOADED rather than wait, since two requests could wait for each other's memory.
   */
  public void growRequestMemory(long sizeBytes) {
    if (sizeBytes > Math.max(FREE_BYTES, requestMemoryBytes)) {
      long reservedBytes = sizeBytes + sizeBytes / 8;
      MemoryBudget budget = controller.getRequestMemory();
      if (!budget.tryGrow(this, reservedBytes)) {
        controller.abortStalledRequests(budget.listHolders());
        throw new MemoryLimitException(ErrorCode.OVERLOADED, budget.describeShortage());
      }
      requestMemoryBytes = reservedBytes;
    }
  }

  /** A write above the budget runs alone, and takes its excess from the other budgets. */
  @Override
  public void addParsedBytes(long sizeBytes) {
    AdmissionLimits limits = controller.getLimits();
    parsedBytes += sizeBytes;
    MemoryLimitException.checkLimit(
        "parsed request size_bytes", parsedBytes, limits.getMaxWriteBytes());
    growRequestMemory(parsedBytes);
    long addedBytes = parsedBytes - limits.requestMemoryBytes() - excessBytes;
    if (addedBytes > FREE_BYTES) {
      excessBytes += addedBytes;
      controller.addExcessBytes(addedBytes);
      controller.checkExcessFits();
      controller.evictCacheIfNeeded(parsedBytes);
    }
  }

  /** Waits for memory that an upload holds until it ends. Call it at most once. */
  public void reserveUploadMemory(long sizeBytes) {
    controller.getUploadMemory().reserveBytes(this, sizeBytes);
    hasUpload = true;
  }

  @Override
  public void checkFitsAlone(long sizeBytes) {
    long totalBytes = sizeBytes + 2 * comparedBytes + mergeBytes;
    MemoryLimitException.checkLimit(
        "comparison memory size_bytes", totalBytes, controller.getLimits().getMaxComparisonBytes());
    controller.evictCacheIfNeeded(totalBytes);
  }

  @Override
  public Reservation reserveComparisonMemory(long contentBytes) {
    long sizeBytes = COMPARISON_SIZE_FACTOR * contentBytes;
    if (comparedBytes > 0 || sizeBytes <= FREE_COMPARISON_BYTES) {
      return () -> {};
    }
    if (mergeBytes > 0) {
      growMergeMemory(mergeBytes + sizeBytes);
      comparedBytes = contentBytes;
      return () -> comparedBytes = 0;
    }
    beginWait();
    controller.getComparisonMemory().reserveBytes(this, sizeBytes);
    comparedBytes = contentBytes;
    return () -> {
      comparedBytes = 0;
      controller.getComparisonMemory().releaseBytes(this);
    };
  }

  @Override
  public Reservation reserveMergeMemory(long sizeBytes) {
    if (sizeBytes > FREE_COMPARISON_BYTES) {
      beginWait();
      controller.getComparisonMemory().reserveBytes(this, sizeBytes);
      // The wait must not shorten the timeout of the merge's first write.
      restartDeadline();
      controller.evictCacheIfNeeded(sizeBytes);
      mergeBytes = sizeBytes;
      peakMergeBytes = sizeBytes;
    }
    return () -> {
      mergeBytes = 0;
      peakMergeBytes = 0;
      controller.getComparisonMemory().releaseBytes(this);
    };
  }

  @Override
  public boolean tryGrowMergeMemory(long sizeBytes) {
    if (sizeBytes > Math.max(FREE_COMPARISON_BYTES, mergeBytes)) {
      checkFitsAlone(sizeBytes - mergeBytes);
      long peakBytes = Math.max(peakMergeBytes, sizeBytes);
      if (!controller.getComparisonMemory().tryGrow(this, peakBytes)) {
        return false;
      }
      mergeBytes = sizeBytes;
      peakMergeBytes = peakBytes;
    }
    return true;
  }

  private void growMergeMemory(long sizeBytes) {
    if (sizeBytes > peakMergeBytes) {
      MemoryBudget budget = controller.getComparisonMemory();
      if (!budget.tryGrow(this, sizeBytes)) {
        controller.abortStalledRequests(budget.listHolders());
        throw PitonException.overloaded(budget.describeShortage());
      }
      peakMergeBytes = sizeBytes;
    }
  }

  /** Waits for memory that the request holds until it ends, in any class. Call it at most once. */
  public void reserveCompressorMemory(long sizeBytes) {
    controller.getCompressorMemory().reserveBytes(this, sizeBytes);
    hasCompressor = true;
  }

  /** Waits for the memory to stream a response. Call it at most once. */
  public void reserveResponseMemory(long sizeBytes) {
    reclaimSlot();
    responseMemoryBytes = sizeBytes;
    controller.getResponseMemory(requestClass).reserveBytes(this, sizeBytes);
  }

  /**
   * Calls {@link #reserveResponseMemory} once more than {@link #FREE_BYTES} are expected or sent.
   */
  public void deferResponseMemory(long sizeBytes) {
    deferredResponseBytes = sizeBytes;
  }

  @Override
  public void checkDeadline() {
    checkNotPreempted();
    if (request.isAbandoned()) {
      throw PitonException.unavailable("the client has cancelled the request");
    }
    if (requestClass != RequestClass.QUERY
        && requestClass != RequestClass.STREAM
        && deadline.isExpired()) {
      throw PitonException.unavailable("the request made no progress before its deadline");
    }
  }

  /** A query's slot is its reservation, so only the limit applies to it. */
  @Override
  public void holdMemory(long sizeBytes) {
    long freeBytes = requestClass == RequestClass.STREAM ? FREE_STREAM_BYTES : FREE_BYTES;
    MemoryBudget budget = controller.getResultMemory(requestClass);
    long coveredBytes = budget.equals(heldBudget) ? heldBytes : 0;
    if (sizeBytes <= coveredBytes) {
      return;
    }
    if (sizeBytes <= Math.max(freeBytes, responseMemoryBytes)) {
      retained.setUnchargedBytes(Math.max(retained.getUnchargedBytes(), sizeBytes));
      return;
    }
    MemoryLimitException.checkLimit(
        "request memory size_bytes", sizeBytes, controller.getLimits().getMaxResultBytes());
    // The margin lets a growing result take the budget's lock a few times only.
    long reservedBytes = sizeBytes + sizeBytes / 4;
    if (requestClass != RequestClass.QUERY && !budget.tryGrow(this, reservedBytes)) {
      throw new MemoryInUseException(budget.describeShortage(), reservedBytes);
    }
    recordHeldBytes(budget, reservedBytes);
  }

  /** A request that has become large moves its charge to that class's budget. */
  private void recordHeldBytes(MemoryBudget budget, long sizeBytes) {
    if (!budget.equals(heldBudget)) {
      releaseMemory();
    }
    heldBudget = budget;
    retained.setUnchargedBytes(0);
    heldBytes = Math.min(sizeBytes, controller.getLimits().getMaxResultBytes());
  }

  @Override
  public <T> T computeWithMemory(Supplier<T> read) {
    long neededBytes = 0;
    while (true) {
      try {
        return read.get();
      } catch (MemoryInUseException e) {
        // A result that outgrows its second reservation too must not repeat for each step.
        neededBytes = Math.max(e.neededBytes, 2 * neededBytes);
      }
      releaseMemory();
      beginWait();
      checkDeadline();
      MemoryBudget budget = controller.getResultMemory(requestClass);
      long ownBytes =
          Math.min(requestMemoryBytes, controller.getLimits().requestMemoryBytes()) + excessBytes;
      if (!budget.fitsBeside(neededBytes, controller.getRequestMemory(), ownBytes)) {
        // It would wait for its own memory. A cache can relay a fetch after this error.
        throw new MemoryLimitException(
            ErrorCode.TOO_LARGE,
            "the node's heap cannot hold result size_bytes=%d beside request size_bytes=%d"
                .formatted(neededBytes, ownBytes));
      }
      if (!budget.awaitBytes(this, neededBytes)) {
        throw PitonException.overloaded(budget.describeShortage());
      }
      recordHeldBytes(budget, neededBytes);
    }
  }

  @Override
  public void releaseMemory() {
    retained.setUnchargedBytes(0);
    if (heldBudget != null) {
      heldBudget.releaseBytes(this);
      heldBudget = null;
      heldBytes = 0;
    }
  }

  /** Returns whether the request holds a merge's memory while another waits for that budget. */
  boolean holdsContendedMergeMemory() {
    return mergeBytes > 0 && controller.getComparisonMemory().hasWaiters();
  }

  /** Makes the request fail at its next step. */
  void preempt() {
    isPreempted = true;
  }

  boolean isPreempted() {
    return isPreempted;
  }

  private void checkNotPreempted() {
    if (isPreempted) {
      throw PitonException.overloaded(
          "the request held a slot of class=query for over "
              + controller.getLimits().getQueryHoldTimeout().toMillis()
              + " ms, and another request waited for it");
    }
  }

  private void beginWait() {
    checkNotPreempted();
    if (requestClass == RequestClass.QUERY || requestClass == RequestClass.STREAM) {
      deadline = Deadline.after(TIMEOUT.minus(stalls.beginWait()));
    }
  }

  @Override
  public void expectResponseBytes(long sizeBytes) {
    expectedBytes = Math.max(expectedBytes, sizeBytes);
    if (sizeBytes > LARGE_RESPONSE_BYTES
        && (requestClass == RequestClass.READ
            || requestClass == RequestClass.BULK
            || requestClass.isMiss())) {
      becomeLarge();
    }
    if (sizeBytes > FREE_BYTES && deferredResponseBytes > 0 && responseMemoryBytes == 0) {
      reserveResponseMemory(deferredResponseBytes);
    }
  }

  private LargeQueue.Entry joinLargeQueue() {
    if (largeEntry == null) {
      largeEntry = controller.getLargeQueue().addEntry(JobScheduler.findCurrentJob() != null);
      recordLargeWork();
    }
    return largeEntry;
  }

  private void recordLargeWork() {
    JobScheduler.Job job = JobScheduler.findCurrentJob();
    if (largeEntry != null && job != null) {
      largeEntry.recordWork(job.getDoneBytes(), Math.max(0, job.getRank()));
    } else if (largeEntry != null) {
      largeEntry.recordWork(
          sentBytes, expectedBytes == Long.MAX_VALUE ? 0 : Math.max(0, expectedBytes - sentBytes));
    }
  }

  private void becomeLarge() {
    if ((mayRestart || deferralDepth > 0)
        && !controller.hasCapacity(RequestClass.LARGE, getSubject(), responseMemoryBytes)) {
      pendingClass = RequestClass.LARGE;
      restartIfAllowed();
    } else {
      moveToClass(RequestClass.LARGE);
    }
  }

  @Override
  public Reservation deferWaits() {
    deferralDepth++;
    return () -> {
      if (--deferralDepth == 0) {
        chunks.releaseMemory();
      }
    };
  }

  @Override
  public void expectLargeObjects() {
    // The slot of a query is its reservation.
    if (deferralDepth > 0 && responseMemoryBytes > 0) {
      chunks.requestMemory();
    }
  }

  @Override
  public boolean isWaitDue() {
    return deferralDepth == 1 && (pendingClass != null || chunks.isWaitDue());
  }

  @Override
  public void awaitCapacity() {
    retained.flushBuffers();
    reclaimSlot();
    if (pendingClass != null) {
      moveToClass(pendingClass);
    } else if (!hasSlot) {
      acquireSlot();
    }
    chunks.awaitTurn();
  }

  @Override
  public Reservation allowRestart() {
    mayRestart = true;
    restartBytes = retained.getUnchargedBytes();
    return () -> mayRestart = false;
  }

  private void restartIfAllowed() {
    if (mayRestart && isSmall()) {
      mayRestart = false;
      retained.setUnchargedBytes(restartBytes);
      throw new RestartException();
    }
  }

  @Override
  public Reservation addBuffer(Buffer buffer) {
    return retained.addBuffer(buffer);
  }

  @Override
  public boolean isSmall() {
    return requestClass != RequestClass.LARGE;
  }

  public RequestClass getRequestClass() {
    return requestClass;
  }

  AdmissionRequest getRequest() {
    return request;
  }

  @Override
  public String getSubject() {
    return request.getSubject();
  }

  /** Returns null while the request has no thread yet. */
  @Nullable CompletableFuture<@Nullable PitonException> getReadmission() {
    return readmission;
  }

  /** Releases the memory that the request holds until it ends. */
  void releaseReservations() {
    if (excessBytes > 0) {
      controller.addExcessBytes(-excessBytes);
    }
    controller.getRequestMemory().releaseBytes(this);
    releaseMemory();
    retained.releaseCharge();
    if (largeEntry != null) {
      largeEntry.remove();
    }
    if (hasUpload) {
      controller.getUploadMemory().releaseBytes(this);
    }
    if (hasCompressor) {
      controller.getCompressorMemory().releaseBytes(this);
    }
  }

  void releaseSlot() {
    chunks.releaseMemory();
    withdrawOffer();
    if (hasSlot) {
      hasSlot = false;
      controller.releaseSlot(this);
    }
  }

  private void moveToClass(RequestClass newClass) {
    if (!retained.tryCharge()
        && !controller.hasCapacity(newClass, getSubject(), responseMemoryBytes)) {
      pendingClass = newClass;
      restartIfAllowed();
      pendingClass = null;
      throw newClass.createRejection(controller.getWaitingMemory().describeShortage());
    }
    pendingClass = pendingClass == RequestClass.LARGE && newClass.isMiss() ? pendingClass : null;
    releaseSlot();
    requestClass = newClass;
    if (newClass == RequestClass.LARGE) {
      joinLargeQueue();
    }
    if (newClass.isMiss() && controller.getOfferedSlots().isRepeatedFailure(this)) {
      throw PitonException.unavailable(
          "the upstream has just failed to send these objects, and other misses are queued");
    }
    acquireSlot();
  }

  private void acquireSlot() {
    CompletableFuture<@Nullable PitonException> decision = new CompletableFuture<>();
    readmission = decision;
    if (!controller.resubmitTicket(this)) {
      if (waitsInTurn()) {
        awaitTurn(nanos -> Deadline.after(Duration.ofNanos(nanos)).awaitCompletion(decision));
      }
      // The controller decides by the deadline.
      try (RequestWaits.Timer _ = RequestWaits.startTimer(RequestWaits.Cause.ADMISSION)) {
        PitonException rejection = decision.join();
        if (rejection != null) {
          throw rejection;
        }
      }
      controller.leaveStartWindow();
    }
    hasSlot = true;
    if (responseMemoryBytes > 0) {
      try {
        controller.getResponseMemory(requestClass).reserveBytes(this, responseMemoryBytes);
      } catch (PitonException e) {
        releaseSlot(); // A caller that continues acquires both again.
        throw e;
      }
      request.checkExpiry();
    }
    retained.releaseCharge();
    if (largeEntry != null) {
      largeEntry.markRunning();
    }
  }
}
