package dev.piton.cache.fetch;

import static dev.piton.cache.CacheFixtures.DEEP_DIRECTORY;
import static dev.piton.cache.CacheFixtures.awaitLatch;
import static dev.piton.cache.CacheFixtures.createFiles;
import static dev.piton.cache.CacheFixtures.createWalk;
import static dev.piton.cache.CacheFixtures.fetchIds;
import static dev.piton.cache.CacheFixtures.openHost;
import static dev.piton.cache.CacheFixtures.openRegion;
import static dev.piton.cache.CacheFixtures.runConcurrently;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Blobs;
import dev.piton.api.FileEdit;
import dev.piton.api.Tip;
import dev.piton.api.Want;
import dev.piton.cache.CacheOptions;
import dev.piton.cache.CacheRepository;
import dev.piton.cache.CacheStatus;
import dev.piton.cache.HostCache;
import dev.piton.model.BlobId;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Digest;
import dev.piton.model.ObjectId;
import dev.piton.model.ObjectKind;
import dev.piton.model.PathSelection;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.testing.InMemoryRepository;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FetchTest {
  private final InMemoryRepository origin = new InMemoryRepository();

  @Property(tries = 25, seed = "2")
  void servesEveryWalkAsTheOriginDoesThroughTwoTinyCaches(@ForAll long seed) {
    Random random = new Random(seed);
    InMemoryRepository repository = new InMemoryRepository();
    CacheRepository upper =
        HostCache.open(repository, CacheOptions.ofMemory(1L << random.nextInt(10, 22)));
    CacheRepository lower =
        HostCache.open(upper, CacheOptions.ofMemory(1L << random.nextInt(10, 22)));
    List<String> directories = List.of("", "a", "a/b", "a/b/c", "d", "d/e", "absent");
    for (int round = 0; round < 10; round++) {
      Map<String, FileEdit> edits = new HashMap<>();
      for (int count = 1 << random.nextInt(9); count > 0; count--) {
        String path = directories.get(1 + random.nextInt(5)) + "/f" + random.nextInt(300);
        edits.put(path, FileEdit.writeText(path, round + " " + random.nextInt(50)));
      }
      Tip tip = repository.landFiles(List.copyOf(edits.values()));
      List<RepositoryPath> paths =
          random
              .ints(1 + random.nextInt(3), 0, directories.size())
              .mapToObj(index -> RepositoryPath.of(directories.get(index)))
              .map(path -> random.nextBoolean() ? path : path.resolve("f" + random.nextInt(300)))
              .toList();
      Want want =
          new Want.Walk(
              random.nextBoolean() ? tip.changeset() : tip.root(),
              PathSelection.of(paths),
              List.of(Want.Depth.values()).get(random.nextInt(4)));

      assertThat(fetchIds(lower, want, new Want.Single(tip.root())))
          .isEqualTo(fetchIds(repository, want, new Want.Single(tip.root())));
    }
  }

  @Test
  void regionServesRepeatedWalksAsTheOriginDoesWhileSubtreesChange() {
    origin.landFiles(createFiles("a", 400));
    try (CacheRepository region = openRegion(origin)) {
      for (int round = 0; round < 10; round++) {
        Tip tip = origin.landFiles(FileEdit.writeText("a/x0/y" + round % 5 + "/new", "v" + round));
        for (Want.Depth depth : Want.Depth.values()) {
          for (String path : List.of("a", "a/x0", "a/x0/y0/z0/f0", "a/x0")) {
            Want walk = new Want.Walk(tip.changeset(), createWalk(tip, path).paths(), depth);
            assertThat(fetchIds(region, walk)).isEqualTo(fetchIds(origin, walk));
          }
        }
      }
    }
  }

  @Test
  void cacheWithMuchMemorySendsALargeFileBeforeItHasLoadedAllOfIt() {
    byte[] content = new byte[64 << 20];
    new Random(1).nextBytes(content);
    Tip tip =
        origin.landFiles(
            new FileEdit.Write(
                RepositoryPath.of("large"), new FileEdit.Inline(content), null, null));
    CacheRepository host = HostCache.open(origin, CacheOptions.ofMemory(16L << 30));
    List<Long> loadedBytes = new ArrayList<>();

    host.fetch(
        List.of(createWalk(tip, "large")), _ -> loadedBytes.add(host.getStatus().upstreamBytes()));

    assertThat(loadedBytes.getFirst()).isLessThan(50L << 20);
    assertThat(loadedBytes.getLast()).isGreaterThan(content.length);
  }

  @Test
  void missesOfAFetchDoNotEvictItsHits() {
    Random random = new Random(1);
    List<FileEdit> edits = new ArrayList<>();
    Map.of("missing", 30, "old", 20, "other", 70)
        .forEach((directory, fileCount) -> {
          for (int index = 0; index < fileCount; index++) {
            byte[] content = new byte[10_000];
            random.nextBytes(content);
            RepositoryPath path = RepositoryPath.of(directory + "/f" + index);
            edits.add(new FileEdit.Write(path, new FileEdit.Inline(content), null, null));
          }
        });
    Tip tip = origin.landFiles(edits);
    CacheRepository host = HostCache.open(origin, CacheOptions.ofMemory(1 << 20));
    fetchIds(host, createWalk(tip, "old"));
    fetchIds(host, createWalk(tip, "other"));
    long startBytes = host.getStatus().upstreamBytes();

    fetchIds(host, createWalk(tip, "missing", "old"));

    assertThat(host.getStatus().upstreamBytes() - startBytes).isBetween(300_000L, 309_999L);
  }

  @Test
  void coldCheckoutTakesOneRequestAtAnyDepthAndAWarmOneNone() {
    Want walk = createWalk(origin.landFiles(createFiles(DEEP_DIRECTORY, 300)), DEEP_DIRECTORY);
    CacheRepository host = openHost(origin);

    assertThat(fetchIds(host, walk)).isEqualTo(fetchIds(host, walk)).hasSizeGreaterThan(300);
    assertThat(origin.getFetchCount()).isEqualTo(1);
  }

  @Test
  void checkoutAfterAChangeFetchesOnlyTheChangedBlobInThreeRequests() {
    CacheRepository host = openHost(origin);
    fetchIds(host, createWalk(origin.landFiles(createFiles(DEEP_DIRECTORY, 300)), DEEP_DIRECTORY));
    CacheStatus before = host.getStatus();

    fetchIds(
        host,
        createWalk(
            origin.landFiles(FileEdit.writeText(DEEP_DIRECTORY + "/x0/y0/z0/f0", "new")),
            DEEP_DIRECTORY));

    assertThat(host.getStatus().upstreamRequests() - before.upstreamRequests()).isEqualTo(3);
    assertThat(host.getStatus().upstreamObjects() - before.upstreamObjects()).isLessThan(40);
  }

  @Test
  void hostKeepsAPopularDirectoryWhileOthersPassThrough() {
    for (int index = 0; index < 20; index++) {
      origin.landFiles(createFiles("d" + index, 100));
    }
    Tip tip = origin.readMain();
    CacheRepository host = HostCache.open(origin, CacheOptions.ofMemory(300_000));
    fetchIds(host, createWalk(tip, "d0"));
    for (int index = 1; index < 20; index++) {
      long fetchCount = origin.getFetchCount();
      fetchIds(host, createWalk(tip, "d0"));
      assertThat(origin.getFetchCount()).isEqualTo(fetchCount);
      fetchIds(host, createWalk(tip, "d" + index));
    }
    assertThat(host.getStatus().memoryBytes()).isBetween(250_000L, 300_000L);
  }

  @Test
  void concurrentMissesFetchEachObjectOnce() {
    Want walk = createWalk(origin.landFiles(createFiles(DEEP_DIRECTORY, 300)), DEEP_DIRECTORY);
    CacheRepository host = openHost(origin);

    List<List<ObjectId>> responses = runConcurrently(500, _ -> fetchIds(host, walk));

    assertThat(responses).containsOnly(fetchIds(origin, walk));
    assertThat(host.getStatus().upstreamObjects()).isEqualTo(responses.getFirst().size());
  }

  @Test
  void streamsAFileLargerThanItsMemory() throws IOException {
    byte[] content = new byte[(40 << 20) + 1];
    new Random(3).nextBytes(content);
    Tip tip =
        origin.landFiles(
            new FileEdit.Write(RepositoryPath.of("big"), new FileEdit.Inline(content), null, null));
    CacheRepository host = HostCache.open(origin, CacheOptions.ofMemory(2 << 20));

    assertThat(fetchIds(host, createWalk(tip, "big")))
        .isEqualTo(fetchIds(origin, createWalk(tip, "big")));
    assertThat(
            Arrays.equals(
                Blobs.readBytes(host, host.findBlob(new BlobId(Digest.compute(content)))), content))
        .isTrue();
    assertThat(host.getStatus().memoryBytes()).isLessThanOrEqualTo(2 << 20);
  }

  /** It damages the next {@code corruptCount} objects that it sends. */
  private static InMemoryRepository createDamagingOrigin(AtomicInteger corruptCount) {
    return new InMemoryRepository() {
      @Override
      public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
        super.fetch(
            wants,
            object -> {
              byte[] encoded = object.encoded().clone();
              encoded[encoded.length - 1] ^= (byte) (corruptCount.getAndDecrement() > 0 ? 1 : 0);
              sink.accept(new StoredObject(object.id(), encoded));
            });
      }
    };
  }

  /** The Git remote, a blob's stated size and each client's retry rely on a verified cache. */
  @ParameterizedTest
  @ValueSource(longs = {0, 16 << 20})
  void corruptBlobThatIsLoadedAheadIsNotCached(long diskBytes, @TempDir Path directory) {
    StoredObject blob = StoredObject.create(ObjectKind.BLOB, new byte[] {1, 2, 3});
    byte[] emptyEncoding = StoredObject.create(ObjectKind.BLOB, new byte[0]).encoded();
    AtomicInteger requestCount = new AtomicInteger();
    InMemoryRepository damaging =
        new InMemoryRepository() {
          @Override
          public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
            sink.accept(
                requestCount.getAndIncrement() == 0
                    ? new StoredObject(blob.id(), emptyEncoding)
                    : blob);
          }
        };
    try (HostCache host =
        HostCache.open(damaging, new CacheOptions(1 << 20, directory, diskBytes))) {
      host.loadAhead(List.of(new Want.Single(blob.id())));

      assertThat(host.findBlob((BlobId) blob.id()).sizeBytes()).isEqualTo(3);
      assertThat(host.readObject(blob.id()).decode()).containsExactly(1, 2, 3);
      assertThat(requestCount).hasValue(2);
    }
  }

  @Test
  void refetchesACorruptCopyAndNeverServesIt() {
    AtomicInteger corruptCount = new AtomicInteger(1);
    InMemoryRepository damaging = createDamagingOrigin(corruptCount);
    Want walk = createWalk(damaging.landFiles(FileEdit.writeText("f", "content")), "f");

    assertThat(fetchIds(openHost(damaging), walk)).hasSize(3);
    corruptCount.set(100);
    assertThatThrownBy(() -> fetchIds(openHost(damaging), walk))
        .isInstanceOf(CorruptDataException.class);
  }

  @Test
  void doesNotShareANotFoundThatPredatesTheRequest() throws Exception {
    CountDownLatch failed = new CountDownLatch(1);
    CountDownLatch released = new CountDownLatch(1);
    InMemoryRepository delaying =
        new InMemoryRepository() {
          @Override
          public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
            try {
              super.fetch(wants, sink);
            } catch (PitonException e) {
              failed.countDown();
              awaitLatch(released);
              throw e;
            }
          }
        };
    CacheRepository host = openHost(delaying);
    StoredObject blob = StoredObject.create(ObjectKind.BLOB, new byte[] {1});
    CompletableFuture<StoredObject> early =
        CompletableFuture.supplyAsync(() -> host.readObject(blob.id()), Thread::startVirtualThread);
    awaitLatch(failed);
    delaying.putObjects(InMemoryRepository.ADMIN, List.of(blob));
    FutureTask<StoredObject> late = new FutureTask<>(() -> host.readObject(blob.id()));
    Thread lateThread = Thread.startVirtualThread(late);
    waitUntil(() -> lateThread.getState() == Thread.State.TIMED_WAITING);
    released.countDown();

    assertThat(late.get().id()).isEqualTo(blob.id());
    assertThatThrownBy(early::join).hasMessageContaining("does not exist");
  }
}
