package dev.piton.client.transport;

import java.time.Instant;

/** Receives the stores' time from the responses of upstream nodes. It must not block. */
@FunctionalInterface
public interface TimeListener {
  /**
   * @param isCurrent false if the response's delay is unknown, so that {@code time} is only a lower
   *     bound
   */
  void recordTime(Instant time, boolean isCurrent);
}
