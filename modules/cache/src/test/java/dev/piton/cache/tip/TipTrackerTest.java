package dev.piton.cache.tip;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.api.FileEdit;
import dev.piton.api.Tip;
import dev.piton.testing.InMemoryRepository;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TipTrackerTest {
  private final TipTracker tracker = new TipTracker();

  @Test
  void readersDoNotWaitForAFeedThatIsCatchingUp() {
    InMemoryRepository origin = new InMemoryRepository();
    List<Tip> tips =
        IntStream.range(0, 3)
            .mapToObj(index -> origin.landFiles(FileEdit.writeText("file", "v" + index)))
            .toList();
    tracker.setFeedPosition(tips.get(0));
    tracker.observeTip(tips.get(1));
    tracker.awaitFeed(Long.MAX_VALUE);
    assertThatThrownBy(this::awaitFeedInterrupted).hasMessageContaining("interrupted");

    tracker.awaitFeed();
    tracker.observeTip(tips.get(2));
    assertThatCode(this::awaitFeedInterrupted).doesNotThrowAnyException();

    tracker.setFeedPosition(tips.get(1));
    assertThatThrownBy(this::awaitFeedInterrupted).hasMessageContaining("interrupted");
  }

  /** Throws if and only if the call would wait. */
  private void awaitFeedInterrupted() {
    Thread.currentThread().interrupt();
    try {
      tracker.awaitFeed();
    } finally {
      var _ = Thread.interrupted();
    }
  }
}
