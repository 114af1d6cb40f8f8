package dev.piton.sim.local;

import dev.piton.cache.CacheOptions;
import dev.piton.cache.CacheRepository;
import dev.piton.cache.CacheStatus;
import dev.piton.cache.HostCache;
import dev.piton.cache.objects.SharedObjectPool;
import dev.piton.client.PitonClient;
import dev.piton.sim.history.Counters;
import dev.piton.sim.run.SimulatedHost;
import dev.piton.sim.trace.TraceEvent;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * A host inside this JVM, with the cache and the upstream client of a real one. Its cache is in
 * memory only, so every restart leaves it cold. Thread-safe.
 */
final class PackedHost implements FaultSubject, AutoCloseable {
  private final Supplier<PitonClient> connector;
  private final CacheOptions options;
  private final SharedObjectPool pool;
  private final SimulatedHost host;
  private final Map<String, Double> endedCounters = new HashMap<>();
  private PitonClient upstream;
  private CacheRepository cache;

  PackedHost(int number, Supplier<PitonClient> connector, long cacheBytes, SharedObjectPool pool) {
    this.pool = pool;
    this.connector = connector;
    options = CacheOptions.ofMemory(cacheBytes);
    upstream = connector.get();
    cache = openCache();
    host = new SimulatedHost(number, cache, null);
  }

  SimulatedHost getHost() {
    return host;
  }

  /** Adds this host's counters, those from before its restarts included, to {@code totals}. */
  synchronized void addCounters(Map<String, Double> totals) {
    addCacheCounters(totals);
    endedCounters.forEach((name, value) -> totals.merge(name, value, Double::sum));
  }

  private void addCacheCounters(Map<String, Double> totals) {
    CacheStatus status = cache.getStatus();
    totals.merge(Counters.OBJECT_HITS, (double) status.memoryHits(), Double::sum);
    totals.merge(Counters.OBJECT_MISSES, (double) status.misses(), Double::sum);
    totals.merge(Counters.UPSTREAM_REQUESTS, (double) status.upstreamRequests(), Double::sum);
    totals.merge(Counters.UPSTREAM_OBJECTS, (double) status.upstreamObjects(), Double::sum);
  }

  @Override
  public String getName() {
    return "host-" + host.getNumber();
  }

  @Override
  public void kill() {
    close();
  }

  @Override
  public synchronized void restart(TraceEvent.FaultAction action, long seed) {
    addCacheCounters(endedCounters);
    upstream = connector.get();
    cache = openCache();
    host.replaceRepository(cache);
  }

  @Override
  public void pause() {
    host.pause();
  }

  @Override
  public void resume() {
    host.resume();
  }

  private CacheRepository openCache() {
    return HostCache.open(upstream, options, pool);
  }

  @Override
  public synchronized void close() {
    if (host.getRepository() != null) {
      host.replaceRepository(null);
      cache.close();
      upstream.close();
    }
  }
}
