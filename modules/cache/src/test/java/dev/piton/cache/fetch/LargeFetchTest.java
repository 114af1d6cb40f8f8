package dev.piton.cache.fetch;

import static dev.piton.cache.CacheFixtures.awaitLatch;
import static dev.piton.cache.CacheFixtures.createLargeFiles;
import static dev.piton.cache.CacheFixtures.createWalk;
import static dev.piton.cache.CacheFixtures.fetchIds;
import static dev.piton.cache.CacheFixtures.runConcurrently;
import static dev.piton.testing.Conditions.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Deadline;
import dev.piton.api.JobScheduler;
import dev.piton.api.Repository;
import dev.piton.api.RequestContext;
import dev.piton.api.RequestWaits;
import dev.piton.api.Tip;
import dev.piton.api.Want;
import dev.piton.cache.CacheOptions;
import dev.piton.cache.HostCache;
import dev.piton.cache.objects.CachedObject;
import dev.piton.cache.objects.ClockMemory;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.cache.tip.TipTracker;
import dev.piton.cache.upstream.Upstream;
import dev.piton.io.FileOperations;
import dev.piton.model.ObjectFrames;
import dev.piton.model.ObjectId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeId;
import dev.piton.model.TreeValue;
import dev.piton.testing.InMemoryRepository;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Fetches that exceed a host's memory many times. */
class LargeFetchTest {
  private static final int FILE_COUNT = 3000;

  @TempDir Path directory;
  private final InMemoryRepository origin = new InMemoryRepository();
  private final Random random = new Random(1);

  @Test
  void coldFetchIsOneStreamThatIsDeliveredAsItArrives() {
    Want walk = createWalk(landFiles(), "src");
    try (HostCache host = openHost()) {
      List<Long> loadedBytes = new ArrayList<>();
      host.fetch(List.of(walk), _ -> loadedBytes.add(host.getStatus().upstreamBytes()));

      assertThat(loadedBytes.getFirst()).isLessThan(loadedBytes.getLast() / 8);
      assertThat(fetchIds(host, walk)).isEqualTo(fetchIds(origin, walk));
      assertThat(host.getStatus().upstreamRequests()).isEqualTo(1);
    }
  }

  @Test
  void fetchAfterScatteredChangesLoadsOnlyThoseInThreeRequests() {
    try (HostCache host = openHost()) {
      fetchIds(host, createWalk(landFiles(), "src"));
      long loadedBytes = host.getStatus().upstreamBytes();
      Want walk = createWalk(landScatteredChanges(), "src");

      assertThat(fetchIds(host, walk)).isEqualTo(fetchIds(origin, walk));
      assertThat(host.getStatus().upstreamRequests()).isEqualTo(1 + 3);
      assertThat(host.getStatus().upstreamBytes()).isLessThan(loadedBytes * 5 / 4);
    }
  }

  @Test
  void onlyAMissOfMegabytesIsALargeFetch() {
    AtomicInteger largeCount = new AtomicInteger();
    InMemoryRepository upstream =
        new InMemoryRepository() {
          @Override
          public void fetchLarge(List<Want> wants, Consumer<StoredObject> sink) {
            largeCount.incrementAndGet();
            fetch(wants, sink);
          }
        };
    Tip tip = upstream.landFiles(createLargeFiles(1000, 1, random));
    try (HostCache host = HostCache.open(upstream, new CacheOptions(1 << 20, directory, 1 << 30))) {
      fetchIds(host, createWalk(tip, "src/m0/p0"));
      assertThat(largeCount).hasValue(0);

      fetchIds(host, createWalk(tip, "src"));
      assertThat(largeCount).hasValue(1);
    }
  }

  @Test
  void scatteredFetchTakesFewWrites() {
    try (HostCache host = openHost()) {
      fetchIds(host, createWalk(landFiles(), "src"));
      Want walk = createWalk(landScatteredChanges(), "src");
      fetchIds(host, walk);

      assertThat(countWrites(host, walk)).isLessThan(FILE_COUNT / 25);
    }
  }

