package dev.piton.cache.feed;

import static dev.piton.cache.CacheFixtures.createLargeFiles;
import static dev.piton.cache.CacheFixtures.createWalk;
import static dev.piton.cache.CacheFixtures.fetchIds;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FeedEvent;
import dev.piton.api.FileEdit;
import dev.piton.api.Tip;
import dev.piton.api.Want;
import dev.piton.cache.CacheFixtures;
import dev.piton.cache.fetch.FetchPolicy;
import dev.piton.cache.fetch.Fetcher;
import dev.piton.cache.fetch.ObjectLoader;
import dev.piton.cache.fetch.Preloader;
import dev.piton.cache.objects.CachedObject;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.cache.objects.TinyLfuMemory;
import dev.piton.cache.tip.TipTracker;
import dev.piton.cache.upstream.Upstream;
import dev.piton.model.BlobId;
import dev.piton.model.Changeset;
import dev.piton.model.ObjectId;
import dev.piton.model.StoredObject;
import dev.piton.testing.InMemoryRepository;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TipWarmerTest {
  private static final int FILE_COUNT = 2000;
  private static final long DISK_BYTES = 128 << 20;

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final Queue<ObjectId> loadedBlobIds = new ConcurrentLinkedQueue<>();
  private volatile Runnable beforeObject = () -> {};
  private final InMemoryRepository origin = new InMemoryRepository();
  private final Tip firstTip = origin.landFiles(createLargeFiles(FILE_COUNT, 1, random));

  /** A warmer without a feed, so that it loads every object itself. */
  private final class RunningWarmer implements AutoCloseable {
    final ObjectCache objects;
    final TipWarmer warmer;
    final Upstream upstream;
    private final Thread thread;

    RunningWarmer(long diskBytes) {
      objects =
          new ObjectCache(new TinyLfuMemory(1 << 20), directory, diskBytes, CachedObject::verify);
      InMemoryRepository counted =
          new InMemoryRepository() {
            @Override
            public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
              origin.fetch(
                  wants,
                  object -> {
                    beforeObject.run();
                    if (object.id() instanceof BlobId) {
                      loadedBlobIds.add(object.id());
                    }
                    sink.accept(object);
                  });
            }
          };
      upstream = new Upstream(counted);
      ObjectLoader loader = new ObjectLoader(upstream, objects);
      Fetcher fetcher = new Fetcher(FetchPolicy.WARM, objects, loader, new TipTracker());
      warmer = new TipWarmer(fetcher, new Preloader(objects, loader), objects);
      thread = Thread.ofPlatform().start(warmer);
    }

    void warmTip(Tip tip) {
      warmer.requestTip(tip);
      List<ObjectId> ids = fetchIds(origin, createWalk(tip, ""));
      waitUntil(() -> warmer.hasWarmedTip() && ids.stream().allMatch(objects::hasObject));
    }

    @Override
    public void close() {
      thread.interrupt();
      waitUntil(() -> !thread.isAlive());
      objects.close();
    }
  }

  @Test
  void loadsEachBlobOnceAndThenOnlyTheDifference() {
    try (RunningWarmer running = new RunningWarmer(DISK_BYTES)) {
      running.warmTip(firstTip);
      assertThat(loadedBlobIds).hasSize(FILE_COUNT);
      loadedBlobIds.clear();
      Tip tip = origin.landFiles(createLargeFiles(FILE_COUNT, 50, random));

      running.warmTip(tip);

      assertThat(loadedBlobIds).containsExactlyInAnyOrderElementsOf(listNewBlobs(tip));
      assertThat(running.objects.diskHitCount.sum()).isLessThan(FILE_COUNT / 10);
    }
  }

  @Test
  void restartLoadsWhatChangedMeanwhileAndReadsNoContent() {
    try (RunningWarmer running = new RunningWarmer(DISK_BYTES)) {
      running.warmTip(firstTip);
    }
    loadedBlobIds.clear();
    Tip tip = origin.landFiles(createLargeFiles(FILE_COUNT, 50, random));

    try (RunningWarmer running = new RunningWarmer(DISK_BYTES)) {
      running.warmTip(tip);

      assertThat(loadedBlobIds).containsExactlyInAnyOrderElementsOf(listNewBlobs(tip));
      assertThat(running.objects.diskHitCount.sum()).isLessThan(FILE_COUNT / 10);
    }
  }

  @Test
  void filesThatAnEventOmitsAreLoadedWithTheirTreesInOneRequest() {
    try (RunningWarmer running = new RunningWarmer(DISK_BYTES)) {
      running.warmTip(firstTip);
      List<FileEdit> edits = createLargeFiles(FILE_COUNT, 20, random);
      Tip tip = origin.landFiles(edits);
      StoredObject header = origin.readObject(tip.changeset());
      TipTracker tips = new TipTracker();
      FeedApplier applier =
          new FeedApplier(
              running.upstream,
              running.objects,
              tips,
              new RecentHistory(1 << 20),
              running.warmer,
              (_, _) -> {});
      applier.startAt(firstTip);
      List<StoredObject> pages = new ArrayList<>();
      Changeset.decode(header)
          .files()
          .iterateFiles(id -> {
            pages.add(origin.readObject(id));
            return pages.getLast();
          })
          .forEachRemaining(_ -> {});
      long requestCount = running.upstream.requestCount.sum();

      applier.applyEvent(
          new FeedSubscription(0, running.upstream, origin, tips, applier),
          new FeedEvent(List.of(header), pages));

      running.warmTip(tip);
      assertThat(running.upstream.requestCount.sum()).isEqualTo(requestCount + 1);
    }
  }

  @Test
  void stopsAtItsCapacity() {
    try (RunningWarmer running = new RunningWarmer(4 << 20)) {
      running.warmer.requestTip(firstTip);

      waitUntil(running.warmer::hasWarmedTip);
      assertThat(loadedBlobIds).hasSizeBetween(FILE_COUNT / 10, FILE_COUNT / 2);
    }
  }

  @Test
  void reportsAColdCacheOnlyWhileItsLoadAdvances() {
    CountDownLatch pauseEnd = new CountDownLatch(1);
    beforeObject =
        () -> {
          if (loadedBlobIds.size() > FILE_COUNT / 2) {
            CacheFixtures.awaitLatch(pauseEnd);
          }
        };
    try (RunningWarmer running = new RunningWarmer(DISK_BYTES)) {
      running.warmer.requestTip(firstTip);

      waitUntil(() -> running.warmer.isFillingColdCache(Duration.ofMinutes(1)));
      waitUntil(() -> !running.warmer.isFillingColdCache(Duration.ofMillis(100)));
      pauseEnd.countDown();
      running.warmTip(firstTip);
      assertThat(running.warmer.isFillingColdCache(Duration.ofMinutes(1))).isFalse();
    }
  }

  private Set<ObjectId> listNewBlobs(Tip tip) {
    Set<ObjectId> ids = new HashSet<>(fetchIds(origin, createWalk(tip, "")));
    fetchIds(origin, createWalk(firstTip, "")).forEach(ids::remove);
    ids.removeIf(id -> !(id instanceof BlobId));
    return ids;
  }
}
