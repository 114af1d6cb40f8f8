package dev.piton.cache;

import static dev.piton.cache.CacheFixtures.createWalk;
import static dev.piton.cache.CacheFixtures.fetchIds;
import static dev.piton.cache.CacheFixtures.openCache;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.FeedEvent;
import dev.piton.api.FileEdit;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Tip;
import dev.piton.api.Want;
import dev.piton.model.RepositoryPath;
import dev.piton.testing.InMemoryRepository;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class StandbyFeedTest {
  private static final int LAND_COUNT = 60;
  private static final RepositoryPath FILE = RepositoryPath.of("src/hot.txt");

  /** Each permit lets one event with changesets through. */
  private final Semaphore firstPermits = new Semaphore(0);

  private final Semaphore standbyPermits = new Semaphore(0);
  private final AtomicInteger streamCount = new AtomicInteger();
  private final InMemoryRepository origin =
      new InMemoryRepository() {
        @Override
        public void streamFeed(long afterSequence, Consumer<FeedEvent> sink) {
          streamCount.incrementAndGet();
          super.streamFeed(afterSequence, delayEvents(firstPermits, sink));
        }

        @Override
        public void streamStandbyFeed(long afterSequence, Consumer<FeedEvent> sink) {
          streamCount.incrementAndGet();
          super.streamFeed(afterSequence, delayEvents(standbyPermits, sink));
        }
      };

  @Test
  void eitherFeedKeepsTheRegionCurrentWhileTheOtherLags() throws InterruptedException {
    origin.landFiles(FileEdit.writeText(FILE.toString(), "first"));
    Random random = new Random(11);
    try (CacheRepository region = openCache(origin, Tier.REGION)) {
      waitUntil(() -> region.getStatus().isReady() && streamCount.get() == 2);
      long requestCount = region.getStatus().upstreamRequests();

      for (int index = 0; index < LAND_COUNT; index++) {
        origin.landFiles(FileEdit.writeText(FILE.toString(), "version " + index));
        Tip tip = origin.readMain();
        (random.nextBoolean() ? firstPermits : standbyPermits).release(LAND_COUNT);
        waitUntil(() -> region.getStatus().sequence() == tip.sequence());
        firstPermits.drainPermits();
        standbyPermits.drainPermits();

        Want walk = createWalk(tip, "src");
        assertThat(fetchIds(region, walk)).isEqualTo(fetchIds(origin, walk));
        HistoryQuery query = HistoryQuery.ofLastChange(FILE, tip.sequence());
        assertThat(region.readHistory(query)).isEqualTo(origin.readHistory(query));
      }

      assertThat(region.getStatus().upstreamRequests()).isEqualTo(requestCount);
    } finally {
      firstPermits.release(LAND_COUNT);
      standbyPermits.release(LAND_COUNT);
    }
  }

  private static Consumer<FeedEvent> delayEvents(Semaphore permits, Consumer<FeedEvent> sink) {
    return event -> {
      permits.acquireUninterruptibly(event.changesets().isEmpty() ? 0 : 1);
      sink.accept(event);
    };
  }
}
