package dev.piton.api;

import dev.piton.model.HeapSizes;
import dev.piton.model.RepositoryPath;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * What a node's admission control knows of the request on the calling thread. A {@link Repository}
 * takes its deadline from here, and reports its waits for the upstream, so that those waits do not
 * occupy what cached reads need. Used by the request's thread only.
 */
public interface RequestContext {
  /** Below the promised 10 seconds, by what a flooded node may take to accept and to respond. */
  Duration TIMEOUT = Duration.ofSeconds(8);

  ScopedValue<RequestContext> CURRENT = ScopedValue.newInstance();

  /** Outside a request, each wait has the whole {@link #TIMEOUT}. */
  static RequestContext getCurrent() {
    return CURRENT.orElse(() -> Deadline.after(TIMEOUT));
  }

  /** Returns the time by which the request must make progress or fail explicitly. */
  Deadline getDeadline();

  /** Starts the caller's timeout again, after the request's content has made progress. */
  default void restartDeadline() {}

  /** Moves the deadline to at least {@code timeout} from now, for work with a longer timeout. */
  default void grantTimeout(Duration timeout) {}

  /**
   * Waits for capacity to work with the upstream, which the request keeps until it ends. Call it
   * before claiming a load that others may join, since they hold that capacity while they wait.
   */
  default void beginUpstreamWork() {}

  /**
   * As {@link #beginUpstreamWork()}, for the misses with the hash {@code missesHash}. In an outage,
   * misses that have just failed get no capacity that others wait for.
   */
  default void beginUpstreamWork(int missesHash) {
    beginUpstreamWork();
  }

  /**
   * Starts a wait for the upstream during which a miss holds no data. If the wait is long, another
   * miss may take its capacity. The offer ends with {@link #reclaimSlot}, {@link
   * #beginUpstreamWork} or the request. If too many wait in an outage, the thread is interrupted,
   * unless it has called one of those or {@link #recordFailedWait}.
   */
  default void offerSlot() {}

  /**
   * Reports that the wait of {@link #offerSlot} has failed. The slot stays offered. Throws
   * UNAVAILABLE, with the interrupt status cleared, if admission interrupted the wait.
   */
  default void recordFailedWait(RuntimeException failure) {}

  /** Reports that a wait for the upstream has brought nothing, so that no timeout starts again. */
  default void recordStall() {}

  /** Ends {@link #offerSlot}, and waits for the capacity if it was taken. */
  default void reclaimSlot() {}

  /** Returns whether this is a request whose response is not known to be large. */
  default boolean isSmall() {
    return false;
  }

  /** Returns whether the request may hold megabytes without a charge, as a query's slot allows. */
  default boolean hasSlotMemory() {
    return true;
  }

  /** Returns the subject among whom capacity is shared; empty outside a request. */
  default String getSubject() {
    return "";
  }

  /**
   * Reports a lower bound on the size of the response. A large response waits for capacity of its
   * own, so that small ones do not wait behind it.
   */
  default void expectResponseBytes(long sizeBytes) {}

  /**
   * Until the result is closed, a response that needs more capacity does not wait for it at once,
   * when it may hold a batch or an upstream stream. The caller polls {@link #isWaitDue}, releases
   * those, and calls {@link #awaitCapacity}. Only the outermost of nested calls sees a wait.
   */
  default Reservation deferWaits() {
    return () -> {};
  }

  /**
   * Reports, under {@link #deferWaits}, that the response is about to hold objects of megabytes.
   */
  default void expectLargeObjects() {}

  default boolean isWaitDue() {
    return false;
  }

  /** Flushes each {@link Buffer}, and waits for all capacity that the request lacks. */
  default void awaitCapacity() {}

  /**
   * Until the result is closed, a small request throws {@link RestartException} rather than wait
   * for the capacity of a large one, or wait with more memory than the node can spare. The caller
   * then drops its work, calls {@link #awaitCapacity}, and repeats the work.
   */
  default Reservation allowRestart() {
    return () -> {};
  }