  @Test
  void widelyScatteredSubtreeBecomesAnExtentAgain() {
    // Each MiB gets a segment of its own.
    CacheOptions options = new CacheOptions(1 << 20, directory, 16 << 20);
    Tip first = origin.landFiles(createLargeFiles(250, 1, random));
    Tip second = origin.landFiles(createLargeFiles(250, 2, random));
    try (HostCache host = HostCache.open(origin, options)) {
      fetchIds(host, createWalk(first, "src"));
      fetchIds(host, createWalk(second, "src"));
    }
    RepositoryPath path = RepositoryPath.of("src/m0/p7");
    TreeId id = ((TreeValue.Directory) requireNonNull(origin.findValue(second.root(), path))).id();

    // The first read of a segment after a start counts as one from the device.
    try (ObjectCache objects =
        new ObjectCache(
            new ClockMemory(1 << 20), directory, options.diskBytes(), CachedObject::verify)) {
      ObjectLoader loader = new ObjectLoader(new Upstream(origin), objects);
      Fetcher fetcher = new Fetcher(FetchPolicy.WARM, objects, loader, new TipTracker());
      assertThat(objects.hasExtent(id)).isFalse();
      fetcher.fetch(List.of(createWalk(second, "src")), _ -> {});
      waitUntil(() -> objects.hasExtent(id));
    }
    try (HostCache host = HostCache.open(origin, options)) {
      Want walk = createWalk(second, "src");
      assertThat(fetchIds(host, walk)).isEqualTo(fetchIds(origin, walk));
      assertThat(host.getStatus().upstreamRequests()).isZero();
    }
  }

  @Test
  void stampedeFollowsOneStream() {
    Want walk = createWalk(landFiles(), "src");
    try (HostCache host = openHost()) {
      List<List<ObjectId>> responses = runConcurrently(16, _ -> fetchIds(host, walk));

      assertThat(responses).containsOnly(fetchIds(origin, walk));
      assertThat(host.getStatus().upstreamObjects()).isLessThan(2L * responses.getFirst().size());
    }
  }

  @Test
  void stalledClientOfAStreamBlocksNoOtherFetch() throws Exception {
    Want walk = createWalk(landFiles(), "src");
    CountDownLatch stallStart = new CountDownLatch(1);
    CountDownLatch stallEnd = new CountDownLatch(1);
    try (HostCache host = openHost()) {
      List<ObjectId> stalledIds = new ArrayList<>();
      FutureTask<?> stalled =
          new FutureTask<>(
              () ->
                  host.fetch(
                      List.of(walk),
                      object -> {
                        stallStart.countDown();
                        awaitLatch(stallEnd);
                        stalledIds.add(object.id());
                      }),
              null);
      Thread.startVirtualThread(stalled);
      awaitLatch(stallStart);

      List<ObjectId> ids = fetchIds(host, walk);
      stallEnd.countDown();
      stalled.get();

      assertThat(ids).isEqualTo(fetchIds(origin, walk)).isEqualTo(stalledIds);
    }
  }

