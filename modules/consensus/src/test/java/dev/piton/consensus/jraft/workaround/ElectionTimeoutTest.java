package dev.piton.consensus.jraft.workaround;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ElectionTimeoutTest {
  private final ElectionTimeout timeout = new ElectionTimeout(Duration.ofMillis(500));
  private long term = 40;
  private long nowNanos;

  @Test
  void staysAtItsBaseWhileFailoversAreSecondsApart() {
    for (int failover = 0; failover < 20; failover++) {
      runTerm(6);
      assertThat(timeout.getMillis()).isEqualTo(500);
    }
  }

  @Test
  void growsThreefoldWhileTermsAreShortAndThenReturns() {
    for (int failover = 0; failover < 20; failover++) {
      runTerm(2);
    }
    assertThat(timeout.getMillis()).isEqualTo(1500);

    runTerm(27);

    assertThat(timeout.getMillis()).isEqualTo(500);
  }

  private void runTerm(int seconds) {
    term++;
    for (int check = 0; check < 10 * seconds; check++) {
      timeout.recordTerm(term, nowNanos);
      nowNanos += Duration.ofMillis(100).toNanos();
    }
  }

  @Test
  void handoversLeaveTheTimeoutUnchanged() {
    var unchanged = new ElectionTimeout(Duration.ofMillis(500));
    for (long term = 1; term < 20; term++) {
      unchanged.recordHandover(term);
      unchanged.recordTerm(term, term);
    }

    assertThat(unchanged.getMillis()).isEqualTo(500);
  }
}
