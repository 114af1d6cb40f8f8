package dev.piton.cache;

import static dev.piton.cache.CacheFixtures.createWalk;
import static dev.piton.cache.CacheFixtures.fetchIds;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Deadline;
import dev.piton.api.FeedEvent;
import dev.piton.api.FileEdit;
import dev.piton.api.RequestContext;
import dev.piton.api.Tip;
import dev.piton.api.Want;
import dev.piton.cache.objects.CachedObject;
import dev.piton.cache.objects.ObjectCache;
import dev.piton.cache.objects.TinyLfuMemory;
import dev.piton.model.BlobId;
import dev.piton.model.Digest;
import dev.piton.model.ObjectId;
import dev.piton.model.ObjectKind;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.model.TreeId;
import dev.piton.testing.InMemoryRepository;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a shared cache still serves once its upstream is gone. */
class OutageTest {
  private static final long DISK_BYTES = 8 << 20;

  @TempDir Path directory;

  private final Random random = new Random(1);
  private final Set<ObjectId> fetchedIds = ConcurrentHashMap.newKeySet();
  private volatile boolean feedsTrees = true;
  private final InMemoryRepository origin =
      new InMemoryRepository() {
        @Override
        public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
          boolean isWarmer = Thread.currentThread().getName().equals("tip-warmer");
          super.fetch(wants, isWarmer ? sink.andThen(object -> fetchedIds.add(object.id())) : sink);
        }

