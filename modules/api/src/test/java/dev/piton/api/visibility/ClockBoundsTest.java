package dev.piton.api.visibility;

import static dev.piton.api.visibility.VisibilityFixtures.convertMillis;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ClockBoundsTest {
  private final ClockBounds bounds = new ClockBounds();

  @Test
  void allowsForTheLargestDrift() {
    bounds.addSample(0, 0, 0);

    assertThat(bounds.computeUpperBound(convertMillis(999))).isEqualTo(convertMillis(1000));
  }

  @Test
  void keepsTheTightestSampleOfAPeriod() {
    bounds.addSample(0, 50, 100);
    bounds.addSample(10, 50, 100);
    bounds.addSample(20, 70, 100);

    assertThat(bounds.computeUpperBound(100)).isEqualTo(141);
  }

  @Test
  void forgetsASampleAfterEightPeriods() {
    bounds.addSample(0, -convertMillis(100), 0);
    for (int period = 1; period <= 8; period++) {
      long nowNanos = convertMillis(250L * period);
      assertThat(bounds.computeUpperBound(nowNanos)).isLessThan(nowNanos);
      bounds.addSample(nowNanos, nowNanos, nowNanos);
    }

    assertThat(bounds.computeUpperBound(convertMillis(2000))).isEqualTo(convertMillis(2000));
  }
}
