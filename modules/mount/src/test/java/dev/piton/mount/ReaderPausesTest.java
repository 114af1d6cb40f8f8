package dev.piton.mount;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ReaderPausesTest {
  @Test
  void readerKeepsAFifthOfTheTimeBesideEndlessSmallJobs() {
    AtomicLong clock = new AtomicLong();
    ReaderPauses pauses = new ReaderPauses(() -> clock.addAndGet(250_000_000), clock::get);
    long workNanos = 0;
    for (int index = 0; index < 100_000; index++) {
      pauses.yieldIfDue();
      clock.addAndGet(30_000);
      workNanos += 30_000;
    }
    assertThat((double) workNanos / clock.get()).isBetween(0.19, 0.21);
  }
}
