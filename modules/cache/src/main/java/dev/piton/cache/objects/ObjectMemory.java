package dev.piton.cache.objects;

import dev.piton.model.ObjectId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A map of objects that is bounded by their heap size. Implementations are thread-safe. */
public interface ObjectMemory {
  /** Counts as a use of the object. */
  @Nullable CachedObject findObject(ObjectId id);

  /** Does not count as a use. */
  @Nullable CachedObject peekObject(ObjectId id);

  /** Returns whether the object was absent. */
  boolean addObject(CachedObject cached);

  long getSizeBytes();

  long getCapacityBytes();

  /** For a policy under which the past hits of {@code ids} would keep their successors out. */
  default void evictReplaced(List<? extends ObjectId> ids) {}

  void evictAll();

  /**
   * Returns the same policy for the page cache: of how many reads that miss it, one is loaded into
   * it. 1 keeps what is recent, and more keep what is frequent.
   */
  default int getPageAdmissionInterval() {
    return 1;
  }
}
