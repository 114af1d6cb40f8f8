package dev.piton.consensus.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerClocksTest {
  private static final List<String> VOTER_IDS = List.of("a", "b", "c");
  private static final long TIME_MILLIS = 1_800_000_000_000L;
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final Duration SKEW = Duration.ofDays(40);

  private final PeerClocks clocks = new PeerClocks("b");

  @Test
  void latestTimeNeedsAMajorityOfClocksButNoAgreement() {
    PeerClocks sampled = new PeerClocks("a");
    List<String> voterIds = List.of("a", "b", "c");
    assertThat(sampled.findLatestTime(voterIds, 1000, 0)).isEmpty();

    sampled.recordSample("b", 900_000, 0, 0);

    assertThat(sampled.findLatestTime(voterIds, 1000, 60_000_000_000L))
        .contains(Instant.ofEpochMilli(960_000));
  }

  @Test
  void localStepInEitherDirectionIsDetectedWithoutAnotherProbe() {
    clocks.recordSample("a", TIME_MILLIS, 0, 0);
    clocks.recordSample("c", TIME_MILLIS + 3000, 0, 0);

    for (Duration skew : List.of(Duration.ZERO, SKEW, SKEW.negated())) {
      assertThat(clocks.findSkew(VOTER_IDS, TIME_MILLIS + 1000 + skew.toMillis(), SECOND_NANOS))
          .contains(skew);
    }
  }

  @Test
  void oneSkewedPeerLeavesTheTimeInDoubtUntilAnotherResponds() {
    clocks.recordSample("a", TIME_MILLIS + SKEW.toMillis(), 0, 0);
    assertThat(clocks.findSkew(VOTER_IDS, TIME_MILLIS, 0)).isEmpty();

    clocks.recordSample("c", TIME_MILLIS - 9000, 0, 0);
    assertThat(clocks.findSkew(VOTER_IDS, TIME_MILLIS, 0)).contains(Duration.ZERO);
  }

  @Test
  void oldAndSlowSamplesDoNotCount() {
    clocks.recordSample("a", TIME_MILLIS, 0, 0);
    clocks.recordSample("c", TIME_MILLIS + 10_000, 8 * SECOND_NANOS, 11 * SECOND_NANOS);

    assertThat(clocks.findSkew(VOTER_IDS, TIME_MILLIS + 11_000, 11 * SECOND_NANOS)).isEmpty();
  }

  @Test
  void singleVoterIsItsOwnMajority() {
    assertThat(clocks.findSkew(List.of("b"), TIME_MILLIS, 0)).contains(Duration.ZERO);
  }
}
