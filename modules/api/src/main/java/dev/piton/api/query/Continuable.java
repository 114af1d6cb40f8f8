package dev.piton.api.query;

import org.jspecify.annotations.Nullable;

/** One part of a result. It may be short, or even empty, although more follows. */
public interface Continuable {
  /** Returns the cursor of the next part, or null after the last. */
  @Nullable String next();
}
