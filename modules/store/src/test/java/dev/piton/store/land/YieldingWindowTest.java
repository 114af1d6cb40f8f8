package dev.piton.store.land;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class YieldingWindowTest {
  /** Each entry occupies a link or a disk for {@code serviceMillis}, one after another. */
  @ParameterizedTest
  @CsvSource({"0, 3, 1, 1", "1, 3, 1, 1", "80, 4, 20, 31", "80, 400, 1, 1", "200, 1, 64, 64"})
  void fillsALongLinkButQueuesOnNoThinOne(
      int roundTripMillis, int serviceMillis, int minCount, int maxCount) {
    YieldingWindow window = new YieldingWindow(Duration.ofMillis(roundTripMillis));

    for (int index = 0; index < 200; index++) {
      int millis =
          Math.max(roundTripMillis + serviceMillis, window.getEntryCount() * serviceMillis);
      window.recordCommit(Duration.ofMillis(millis).toNanos());
    }

    assertThat(window.getEntryCount()).isBetween(minCount, maxCount);
  }
}