  /** Memory of a response, which stays charged while the request waits without its reservation. */
  @FunctionalInterface
  interface Buffer {
    long getHeldBytes();

    /** Frees what it can. It is never called from within a write of the response. */
    default void flush() {}
  }

  /** Counts {@code buffer} until the result is closed. */
  default Reservation addBuffer(Buffer buffer) {
    return () -> {};
  }

  /**
   * Lets a large response wait for capacity as long as other large responses advance. {@code
   * sender} restarts the client's timeout, or returns false if it cannot.
   */
  default void setHeartbeatSender(BooleanSupplier sender) {}

  /**
   * Names a failure that the body of a successful response reports, for the log and the metrics.
   */
  default void reportFailure(Exception failure) {}

  /**
   * Throws UNAVAILABLE if the request is past its deadline or its client has disconnected. Work
   * that neither waits nor writes calls it between steps.
   */
  default void checkDeadline() {}

  /**
   * Charges the request for data whose size depends on its input or on the repository, before or
   * right after allocating it. The charge is the greatest {@code sizeBytes} so far, and a small one
   * is free. It never waits: it throws OVERLOADED if the memory is in use, and TOO_LARGE past the
   * node's limit for one request.
   */
  default void holdMemory(long sizeBytes) {}

  /**
   * Returns the result of {@code read}. If {@link #holdMemory} finds the memory in use, this waits
   * for it while holding nothing and runs {@code read} again, so that must be repeatable.
   */
  default <T> T computeWithMemory(Supplier<T> read) {
    return read.get();
  }

  /** Ends the charge of {@link #holdMemory} before the request ends. */
  default void releaseMemory() {}

  /**
   * Adds {@code sizeBytes} to the charge for a parsed write and its conflict, which lasts until the
   * request ends; a negative size makes room for later ones. It never waits: it throws OVERLOADED
   * if the memory is in use, and TOO_LARGE past what the node's heap can hold.
   */
  default void addParsedBytes(long sizeBytes) {}

  /** As {@link #addParsedBytes}, for {@code path} and its encoding for the next node. */
  default void addParsedPath(RepositoryPath path) {
    addParsedBytes(HeapSizes.estimatePathBytes(path) + path.toBytes().length);
  }

  /**
   * Waits for the memory to compare the contents of files, and throws OVERLOADED at the deadline. A
   * comparison that exceeds the budget runs alone. A nested call is covered by the outer one.
   */
  default Reservation reserveComparisonMemory(long contentBytes) {
    return () -> {};
  }

  /**
   * Waits for {@code sizeBytes} of the comparison budget, for the paths and trees of a merge, and
   * throws OVERLOADED at the deadline. A merge that exceeds the budget runs alone. A nested {@link
   * #reserveComparisonMemory} grows this reservation, and throws OVERLOADED rather than wait, since
   * two merges could wait for each other's memory.
   */
  default Reservation reserveMergeMemory(long sizeBytes) {
    return () -> {};
  }

  /**
   * Raises the open reservation of {@link #reserveMergeMemory} to {@code sizeBytes}. Returns false
   * if that needs a wait, and throws as {@link #checkFitsAlone} does.
   */
  default boolean tryGrowMergeMemory(long sizeBytes) {
    return true;
  }

  /**
   * Throws TOO_LARGE if the node's heap cannot hold {@code sizeBytes} beside the compared contents,
   * one copy of them, and the reservation of {@link #reserveMergeMemory}.
   */
  default void checkFitsAlone(long sizeBytes) {}

  /** Memory that is held until {@link #close}. */
  interface Reservation extends AutoCloseable {
    @Override
    void close();
  }

  /**
   * As {@link Deadline#awaitResult}, for a wait during which the request holds no data. It may lend
   * its capacity to other requests meanwhile.
   */
  default <T> T awaitWhileIdle(Future<T> future, String subject) {
    return getDeadline().awaitResult(future, subject);
  }
}
