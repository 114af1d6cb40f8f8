package dev.piton.cache.upstream;

import dev.piton.api.Deadline;
import dev.piton.api.Ref;
import dev.piton.api.RefName;
import dev.piton.api.RefService;
import dev.piton.api.RequestContext;
import dev.piton.api.ServiceRegistry;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A copy of all refs, which a read first brings up to date. As in a read of main, readers share a
 * request, but never one that started before they arrived. Thread-safe.
 */
public final class CachedRefs {
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(10);
  private static final int MAX_IN_FLIGHT_COUNT = 32;

  private final Upstream upstream;
  private final Semaphore requestPermits = new Semaphore(MAX_IN_FLIGHT_COUNT);

  /** Set by a last page. Before that, a branch that has moved to a later page is missing. */
  private final AtomicLong completeVersion = new AtomicLong();

  // Guarded by this. Invariant: no ref is missing whose version is at most the last key.
  private final NavigableMap<RefName, Ref> refsByName = new TreeMap<>();
  private final NavigableMap<Long, Ref> refsByVersion = new TreeMap<>();
  private @Nullable CompletableFuture<Boolean> waitingBatch;
  private Deadline nextRequestTime = Deadline.after(Duration.ZERO);

  public CachedRefs(Upstream upstream) {
    this.upstream = upstream;
  }

  public void addHandlers(ServiceRegistry registry) {
    registry.addHandler(RefService.FIND, (_, name) -> findRef(name));
    registry.addHandler(
        RefService.LIST,
        (_, query) ->
            query.acceptsVersion(completeVersion.get())
                ? listRefs(query)
                : readCurrent(() -> listRefs(query)));
    registry.addHandler(
        RefService.LIST_CHANGES,
        (_, version) ->
            readCurrent(() ->
                refsByVersion.tailMap(version, false).values().stream()
                    .limit(RefService.MAX_PAGE_SIZE)
                    .toList()));
  }

  /** A tag never moves, so a known one needs no upstream. */
  private Optional<Ref> findRef(RefName name) {
    synchronized (this) {
      if (name.kind() == RefName.Kind.TAG && refsByName.containsKey(name)) {
        return Optional.of(refsByName.get(name));
      }
    }
    return readCurrent(() -> Optional.ofNullable(refsByName.get(name)));
  }

  private synchronized List<Ref> listRefs(RefService.Query query) {
    return (query.after() == null ? refsByName : refsByName.tailMap(query.after(), false))
        .values().stream()
            .filter(ref -> ref.name().toGitName().startsWith(query.prefix()))
            .limit(query.limit())
            .toList();
  }

  private <T> T readCurrent(Supplier<T> read) {
    RequestContext.getCurrent().awaitWhileIdle(joinBatch(), "a read of the refs");
    synchronized (this) {
      return read.get();
    }
  }

  private synchronized Future<Boolean> joinBatch() {
    if (waitingBatch == null) {
      Deadline startTime = nextRequestTime;
      waitingBatch =
          CompletableFuture.supplyAsync(() -> runBatch(startTime), Thread::startVirtualThread);
    }
    return waitingBatch;
  }

  private boolean runBatch(Deadline startTime) {
    requestPermits.acquireUninterruptibly();
    try {
      startTime.sleepUntilExpired();
      synchronized (this) {
        waitingBatch = null;
        nextRequestTime = Deadline.after(REQUEST_INTERVAL);
      }
      List<Ref> page;
      long version;
      do {
        version = getVersion();
        page = RefService.LIST_CHANGES.call(upstream.beginRequest(), version);
        addRefs(page);
      } while (page.size() == RefService.MAX_PAGE_SIZE);
      completeVersion.accumulateAndGet(
          page.isEmpty() ? version : page.getLast().version(), Math::max);
      return true;
    } finally {
      requestPermits.release();
    }
  }

  private synchronized long getVersion() {
    return refsByVersion.isEmpty() ? 0 : refsByVersion.lastKey();
  }

  /** Responses may arrive in any order. */
  private synchronized void addRefs(List<Ref> refs) {
    for (Ref ref : refs) {
      Ref known = refsByName.get(ref.name());
      if (known == null || known.version() < ref.version()) {
        if (known != null) {
          refsByVersion.remove(known.version());
        }
        refsByName.put(ref.name(), ref);
        refsByVersion.put(ref.version(), ref);
      }
    }
  }
}
