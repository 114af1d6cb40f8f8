package dev.piton.query.watch;

import static dev.piton.api.FileEdit.writeText;
import static dev.piton.query.Fixtures.assertFailure;
import static dev.piton.query.Fixtures.toPaths;
import static dev.piton.testing.InMemoryRepository.ADMIN;
import static dev.piton.testing.InMemoryRepository.AUTHOR;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.Change;
import dev.piton.api.HistoryEntry;
import dev.piton.api.HistoryQuery;
import dev.piton.api.LandRequest;
import dev.piton.api.Want;
import dev.piton.api.query.LogEntry;
import dev.piton.api.query.WatchListener;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.model.StoredObject;
import dev.piton.query.read.Interruptions;
import dev.piton.testing.InMemoryRepository;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class WatchServiceTest {
  private final AtomicInteger failureCount = new AtomicInteger();
  private final AtomicInteger historyCount = new AtomicInteger();
  private final InMemoryRepository repository =
      new InMemoryRepository() {
        @Override
        public void fetch(List<Want> wants, Consumer<StoredObject> sink) {
          if (failureCount.getAndDecrement() > 0) {
            throw PitonException.unavailable("injected failure");
          }
          super.fetch(wants, sink);
        }

        @Override
        public synchronized List<HistoryEntry> readHistory(HistoryQuery query) {
          historyCount.incrementAndGet();
          return super.readHistory(query);
        }
      };
  private final WatchService service = new WatchService(repository);
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  /** Queues the sequences of events, and each heartbeat's sequence complemented. */
  private final class Watcher implements WatchListener {
    private final BlockingQueue<Long> events;

    Watcher(long afterSequence, BlockingQueue<Long> events, String... paths)
        throws InterruptedException {
      this.events = events;
      executor.execute(() ->
          assertFailure(
              ErrorCode.UNAVAILABLE,
              "",
              () -> service.watchChangesets(afterSequence, toPaths(paths), this)));
      assertThat(events.take()).isEqualTo(~afterSequence);
    }

    @Override
    public void acceptChangeset(LogEntry entry) {
      putEvent(requireNonNull(entry.sequence()));
    }

    @Override
    public void acceptHeartbeat(long throughSequence) {
      putEvent(~throughSequence);
    }

    private void putEvent(long event) {
      try {
        events.put(event);
      } catch (InterruptedException e) {
        throw Interruptions.createError("the test", e);
      }
    }

    long takeSequence() throws InterruptedException {
      long event = events.take();
      return event >= 0 ? event : takeSequence();
    }
  }

  @AfterEach
  void stopWatchers() {
    executor.shutdownNow();
    executor.close();
  }

  @Test
  void deliversEachMatchOnceToWatchersThatJoinWhileMainMoves() throws Exception {
    List<Watcher> watchers = new ArrayList<>();
    for (int sequence = 1; sequence <= 600; sequence++) {
      repository.landFiles(
          writeText(sequence % 2 == 0 ? "lib/d/f" : "lib2/f", "" + sequence),
          writeText("a", "" + sequence));
      if (sequence % 30 == 0) {
        watchers.add(new Watcher(10, new LinkedBlockingQueue<>(), "lib", "lib/d/f"));
      }
    }
    for (Watcher watcher : watchers) {
      for (long expected = 12; expected <= 600; expected += 2) {
        assertThat(watcher.takeSequence()).isEqualTo(expected);
      }
    }
  }

  @Test
  void aStalledWatcherCatchesUpWithoutDelayingOthers() throws Exception {
    Watcher stalled = new Watcher(0, new ArrayBlockingQueue<>(1), "");
    Watcher prompt = new Watcher(0, new LinkedBlockingQueue<>(), "");
    for (long sequence = 1; sequence <= 20; sequence++) {
      Change change =
          Change.of(
              repository.readMain().changeset(),
              AUTHOR,
              "m".repeat(500_000),
              List.of(writeText("f", "" + sequence)));
      repository.land(ADMIN, new LandRequest.OfChange("key" + sequence, change));
      assertThat(prompt.takeSequence()).isEqualTo(sequence);
    }
    for (long sequence = 1; sequence <= 20; sequence++) {
      assertThat(stalled.takeSequence()).isEqualTo(sequence);
    }
  }

  @Test
  void fiveThousandWatchersShareOneReadAndSurviveTransientFailures() throws Exception {
    List<Watcher> watchers = new ArrayList<>();
    for (int index = 0; index < 5000; index++) {
      watchers.add(new Watcher(0, new LinkedBlockingQueue<>(), "shared", "own" + index));
    }
    Watcher unrelated = new Watcher(0, new LinkedBlockingQueue<>(), "unrelated");
    failureCount.set(2);
    repository.landFiles(writeText("shared/f", ""));

    for (Watcher watcher : watchers) {
      assertThat(watcher.takeSequence()).isEqualTo(1);
    }
    // A watcher that subscribes just after the land reads the index once.
    assertThat(repository.getFetchCount() + historyCount.get()).isLessThan(20);
    long heartbeat = unrelated.events.take();
    assertThat(heartbeat == ~0L ? (long) unrelated.events.take() : heartbeat).isEqualTo(~1L);
  }

  @Test
  void rejectsASequencePastMain() {
    assertFailure(
        ErrorCode.NOT_FOUND, "after=1", () -> service.watchChangesets(1, toPaths(""), _ -> {}));
  }
}
