package dev.piton.cache.feed;

import static dev.piton.cache.CacheFixtures.MEMORY_BYTES;
import static dev.piton.cache.CacheFixtures.createWalk;
import static dev.piton.cache.CacheFixtures.fetchIds;
import static dev.piton.cache.CacheFixtures.openRegion;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Deadline;
import dev.piton.api.FeedEvent;
import dev.piton.api.FileEdit;
import dev.piton.api.HistoryQuery;
import dev.piton.api.Tip;
import dev.piton.api.Want;
import dev.piton.cache.CacheOptions;
import dev.piton.cache.CacheRepository;
import dev.piton.cache.SharedCache;
import dev.piton.model.ObjectKind;
import dev.piton.model.RepositoryPath;
import dev.piton.model.StoredObject;
import dev.piton.testing.InMemoryRepository;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FeedSubscriptionTest {
  private static final int LAND_COUNT = 60;
  private static final RepositoryPath FILE = RepositoryPath.of("src/hot.txt");
  private static final FeedEvent UPLOAD =
      new FeedEvent(List.of(), List.of(StoredObject.create(ObjectKind.BLOB, new byte[] {1})));

  /** Each permit lets one event with changesets through. */
  private final Semaphore firstPermits = new Semaphore(0);

  private final Semaphore secondPermits = new Semaphore(0);
  private final AtomicInteger streamCount = new AtomicInteger();
  private final InMemoryRepository origin =
      new InMemoryRepository() {
        @Override
        public int getFeedSourceCount() {
          return 2;
        }

        @Override
        public void streamFeed(long afterSequence, Consumer<FeedEvent> sink) {
          Semaphore permits = streamCount.incrementAndGet() == 1 ? firstPermits : secondPermits;
          super.streamFeed(afterSequence, delayEvents(permits, sink));
        }
      };

  @Test
  void eitherFeedKeepsTheRegionCurrentWhileTheOtherLags() throws InterruptedException {
    origin.landFiles(FileEdit.writeText(FILE.toString(), "first"));
    Random random = new Random(11);
    try (CacheRepository region = openRegion(origin)) {
      waitUntil(() -> region.getStatus().isReady() && streamCount.get() == 2);
      long requestCount = region.getStatus().upstreamRequests();

      for (int index = 0; index < LAND_COUNT; index++) {
        origin.landFiles(FileEdit.writeText(FILE.toString(), "version " + index));
        Tip tip = origin.readMain();
        (random.nextBoolean() ? firstPermits : secondPermits).release(LAND_COUNT);
        waitUntil(() -> region.getStatus().sequence() == tip.sequence());
        firstPermits.drainPermits();
        secondPermits.drainPermits();

        Want walk = createWalk(tip, "src");
        assertThat(fetchIds(region, walk)).isEqualTo(fetchIds(origin, walk));
        HistoryQuery query = HistoryQuery.ofLastChange(FILE, tip.sequence());
        assertThat(region.readHistory(query)).isEqualTo(origin.readHistory(query));
      }

      assertThat(region.getStatus().upstreamRequests()).isEqualTo(requestCount);
    } finally {
      firstPermits.release(LAND_COUNT);
      secondPermits.release(LAND_COUNT);
    }
  }

  @Test
  void gapIsSkippedOnlyWhenNoConnectedSourceCanFillIt() {
    ScriptedFeeds feeds = new ScriptedFeeds();
    try (CacheRepository region = openRegion(feeds)) {
      feeds.deliverEvent(0, FeedEvent.HEARTBEAT);
      feeds.deliverEvent(1, FeedEvent.HEARTBEAT);
      List<FeedEvent> events = Stream.generate(feeds::landEvent).limit(5).toList();

      feeds.deliverEvent(0, events.get(1));
      assertThat(region.readRecentTip().sequence()).isZero();
      feeds.deliverEvent(1, events.get(0));
      feeds.deliverEvent(1, events.get(1));
      assertThat(region.readRecentTip().sequence()).isEqualTo(2);

      feeds.deliverEvent(1, events.get(3));
      assertThat(region.readRecentTip().sequence()).isEqualTo(2);
      feeds.deliverEvent(0, events.get(4));
      assertThat(region.readRecentTip().sequence()).isEqualTo(5);
    }
  }

  @Test
  void uploadIsCachedAndIsNoHeartbeat() {
    ScriptedFeeds feeds = new ScriptedFeeds();
    try (SharedCache region =
        SharedCache.openRegion(feeds, feeds, CacheOptions.ofMemory(MEMORY_BYTES))) {
      feeds.deliverEvent(0, FeedEvent.HEARTBEAT);
      feeds.landEvent();
      region.readMain();

      // Two heartbeats would skip to the tip that the read of main has shown.
      for (int index = 0; index < 3; index++) {
        feeds.deliverEvent(0, UPLOAD);
      }

      assertThat(region.getStatus().feedLag()).isEqualTo(1);
      assertThat(region.getObjects().hasObject(UPLOAD.objects().getFirst().id())).isTrue();
    }
  }

  @Test
  void centralCacheRelaysAnUpload() {
    ScriptedFeeds feeds = new ScriptedFeeds();
    CacheOptions options = CacheOptions.ofMemory(MEMORY_BYTES);
    try (SharedCache central = SharedCache.openCentral(feeds, feeds, options);
        SharedCache region = SharedCache.openRegion(central, central.getFeedSource(), options)) {
      // A region cache receives only the uploads that follow its subscription.
      waitUntil(() -> {
        feeds.sinks.forEach(sink -> sink.accept(UPLOAD));
        return region.getObjects().hasObject(UPLOAD.objects().getFirst().id());
      });

      assertThat(region.readRecentTip().sequence()).isZero();
    }
  }

  /** Two feeds, to which the test's thread delivers each event. */
  private static final class ScriptedFeeds extends InMemoryRepository {
    private final List<Consumer<FeedEvent>> sinks = new CopyOnWriteArrayList<>();

    @Override
    public int getFeedSourceCount() {
      return 2;
    }

    @Override
    public void streamFeed(long afterSequence, Consumer<FeedEvent> sink) {
      sinks.add(sink);
      Deadline.after(Duration.ofHours(1)).sleepUntilExpired();
    }

    FeedEvent landEvent() {
      Tip tip = landFiles(FileEdit.writeText("file", "after " + readMain().sequence()));
      return new FeedEvent(List.of(readObject(tip.changeset())), List.of());
    }

    void deliverEvent(int sourceIndex, FeedEvent event) {
      waitUntil(() -> sinks.size() == 2);
      sinks.get(sourceIndex).accept(event);
    }
  }

  private static Consumer<FeedEvent> delayEvents(Semaphore permits, Consumer<FeedEvent> sink) {
    return event -> {
      permits.acquireUninterruptibly(event.changesets().isEmpty() ? 0 : 1);
      sink.accept(event);
    };
  }
}