  /** Returns an upstream whose first response stalls after one window. */
  private InMemoryRepository createStallingUpstream(
      AtomicInteger requestCount, CountDownLatch stallStart, CountDownLatch stallEnd) {
    return new InMemoryRepository() {
      @Override
      public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
        boolean isFirst = requestCount.getAndIncrement() == 0;
        AtomicInteger objectCount = new AtomicInteger();
        origin.fetch(
            wants,
            object -> {
              // One window has passed, and the rest of src/m0 is claimed.
              if (isFirst && objectCount.incrementAndGet() == 150) {
                stallStart.countDown();
                awaitLatch(stallEnd);
              }
              sink.accept(object);
            });
      }
    };
  }

  @Test
  void smallJobNeverWaitsForTheStreamOfALargeJob() throws Exception {
    CountDownLatch stallStart = new CountDownLatch(1);
    CountDownLatch stallEnd = new CountDownLatch(1);
    InMemoryRepository upstream = createStallingUpstream(new AtomicInteger(), stallStart, stallEnd);
    Tip tip = origin.landFiles(createLargeFiles(1000, 1, random));
    try (HostCache host = HostCache.open(upstream, new CacheOptions(1 << 20, directory, 1 << 30));
        JobScheduler.Job large = JobScheduler.SHARED.beginJob();
        JobScheduler.Job small = JobScheduler.SHARED.beginJob()) {
      FutureTask<?> stream =
          new FutureTask<>(() ->
              ScopedValue.where(JobScheduler.CURRENT, large)
                  .call(() -> {
                    JobScheduler.expectWork(1 << 30);
                    return fetchIds(host, createWalk(tip, "src"));
                  }));
      Thread.startVirtualThread(stream);
      awaitLatch(stallStart);

      Want walk = createWalk(tip, "src/m0/p6", "src/m0/p7", "src/m0/p8", "src/m0/p9");
      RequestWaits waits = new RequestWaits();
      List<ObjectId> ids =
          ScopedValue.where(JobScheduler.CURRENT, small)
              .where(RequestWaits.CURRENT, waits)
              .call(() -> fetchIds(host, walk));

      stallEnd.countDown();
      stream.get();
      assertThat(ids).isEqualTo(fetchIds(origin, walk));
      assertThat(waits.getNanos(RequestWaits.Cause.UPSTREAM)).isZero();
    }
  }

  @Test
  void smallRequestLeavesASlowStreamOnceAndLoadsTheRestTogether() throws Exception {
    CountDownLatch stallStart = new CountDownLatch(1);
    CountDownLatch stallEnd = new CountDownLatch(1);
    AtomicInteger requestCount = new AtomicInteger();
    InMemoryRepository upstream = createStallingUpstream(requestCount, stallStart, stallEnd);
    RequestContext smallRequest =
        new RequestContext() {
          @Override
          public Deadline getDeadline() {
            return Deadline.after(Duration.ofMinutes(1));
          }

          @Override
          public boolean isSmall() {
            return true;
          }
        };
    Tip tip = origin.landFiles(createLargeFiles(1000, 1, random));
    try (HostCache host = HostCache.open(upstream, new CacheOptions(1 << 20, directory, 1 << 30))) {
      FutureTask<?> stream = new FutureTask<>(() -> fetchIds(host, createWalk(tip, "src")));
      Thread.startVirtualThread(stream);
      awaitLatch(stallStart);

      Want walk = createWalk(tip, "src/m0/p6", "src/m0/p7", "src/m0/p8", "src/m0/p9");
      List<ObjectId> ids =
          ScopedValue.where(RequestContext.CURRENT, smallRequest).call(() -> fetchIds(host, walk));

      assertThat(ids).isEqualTo(fetchIds(origin, walk));
      assertThat(requestCount.get()).isLessThanOrEqualTo(1 + 2);
      stallEnd.countDown();
      stream.get();
    }
  }

  @Property(tries = 12, seed = "4")
  void concurrentFetchesThroughTwoSmallCachesEqualTheOrigins(@ForAll long seed) throws IOException {
    Random sizes = new Random(seed);
    random.setSeed(seed);
    InMemoryRepository repository = new InMemoryRepository();
    Path root = Files.createTempDirectory("large-fetch");
    try (HostCache upper = openSmallHost(repository, root.resolve("upper"), sizes);
        HostCache lower = openSmallHost(upper, root.resolve("lower"), sizes)) {
      for (int step : List.of(1, 7, 101)) {
        Tip tip = repository.landFiles(createLargeFiles(1000, step, random));
        List<Want> walks =
            List.of(
                createWalk(tip, "src"),
                createWalk(tip, ""),
                createWalk(tip, "src/m1", "src/m3/p2"),
                createWalk(tip, "src/m0/p1", "src/m3"));

        runConcurrently(
            8,
            index ->
                assertThat(fetchIds(lower, walks.get(index % 4)))
                    .isEqualTo(fetchIds(repository, walks.get(index % 4))));
      }
    }
    FileOperations.deleteRecursively(root);
  }

  private static HostCache openSmallHost(Repository upstream, Path diskDirectory, Random sizes) {
    long diskBytes = sizes.nextInt(4) == 0 ? 0 : 1L << sizes.nextInt(16, 26);
    return HostCache.open(
        upstream, new CacheOptions(1L << sizes.nextInt(10, 24), diskDirectory, diskBytes));
  }

  private HostCache openHost() {
    return HostCache.open(origin, new CacheOptions(1 << 20, directory, 1 << 30));
  }

  private Tip landFiles() {
    return origin.landFiles(createLargeFiles(FILE_COUNT, 1, random));
  }

  private Tip landScatteredChanges() {
    return origin.landFiles(createLargeFiles(FILE_COUNT, 37, random));
  }

  private static int countWrites(Repository repository, Want want) {
    AtomicInteger writeCount = new AtomicInteger();
    repository.fetch(
        List.of(want),
        new ObjectFrames.Sink() {
          @Override
          public void accept(StoredObject object) {
            writeCount.incrementAndGet();
          }

          @Override
          public void acceptFrames(byte[] frames, int length) {
            writeCount.incrementAndGet();
          }
        });
    return writeCount.get();
  }
}
