package dev.piton.api.query;

/** Receives a watch on the calling thread. Throwing ends the watch. */
@FunctionalInterface
public interface WatchListener {
  void acceptChangeset(LogEntry entry);

  /**
   * Called once when the watch is established, and then every few seconds while there is no event.
   * Every matching changeset up to {@code throughSequence} has been delivered.
   */
  default void acceptHeartbeat(long throughSequence) {}
}
