package dev.piton.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest {
  @ParameterizedTest
  @ValueSource(ints = {-600, 600})
  void storesTimeReplacesWrongClock(int skewSeconds) {
    Instant storesTime = Instant.parse("2030-01-01T00:00:00Z");
    Instant localTime = storesTime.plusSeconds(skewSeconds);
    ClusterClock clock = new ClusterClock();
    assertThat(clock.correctTime(localTime)).isEqualTo(localTime);
    assertThat(clock.findClusterTime()).isEmpty();

    clock.recordTime(storesTime);

    assertThat(clock.correctTime(localTime)).isBetween(storesTime, storesTime.plusSeconds(300));
  }
}