        @Override
        public void streamFeed(long afterSequence, Consumer<FeedEvent> sink) {
          super.streamFeed(
              afterSequence,
              event ->
                  sink.accept(
                      new FeedEvent(
                          event.changesets(),
                          event.objects().stream()
                              .filter(object -> feedsTrees || !(object.id() instanceof TreeId))
                              .toList())));
        }
      };

  @Test
  void readStaysWithTheBatchOfAnUpstreamThatIsKnownToBeSlow() throws Exception {
    Queue<Duration> delays =
        new ConcurrentLinkedQueue<>(List.of(Duration.ofSeconds(4), Duration.ofMillis(2500)));
    AtomicInteger pendingCount = new AtomicInteger();
    AtomicBoolean hasOverlap = new AtomicBoolean();
    CountDownLatch fetchStarts = new CountDownLatch(2);
    InMemoryRepository region =
        new InMemoryRepository() {
          @Override
          public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
            hasOverlap.compareAndSet(false, pendingCount.incrementAndGet() > 1);
            Duration delay = Objects.requireNonNullElse(delays.poll(), Duration.ZERO);
            fetchStarts.countDown();
            Deadline.after(delay).awaitCompletion(new CompletableFuture<>());
            pendingCount.decrementAndGet();
            super.fetch(wants, sink);
          }
        };
    Tip firstTip = region.landFiles(FileEdit.writeText("a", "1"));
    Tip tip = region.landFiles(FileEdit.writeText("b", "2"));
    try (HostCache host = CacheFixtures.openHost(region);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      fetchIds(host, new Want.Single(firstTip.changeset()));
      Future<?> owner = executor.submit(() -> fetchIds(host, createWalk(tip, "b")));
      CacheFixtures.awaitLatch(fetchStarts);

      fetchIds(host, new Want.Single(tip.changeset()));

      assertThat(hasOverlap).isFalse();
      owner.get();
    }
  }

  @Test
  void onlyEqualReadsReportTheSameMissesToAdmission() {
    Tip tip = origin.landFiles(FileEdit.writeText("a/1", "1"), FileEdit.writeText("b/2", "2"));

    assertThat(readFirstMissesHash(tip, "a/1"))
        .isEqualTo(readFirstMissesHash(tip, "a/1"))
        .isNotEqualTo(readFirstMissesHash(tip, "b/2"));
  }

  private int readFirstMissesHash(Tip tip, String path) {
    List<Integer> hashes = new ArrayList<>();
    RequestContext context =
        new RequestContext() {
          @Override
          public Deadline getDeadline() {
            return Deadline.after(TIMEOUT);
          }

          @Override
          public void beginUpstreamWork(int missesHash) {
            hashes.add(missesHash);
          }
        };
    try (HostCache host = CacheFixtures.openHost(origin)) {
      ScopedValue.where(RequestContext.CURRENT, context)
          .run(() -> fetchIds(host, createWalk(tip, path)));
    }
    return hashes.getFirst();
  }

  @Test
  void largeBlobIsFoundByItsIdAfterRestart() {
    byte[] content = new byte[3 << 20];
    Tip tip = origin.landFiles(createEdit("large", content));
    BlobId id = new BlobId(Digest.compute(content));
    try (HostCache host = HostCache.open(origin, createOptions())) {
      fetchIds(host, createWalk(tip, "large"));
    }

    try (HostCache host = HostCache.open(new InMemoryRepository(), createOptions())) {
      assertThat(host.findBlob(id)).isEqualTo(origin.findBlob(id));
    }
  }

  @Test
  void tipIsRewrittenBeforeHistoryEvictsIt() {
    StoredObject tipObject = createBlob();
    try (ObjectCache objects = openObjects()) {
      objects.admitObjects(List.of(objects.verifyObject(tipObject)));
    }
    for (int round = 0; round < 16; round++) {
      try (ObjectCache objects = openObjects()) {
        objects.retainObject(tipObject.id());
        for (int index = 0; index < 16; index++) {
          objects.admitObjects(List.of(objects.verifyObject(createBlob())));
        }
      }
    }

    try (ObjectCache objects = openObjects()) {
      assertThat(objects.hasObject(tipObject.id())).isTrue();
    }
  }

  @Test
  void historyTriggersWalkThatKeepsTheTip() {
    // Memory admits no object of this size, so only the disk can hold it.
    byte[] content = createContent(512 << 10);
    origin.landFiles(createEdit("unchanged", content));
    try (SharedCache region =
        SharedCache.openRegion(
            origin, origin, new CacheOptions(256 << 10, directory, DISK_BYTES))) {
      waitUntil(() -> region.getStatus().isReady());
      for (int index = 0; index < 200; index++) {
        StoredObject blob = createBlob();
        origin.putObjects(InMemoryRepository.ADMIN, List.of(blob));
        region.readObject(blob.id());
      }

      waitUntil(() ->
          region.objects.getTurnoverBytes() >= 3 * DISK_BYTES / 2
              && region.objects.getDiskBytes() <= DISK_BYTES);
      waitUntil(() -> region.objects.hasObject(new BlobId(Digest.compute(content))));
    }
  }

  @Test
  void treesThatTheFeedOmitsAreLoaded() {
    origin.landFiles(FileEdit.writeText("a/deleted", "1"), FileEdit.writeText("a/kept", "2"));
    try (SharedCache region = CacheFixtures.openRegion(origin)) {
      waitUntil(() -> region.getStatus().isReady());
      feedsTrees = false;

      Tip tip = origin.landFiles(FileEdit.deleteFile("a/deleted"));

      waitUntil(
          () -> fetchIds(origin, createWalk(tip, "")).stream().allMatch(region.objects::hasObject));
      assertThat(fetchedIds).contains(tip.root());
    }
  }

  private ObjectCache openObjects() {
    return new ObjectCache(new TinyLfuMemory(1 << 20), directory, DISK_BYTES, CachedObject::verify);
  }

  private CacheOptions createOptions() {
    return new CacheOptions(CacheFixtures.MEMORY_BYTES, directory, DISK_BYTES);
  }

  private StoredObject createBlob() {
    return StoredObject.create(ObjectKind.BLOB, createContent(64 << 10));
  }

  private byte[] createContent(int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    random.nextBytes(content);
    return content;
  }

  private static FileEdit createEdit(String path, byte[] content) {
    return new FileEdit.Write(RepositoryPath.of(path), new FileEdit.Inline(content), null, null);
  }
}
