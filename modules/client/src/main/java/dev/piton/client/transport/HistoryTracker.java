package dev.piton.client.transport;

import dev.piton.api.HistoryId;

/** The history that a cache requires of its upstream nodes. No method blocks. */
public interface HistoryTracker {
  HistoryId getHistoryId();

  /**
   * Receives the id in each response, before the response is compared with {@link #getHistoryId}.
   */
  void observeHistoryId(HistoryId reported);
}
