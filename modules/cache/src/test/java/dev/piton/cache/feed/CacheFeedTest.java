package dev.piton.cache.feed;

import static dev.piton.cache.CacheFixtures.DEEP_DIRECTORY;
import static dev.piton.cache.CacheFixtures.MEMORY_BYTES;
import static dev.piton.cache.CacheFixtures.computeBlame;
import static dev.piton.cache.CacheFixtures.createFiles;
import static dev.piton.cache.CacheFixtures.createWalk;
import static dev.piton.cache.CacheFixtures.fetchIds;
import static dev.piton.cache.CacheFixtures.openHost;
import static dev.piton.cache.CacheFixtures.runConcurrently;
import static dev.piton.testing.Conditions.waitUntil;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Blame;
import dev.piton.api.BlameBatch;
import dev.piton.api.FileEdit;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Tip;
import dev.piton.api.Want;
import dev.piton.cache.CacheOptions;
import dev.piton.cache.CacheRepository;
import dev.piton.cache.SharedCache;
import dev.piton.model.ChangesetId;
import dev.piton.model.ObjectId;
import dev.piton.model.RepositoryPath;
import dev.piton.testing.InMemoryRepository;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CacheFeedTest {
  private static final RepositoryPath FILE = RepositoryPath.of("src/hot.txt");
  private final AtomicInteger blameCount = new AtomicInteger();
  private final AtomicInteger blockedWarmerCount = new AtomicInteger();
  private volatile CompletableFuture<Boolean> warmerRelease =
      CompletableFuture.completedFuture(true);
  private final InMemoryRepository origin =
      new InMemoryRepository() {
        @Override
        public Blame readBlame(ChangesetId changeset, RepositoryPath path) {
          blameCount.incrementAndGet();
          return computeBlame(this, changeset, path);
        }

        @Override
        public BlameBatch readBlames(BlameBatch.Request request) {
          CompletableFuture<Boolean> release = warmerRelease;
          blockedWarmerCount.addAndGet(release.isDone() ? 0 : 1);
          release.join();
          return BlameBatch.collectBlames(
              request.paths(), path -> computeBlame(this, request.changeset(), path));
        }
      };
  private CacheRepository central;
  private CacheRepository region;

  @BeforeEach
  void startCaches() throws InterruptedException {
    origin.landFiles(createFiles(DEEP_DIRECTORY, 100));
    central = SharedCache.openCentral(origin, origin, CacheOptions.ofMemory(MEMORY_BYTES));
    region =
        SharedCache.openRegion(
            central, central.getFeedSource(), CacheOptions.ofMemory(MEMORY_BYTES));
    waitUntil(() -> central.getStatus().isReady() && region.getStatus().isReady());
  }

  @AfterEach
  void closeCaches() {
    warmerRelease.complete(true);
    region.close();
    central.close();
  }

  @Test
  void stampedeOnANewTipFetchesNothingAboveTheRegion() throws InterruptedException {
    long missCount = region.getStatus().misses();
    Want walk =
        createWalk(
            landAndWait(FileEdit.writeText(DEEP_DIRECTORY + "/new", "content")), DEEP_DIRECTORY);

    List<List<ObjectId>> responses = runConcurrently(200, _ -> fetchIds(openHost(region), walk));

    assertThat(region.getStatus().misses()).isEqualTo(missCount);
    assertThat(responses).containsOnly(fetchIds(origin, walk));
  }

  @Test
  void derivesBlamesOfAChangingFileWithNoUpstreamRequest() throws InterruptedException {
    Random random = new Random(4);
    List<String> lines = new ArrayList<>();
    for (int round = 0; round < 40; round++) {
      lines.add(random.nextInt(lines.size() + 1), "line " + round + "\n");
      Tip tip =
          landAndWait(
              round % 3 == 2
                  ? FileEdit.writeText("other", "v" + round)
                  : FileEdit.writeText(FILE.toString(), String.join("", lines)));
      if (round % 4 != 1) {
        assertThat(runConcurrently(20, _ -> region.readBlame(tip.changeset(), FILE)))
            .containsOnly(computeBlame(origin, tip.changeset(), FILE));
      }
    }
    assertThat(blameCount).hasValue(0);
  }

  @Test
  void stampedeOnAChangedFileComputesItsBlameOnceInEachCache() throws InterruptedException {
    // A warmer would compute the blame too. That of a binary file makes both wait for the origin.
    warmerRelease = new CompletableFuture<>();
    landAndWait(FileEdit.writeText("binary", "\0"));
    waitUntil(() -> blockedWarmerCount.get() == 2);
    String content = IntStream.range(0, 20_000).mapToObj(index -> index + "\n").collect(joining());
    region.readBlame(landAndWait(FileEdit.writeText(FILE.toString(), content)).changeset(), FILE);
    ChangesetId tip =
        landAndWait(FileEdit.writeText(FILE.toString(), "new\n" + content)).changeset();
    List<CacheRepository> hosts = runConcurrently(10, _ -> openHost(region));

    List<Blame> hostResponses =
        runConcurrently(500, index -> hosts.get(index % 10).readBlame(tip, FILE));
    List<Blame> centralResponses = runConcurrently(500, _ -> central.readBlame(tip, FILE));

    // Each computation creates a new instance.
    for (List<Blame> responses : List.of(hostResponses, centralResponses)) {
      assertThat(responses.getFirst()).isEqualTo(computeBlame(origin, tip, FILE));
      assertThat(responses)
          .allSatisfy(response -> assertThat(response).isSameAs(responses.getFirst()));
    }
    assertThat(hosts).extracting(host -> host.getStatus().upstreamRequests()).containsOnly(1L);
    assertThat(blameCount)
        .as("blames that reached the origin, before the change included")
        .hasValue(0);
  }

  @Test
  void bothTiersWarmTheBlamesOfTheTipInBatches() {
    waitUntil(
        () -> region.getStatus().blameBatches() > 0 && central.getStatus().blameBatches() > 0);

    assertThat(region.getStatus().blameMisses()).isZero();
    assertThat(blameCount).hasValue(0);
  }

  @Test
  void blameFollowsDeletionRecreationAndOlderRevisions() throws InterruptedException {
    Tip first = landAndWait(FileEdit.writeText(FILE.toString(), "a\n"));
    region.readBlame(first.changeset(), FILE);
    Tip deleted = landAndWait(FileEdit.deleteFile(FILE.toString()));
    Tip recreated = landAndWait(FileEdit.writeText(FILE.toString(), "a\nb\n"));

    assertThat(region.readBlame(recreated.changeset(), FILE))
        .isEqualTo(computeBlame(origin, recreated.changeset(), FILE));
    assertThat(region.readBlame(first.changeset(), FILE))
        .isEqualTo(computeBlame(origin, first.changeset(), FILE));
    assertThatThrownBy(() -> region.readBlame(deleted.changeset(), FILE))
        .hasMessageContaining("does not exist");
  }

  @Test
  void servesHistoryQueriesAsTheOriginDoes() throws InterruptedException {
    Random random = new Random(5);
    List<String> paths = List.of("", "p", "p/q", "p/q/1", "p/q/2", "p/r", "s", "p/q/3");
    for (int round = 0; round < 60; round++) {
      landAndWait(FileEdit.writeText(paths.get(3 + random.nextInt(5)), "v" + round));
    }
    for (int round = 0; round < 500; round++) {
      HistoryQuery query =
          new HistoryQuery(
              random
                  .ints(2, 0, paths.size())
                  .mapToObj(index -> RepositoryPath.of(paths.get(index)))
                  .toList(),
              random.nextInt(30),
              random.nextInt(62),
              random.nextBoolean(),
              1 + random.nextInt(20));
      assertThat(region.readHistory(query)).isEqualTo(origin.readHistory(query));
    }
  }

  @Test
  void wakesAHostsWaitersWithOneUpstreamPoll() throws InterruptedException {
    CacheRepository host = openHost(region);
    long sequence = host.readMain().sequence();
    CompletableFuture<List<Tip>> tips =
        CompletableFuture.supplyAsync(
            () -> runConcurrently(500, _ -> host.awaitTip(sequence, Duration.ofSeconds(30))),
            Thread::startVirtualThread);
    waitUntil(() -> host.getStatus().upstreamRequests() > 1);

    Tip landed = origin.landFiles(FileEdit.writeText("f", "1"));

    assertThat(tips.join()).containsOnly(landed);
    assertThat(host.getStatus().upstreamRequests()).isLessThan(5);
  }

  private Tip landAndWait(FileEdit edit) throws InterruptedException {
    Tip tip = origin.landFiles(edit);
    waitUntil(() -> region.readRecentTip().equals(tip) && region.getStatus().feedLag() == 0);
    return tip;
  }
}
