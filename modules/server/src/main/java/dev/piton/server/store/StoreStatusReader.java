package dev.piton.server.store;

import dev.piton.api.Deadline;
import dev.piton.config.NodeConfig;
import dev.piton.consensus.LogStatus;
import dev.piton.io.BlockingCalls;
import dev.piton.server.endpoint.NodeStatus;
import dev.piton.store.Store;
import dev.piton.store.StoreStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Reads a store's status within a second, even if its disk hangs. The Raft library holds its lock
 * while it writes the term, and the free space comes from the file system. Thread-safe.
 */
public final class StoreStatusReader {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private record Statuses(StoreStatus store, LogStatus log) {}

  private record Sample<T>(T value, boolean isCurrent) {}

  /** Runs one read at a time, and returns the previous value while that read is overdue. */
  private static final class Sampler<T> {
    private final Supplier<T> source;
    private T lastValue;
    private CompletableFuture<T> read;
    private Deadline deadline = Deadline.after(TIMEOUT);

    Sampler(Supplier<T> source) {
      this.source = source;
      lastValue = source.get();
      read = CompletableFuture.completedFuture(lastValue);
    }

    Sample<T> readSample() {
      CompletableFuture<T> currentRead;
      Deadline currentDeadline;
      T previousValue;
      synchronized (this) {
        if (read.isDone()) {
          lastValue = read.isCompletedExceptionally() ? lastValue : read.resultNow();
          read = BlockingCalls.startCall(source::get);
          deadline = Deadline.after(TIMEOUT);
        }
        currentRead = read;
        currentDeadline = deadline;
        previousValue = lastValue;
      }
      return currentDeadline.awaitCompletion(currentRead)
          ? new Sample<>(currentRead.join(), true)
          : new Sample<>(previousValue, false);
    }
  }

  private volatile NodeConfig config;
  private final Store store;
  private final StoreHistory history;
  private final BooleanSupplier hasTokenKey;
  private final Sampler<Statuses> statuses;
  private final Sampler<Long> freeBytes;

  public StoreStatusReader(
      NodeConfig config, Store store, StoreHistory history, BooleanSupplier hasTokenKey) {
    this.hasTokenKey = hasTokenKey;
    this.history = history;
    this.config = config;
    this.store = store;
    statuses = new Sampler<>(() -> new Statuses(store.getStatus(), store.getLog().getStatus()));
    freeBytes = new Sampler<>(config.dataDirectory().toFile()::getUsableSpace);
  }

  public void updateConfig(NodeConfig newConfig) {
    config = newConfig;
  }

  public StoreStatus readStoreStatus() {
    return statuses.readSample().value().store();
  }

  public LogStatus readLogStatus() {
    return statuses.readSample().value().log();
  }

  /** A store whose disk hangs is not ready, so a leader that is not ready should hand over. */
  public NodeStatus readNodeStatus() {
    Sample<Long> space = freeBytes.readSample();
    Sample<Statuses> sample = statuses.readSample();
    StoreStatus status = sample.value().store();
    return NodeStatus.of(
            config,
            status.isReady()
                && sample.isCurrent()
                && space.isCurrent()
                && hasTokenKey.getAsBoolean()
                && history.findRejectionReason().isEmpty()
                && store.getReadStallTime().compareTo(HandoverReason.MAX_LEADER_LAG) < 0,
            status.isLeader() && sample.isCurrent(),
            space.value() < config.getDiskReserveBytes(),
            status.sequence(),
            0,
            0,
            sample.value().log())
        .withClusterVersion(status.clusterVersion());
  }
}
