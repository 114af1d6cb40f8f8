package dev.piton.store;

import dev.piton.api.FeedSource;
import dev.piton.api.HistoryId;
import dev.piton.api.Policy;
import dev.piton.api.Repository;
import dev.piton.api.ServiceRegistry;
import dev.piton.api.Tip;
import dev.piton.api.policy.PolicyHolder;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.consensus.ReplicatedLogOptions;
import dev.piton.consensus.ReplicatedStateMachine;
import dev.piton.consensus.jraft.Replica;
import dev.piton.store.archive.Archiver;
import dev.piton.store.replication.StoreCounters;
import dev.piton.store.replication.StoreStateMachine;
import dev.piton.store.storage.Storage;
import dev.piton.store.storage.WriteBuffer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** One replica of the repository. A follower serves reads and forwards writes. Thread-safe. */
public interface Store extends Repository, FeedSource, AutoCloseable {
  /** Starts the replicated log that drives {@code machine}. */
  @FunctionalInterface
  interface LogFactory {
    ReplicatedLog openLog(ReplicatedStateMachine machine) throws IOException;
  }

  /**
   * Opens or creates the database and starts the log, without waiting for a leader.
   *
   * @param peers returns the repository of the store with a node id, to which a follower forwards
   *     writes
   * @throws dev.piton.consensus.CorruptLogException if the database or the log is damaged
   */
  static Store open(StoreOptions options, LogFactory logFactory, Function<String, Repository> peers)
      throws IOException {
    return ReplicatedStore.open(options, logFactory, peers);
  }

  /**
   * Creates a replica's database from {@code checkpoint}, whose files it may link, and seeds its
   * log. Both directories must be empty. Returns the restored tip.
   */
  static Tip restoreCheckpoint(Path checkpoint, Path dataDirectory, ReplicatedLogOptions logOptions)
      throws IOException {
    return restoreCheckpoint(checkpoint, dataDirectory, logOptions, true);
  }

  /**
   * @param hasLatestPolicy false for a backup, whose trust rules then await an admin's confirmation
   */
  static Tip restoreCheckpoint(
      Path checkpoint, Path dataDirectory, ReplicatedLogOptions logOptions, boolean hasLatestPolicy)
      throws IOException {
    // No request is served, so every failure also reaches this thread as an exception.
    Consumer<Throwable> fatalErrorHandler = _ -> {};
    try (Storage storage = Storage.open(dataDirectory, fatalErrorHandler)) {
      StoreStateMachine machine =
          new StoreStateMachine(storage, new StoreCounters(), fatalErrorHandler);
      machine.loadSnapshot(checkpoint);
      WriteBuffer buffer = storage.createBuffer();
      storage.getMain().recordRestore(buffer);
      Policy policy = storage.getPolicies().readPolicy();
      if (!hasLatestPolicy && !policy.rules().isEmpty()) {
        storage
            .getPolicies()
            .writePolicy(buffer, Policy.CODEC.encode(policy.withoutConfirmedRules()));
      }
      buffer.writeRecords();
      storage.flushWrites();
      if (machine.getAppliedIndex() > 0) {
        Replica.bootstrap(logOptions, machine);
      }
      return machine.getTips().getTip();
    }
  }

  /**
   * Links the applied state into the new {@code directory}, on the database's file system, and
   * returns its tip. Call {@link #readMain} first to include every acknowledged write.
   */
  Tip saveCheckpoint(Path directory) throws IOException;

  /** Commits an entry without effect, which shows whether each follower can write. Leader only. */
  void commitEmptyEntry();

  /** Returns the id of the history that this replica has applied. It never blocks. */
  HistoryId getHistoryId();

  /** Returns whether this store was restored, and a leader has yet to commit the history's id. */
  boolean isHistoryIdPending();

  StoreStatus getStatus();

  PolicyHolder getPolicies();

  StorePacks getPacks();

  /** Returns nothing unless the store has a bucket. */
  Optional<Archiver> findArchiver();

  /** Returns the handlers of this store's services, to which a capability adds its own. */
  ServiceRegistry getServices();

  /** Returns the age of the oldest database read in progress. It never blocks. */
  Duration getReadStallTime();

  /** Returns the log, for membership changes and leadership transfer. The store closes it. */
  ReplicatedLog getLog();

  @Override
  void close();
}
