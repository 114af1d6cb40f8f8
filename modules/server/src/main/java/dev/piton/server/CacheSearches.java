package dev.piton.server;

import dev.piton.api.Tip;
import dev.piton.api.query.Searches;
import dev.piton.cache.CacheOptions;
import dev.piton.cache.CacheRepository;
import dev.piton.cache.SharedCache;
import dev.piton.client.PitonClient;
import dev.piton.config.NodeConfig;
import dev.piton.config.Role;
import dev.piton.query.TreeSearches;
import dev.piton.query.narrow.SearchAccelerator;
import dev.piton.search.CacheAccelerator;
import dev.piton.search.ForwardingSearches;
import dev.piton.search.SearchNode;
import dev.piton.search.index.ContentReader;
import dev.piton.server.admission.SpareTime;
import dev.piton.server.observability.Meters;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Connects the search module to a cache of any tier. Thread-safe. */
final class CacheSearches implements AutoCloseable {
  private static final String INDEX_DIRECTORY_NAME = "search";

  /** The tip may take the other three quarters of the disk. */
  private static final int INDEX_DISK_DIVISOR = 4;

  private record SharedNode(SharedCache cache) implements SearchNode {
    @Override
    public ContentReader getLocalReader() {
      return cache.getObjects()::peekObjects;
    }

    @Override
    public @Nullable Tip findWarmTip() {
      return cache.findWarmTip();
    }

    @Override
    public void reserveDiskBytes(long sizeBytes) {
      cache.getObjects().reserveDiskBytes(sizeBytes);
    }

    @Override
    public Runnable createPacer() {
      return new SpareTime()::yieldIfDue;
    }
  }

  private final @Nullable CacheAccelerator accelerator;
  private final Searches searches;

  /** Only a region cache with a disk has an index, since hosts search there. */
  CacheSearches(
      NodeConfig config, CacheRepository cache, PitonClient upstream, CacheOptions options) {
    if (cache instanceof SharedCache shared) {
      Path directory =
          config.role() == Role.REGION && options.diskBytes() > 0 ? options.diskDirectory() : null;
      accelerator =
          new CacheAccelerator(
              cache,
              new SharedNode(shared),
              directory == null ? null : directory.resolveSibling(INDEX_DIRECTORY_NAME),
              options.diskBytes() / INDEX_DISK_DIVISOR);
      searches = new TreeSearches(cache, config.epoch(), accelerator);
    } else {
      accelerator = null;
      searches =
          new ForwardingSearches(
              cache,
              new TreeSearches(cache, config.epoch(), SearchAccelerator.NONE),
              upstream,
              upstream::hasEveryProbeFailed);
    }
  }

  Searches getSearches() {
    return searches;
  }

  void addMetrics(Meters meters) {
    CacheAccelerator source = accelerator;
    if (source != null) {
      meters.addGauge(
          "search.index.bytes", "Size of the search index on disk", source::getIndexBytes);
      meters.addGauge(
          "search.index.sequence",
          "The last tip that the search index holds whole, or 0",
          source::getIndexedSequence);
    }
  }

  @Override
  public void close() {
    if (accelerator != null) {
      accelerator.close();
    }
  }
}
