package dev.piton.search;

import dev.piton.api.Tip;
import dev.piton.query.narrow.SearchAccelerator;
import dev.piton.search.index.ContentReader;
import org.jspecify.annotations.Nullable;

/** What a search needs from the cache that it runs in. Thread-safe. */
public interface SearchNode {
  /** Reads only what the cache holds, and changes neither what it holds nor what it evicts next. */
  ContentReader getLocalReader();

  /** Returns a recent tip, or null until the cache has loaded one. */
  @Nullable Tip findWarmTip();

  /** Takes {@code sizeBytes} from the cache's disk, instead of the last reservation. */
  void reserveDiskBytes(long sizeBytes);

  /** As {@link SearchAccelerator#createPacer}. */
  Runnable createPacer();
}
