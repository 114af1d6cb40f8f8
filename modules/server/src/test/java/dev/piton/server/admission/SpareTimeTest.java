package dev.piton.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class SpareTimeTest {
  private static final double SLICE_NANOS = 2e6;

  @Test
  void runsFreelyOnAQuietNodeAndStillAdvancesOnABusyOne() {
    assertThat(computeRunningShare(0)).isEqualTo(1);
    assertThat(computeRunningShare(0.1)).isGreaterThan(0.9);
    assertThat(computeRunningShare(0.7)).isLessThan(0.06);
    assertThat(computeRunningShare(1)).isBetween(0.02, 0.04);
  }

  private static double computeRunningShare(double busyProbability) {
    Random random = new Random(1);
    int sliceCount = 10_000;
    long totalPauseNanos = 0;
    long pauseNanos = 0;
    for (int index = 0; index < sliceCount; index++) {
      pauseNanos = SpareTime.computePause(pauseNanos, random.nextDouble() < busyProbability);
      totalPauseNanos += pauseNanos;
    }
    return sliceCount * SLICE_NANOS / (sliceCount * SLICE_NANOS + totalPauseNanos);
  }
}
