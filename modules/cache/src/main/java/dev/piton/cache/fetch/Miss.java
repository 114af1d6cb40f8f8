package dev.piton.cache.fetch;

import dev.piton.api.Want;
import dev.piton.model.ObjectId;
import java.util.List;
import java.util.Objects;

/**
 * An absent object, and the wants whose response contains it.
 *
 * @param sizeBytes an estimate of that response, uncompressed
 */
record Miss(ObjectId id, List<Want> wants, long sizeBytes) {
  /** Equal for equal wants. A collision only makes two requests share a wait or a failure. */
  static int computeHash(List<Miss> misses) {
    int hash = 0;
    for (Miss miss : misses) {
      for (Want want : miss.wants()) {
        hash =
            31 * hash
                + (want instanceof Want.Walk walk
                    ? Objects.hash(walk.root(), walk.paths().toPaths(), walk.depth())
                    : want.hashCode());
      }
    }
    return hash;
  }
}
