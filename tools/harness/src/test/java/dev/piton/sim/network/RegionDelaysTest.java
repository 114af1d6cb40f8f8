package dev.piton.sim.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RegionDelaysTest {
  @Test
  void asymmetricPathReplacesTheRoundTripOfItsRegionOnly() {
    RegionDelays delays =
        new RegionDelays(
            Duration.ofNanos(80),
            Map.of(1, new RegionDelays.OneWayDelays(Duration.ofNanos(10), Duration.ofNanos(50))));

    assertThat(delays.getDelayNanos(1, 0)).isEqualTo(10);
    assertThat(delays.getDelayNanos(0, 1)).isEqualTo(50);
    assertThat(delays.getDelayNanos(1, 1)).isZero();
    assertThat(delays.getDelayNanos(2, 0)).isEqualTo(40);
    assertThat(delays.getRoundTrip(1)).hasNanos(60);
  }
}
