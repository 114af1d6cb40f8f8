package dev.piton.query.watch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.Tip;
import dev.piton.api.query.LogEntry;
import dev.piton.api.query.WatchListener;
import dev.piton.model.PitonException;
import dev.piton.model.RepositoryPath;
import dev.piton.testing.InMemoryRepository;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A cache that is cut off from the stores: its tip stays, and only a read of main fails. */
@Timeout(30)
class StalledWatchTest {
  private final AtomicInteger successfulReadCount = new AtomicInteger(1);
  private final InMemoryRepository repository =
      new InMemoryRepository() {
        @Override
        public Tip readMain() {
          if (successfulReadCount.getAndDecrement() <= 0) {
            throw PitonException.unavailable("no store responds");
          }
          return super.readMain();
        }
      };
  private final WatchService service = new WatchService(repository, Duration.ofMillis(300));
  private final AtomicInteger heartbeatCount = new AtomicInteger();

  @Test
  void watchFailsOnceMainCannotBeReadAndIsRejectedWhenItResumes() {
    assertThatThrownBy(this::watchRoot)
        .hasMessage("the watch cannot follow main: no store responds");
    assertThat(heartbeatCount.getAndSet(0)).isPositive();

    assertThatThrownBy(this::watchRoot).hasMessage("no store responds");
    assertThat(heartbeatCount).hasValue(0);

    successfulReadCount.set(1);
    assertThatThrownBy(this::watchRoot).hasMessageStartingWith("the watch cannot follow main");
    assertThat(heartbeatCount).hasPositiveValue();
  }

  private void watchRoot() {
    service.watchChangesets(
        0,
        List.of(RepositoryPath.ROOT),
        new WatchListener() {
          @Override
          public void acceptChangeset(LogEntry entry) {}

          @Override
          public void acceptHeartbeat(long throughSequence) {
            heartbeatCount.incrementAndGet();
          }
        });
  }

  @Test
  void watchThatResumesOnAnIdleNodeIsRejected() {
    successfulReadCount.set(0);

    assertThatThrownBy(this::watchRoot).hasMessage("no store responds");
    assertThat(heartbeatCount).hasValue(0);
  }
}
