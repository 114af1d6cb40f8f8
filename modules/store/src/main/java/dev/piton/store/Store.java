package dev.piton.store;

import dev.piton.api.Repository;
import dev.piton.consensus.ReplicatedLog;
import dev.piton.consensus.ReplicatedStateMachine;
import java.io.IOException;
import java.util.function.Function;

/** One replica of the repository. A follower serves reads and forwards writes. Thread-safe. */
public interface Store extends Repository, AutoCloseable {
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

  StoreStatus getStatus();

  /** Returns the log, for membership changes and leadership transfer. The store closes it. */
  ReplicatedLog getLog();

  @Override
  void close();
}
