package dev.piton.server.http;

import dev.piton.api.HistoryId;
import java.util.Optional;

/** The history of main that a node serves. Thread-safe, and no method blocks. */
@FunctionalInterface
public interface ServedHistory {
  HistoryId getHistoryId();

  /** Returns whether the history's id is only in a log that the node has yet to apply. */
  default boolean isAwaitingReplay() {
    return false;
  }

  /** Receives the history that a downstream cache requires, which is never {@code NONE}. */
  default void recordRequiredHistory(HistoryId required) {}

  /** Returns why the node must serve nothing of the repository, if that is so. */
  default Optional<String> findRejectionReason() {
    return Optional.empty();
  }
}
