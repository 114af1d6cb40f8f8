package dev.piton.cache.fetch;

import dev.piton.model.StoredObject;

/** Where a load passes its objects while the upstream's response is still arriving. */
interface Delivery {
  /** For a load that only fills the cache, as far as it may read ahead. */
  Delivery NONE = () -> false;

  /** Sends what the buffer and the cache hold, and returns whether the fetch has advanced. */
  boolean deliverObjects();

  /** Returns whether the load only keeps the tip in the cache. */
  default boolean isPreload() {
    return false;
  }

  /** Records that the fetch has waited too long for {@code stream}. */
  default void leaveStream(Batch stream) {}

  /** Returns whether the fetch loads what {@code stream} has claimed by itself. */
  default boolean hasLeftStream(Batch stream) {
    return false;
  }

  /** Reports an object that has arrived for {@link #deliverObjects}. */
  default void expectObject(StoredObject object) {}

  /** Returns whether the load should end, since the request must wait for capacity. */
  default boolean isWaitDue() {
    return false;
  }

  /** Returns whether {@link #deliverObjects} can wait for a client. */
  default boolean mayBlock() {
    return false;
  }
}
