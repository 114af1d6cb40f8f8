package dev.piton.cli.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapGrowthLimiterTest {
  private long usedMebibytes;
  private long liveMebibytes;
  private final HeapGrowthLimiter limiter =
      new HeapGrowthLimiter(() -> usedMebibytes << 20, () -> usedMebibytes = liveMebibytes);

  @Test
  void collectsOnlyAboveTheMinimumThreshold() {
    assertThat(runLimiter(256, 10)).isEqualTo(256);
    assertThat(runLimiter(257, 10)).isEqualTo(10);
    assertThat(runLimiter(256, 10)).isEqualTo(256);
  }

  @Test
  void thresholdIsThreeTimesTheLiveDataOfThePreviousCollection() {
    assertThat(runLimiter(1100, 1000)).isEqualTo(1000);
    assertThat(runLimiter(3000, 10)).isEqualTo(3000);
    assertThat(runLimiter(3001, 10)).isEqualTo(10);
    assertThat(runLimiter(257, 10)).isEqualTo(10);
  }

  /** Returns the mebibytes in use afterwards. */
  private long runLimiter(long usedMebibytes, long liveMebibytes) {
    this.usedMebibytes = usedMebibytes;
    this.liveMebibytes = liveMebibytes;
    limiter.collectIfAboveThreshold();
    return this.usedMebibytes;
  }
}
