package dev.piton.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.RequestWaits.Cause;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RequestWaitsTest {
  private static final Duration WAIT = Duration.ofMillis(2);

  @Test
  void nestedWaitCountsForTheOuterCause() {
    RequestWaits waits = new RequestWaits();

    ScopedValue.where(RequestWaits.CURRENT, waits)
        .run(() -> {
          try (RequestWaits.Timer _ = RequestWaits.startTimer(Cause.MAIN)) {
            sleepFor(Cause.UPSTREAM);
            sleepFor(Cause.UPSTREAM);
          }
          sleepFor(Cause.CLIENT);
        });
    sleepFor(Cause.ADMISSION);

    assertThat(waits.getNanos(Cause.MAIN)).isGreaterThanOrEqualTo(2 * WAIT.toNanos());
    assertThat(waits.getNanos(Cause.CLIENT)).isGreaterThanOrEqualTo(WAIT.toNanos());
    assertThat(waits.getNanos(Cause.UPSTREAM)).isZero();
    assertThat(waits.getNanos(Cause.ADMISSION)).isZero();
  }

  private static void sleepFor(Cause cause) {
    try (RequestWaits.Timer _ = RequestWaits.startTimer(cause)) {
      Deadline.after(WAIT).sleepUntilExpired();
    }
  }
}
