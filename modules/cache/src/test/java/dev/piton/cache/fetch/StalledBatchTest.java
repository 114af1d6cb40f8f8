package dev.piton.cache.fetch;

import static dev.piton.cache.CacheFixtures.awaitLatch;
import static dev.piton.cache.CacheFixtures.createWalk;
import static dev.piton.cache.CacheFixtures.fetchIds;
import static dev.piton.cache.CacheFixtures.openHost;
import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Deadline;
import dev.piton.api.FileEdit;
import dev.piton.api.RequestContext;
import dev.piton.api.Tip;
import dev.piton.api.Want;
import dev.piton.cache.HostCache;
import dev.piton.model.ObjectId;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import dev.piton.testing.InMemoryRepository;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A read that has joined the batch of another read, of which the upstream has sent nothing. */
class StalledBatchTest {
  /** Less than the time after which a batch counts as stalled. */
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(1900);

  /** What each upstream fetch does before it responds. */
  private final Queue<Runnable> fetchActions = new ConcurrentLinkedQueue<>();

  private final CountDownLatch batchEnd = new CountDownLatch(1);
  private final InMemoryRepository region =
      new InMemoryRepository() {
        @Override
        public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
          Runnable action = fetchActions.poll();
          if (action != null) {
            action.run();
          }
          super.fetch(wants, sink);
        }
      };
  private final Tip tip =
      region.landFiles(FileEdit.writeText("a/other", "1"), FileEdit.writeText("b/servable", "2"));
  private final Want walk = createWalk(tip, "b/servable");
  private final List<ObjectId> expectedIds = fetchIds(region, walk);
  private final HostCache host = openHost(region);

  @AfterEach
  void closeHost() {
    batchEnd.countDown();
    host.close();
  }

  @Test
  void readDoesNotWaitForTheBatchOfAnUnservableOne() {
    FutureTask<?> unservable = startBatch(() -> awaitLatch(batchEnd));

    assertThat(fetchIds(host, walk)).isEqualTo(expectedIds);
    assertThat(unservable).isNotDone();
  }

  @Test
  void readWithAShortTimeoutDoesNotWaitForIt() {
    FutureTask<?> unservable = startBatch(() -> awaitLatch(batchEnd));

    assertThat(fetchWithShortTimeout(walk)).isEqualTo(expectedIds);
    assertThat(unservable).isNotDone();
  }

  @Test
  void readWithAShortTimeoutTakesASlowBatchThatEndsBeforeItsHedge() {
    var _ = startBatch(() -> awaitLatch(batchEnd));
    fetchActions.add(() -> {
      batchEnd.countDown();
      Deadline.after(Duration.ofMinutes(1)).sleepUntilExpired();
    });

    assertThat(fetchWithShortTimeout(new Want.Single(tip.changeset())))
        .containsExactly(tip.changeset());
    assertThat(fetchActions).isEmpty();
  }

  @Test
  void readDoesNotShareTheFailureOfAnUnservableOne() throws Exception {
    var _ =
        startBatch(() -> {
          awaitLatch(batchEnd);
          throw PitonException.unavailable("the region cache is isolated");
        });
    FutureTask<List<ObjectId>> read = new FutureTask<>(() -> fetchIds(host, walk));
    Thread reader = Thread.startVirtualThread(read);
    waitUntil(() -> reader.getState() == Thread.State.TIMED_WAITING || read.isDone());

    batchEnd.countDown();

    assertThat(read.get()).isEqualTo(expectedIds);
  }

  private FutureTask<?> startBatch(Runnable upstreamAction) {
    fetchActions.add(upstreamAction);
    FutureTask<?> read = new FutureTask<>(() -> fetchIds(host, createWalk(tip, "a/other")));
    Thread.startVirtualThread(read);
    waitUntil(fetchActions::isEmpty);
    return read;
  }

  private List<ObjectId> fetchWithShortTimeout(Want want) {
    Deadline deadline = Deadline.after(SHORT_TIMEOUT);
    return ScopedValue.where(RequestContext.CURRENT, () -> deadline)
        .call(() -> fetchIds(host, want));
  }
}
