package dev.piton.mount;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class MissDeadlineTest {
  private final AtomicLong clock = new AtomicLong();
  private final MissDeadline deadline = new MissDeadline(Duration.ofSeconds(15), clock::get);

  private void runFor(int seconds) {
    for (int step = 0; step < 4 * seconds; step++) {
      clock.addAndGet(Duration.ofMillis(250).toNanos());
      deadline.recordProgress();
    }
  }

  @Test
  void pauseDoesNotCount() {
    runFor(5);
    clock.addAndGet(Duration.ofSeconds(17).toNanos());

    assertThat(deadline.getRemainingTime()).hasSeconds(10);
    runFor(10);
    assertThat(deadline.getRemainingTime()).isZero();
  }

  @Test
  void pausesExtendItByAtMostTheHelpersTimeout() {
    clock.addAndGet(Duration.ofSeconds(40).toNanos());

    assertThat(deadline.getRemainingTime()).isZero();
  }
}
