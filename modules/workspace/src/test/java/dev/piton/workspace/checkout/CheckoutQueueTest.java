package dev.piton.workspace.checkout;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CheckoutQueueTest {
  private static final Duration SHORT = Duration.ofMillis(50);
  private static final Duration LONG = Duration.ofHours(1);

  private static Duration timeAcquisitions(CheckoutQueue queue, int count) {
    long startNanos = System.nanoTime();
    for (int index = 0; index < count; index++) {
      queue.acquirePermit();
    }
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  @Test
  void stalledCheckoutLosesItsPermit() {
    assertThat(timeAcquisitions(new CheckoutQueue(1, SHORT, LONG), 3))
        .isGreaterThanOrEqualTo(SHORT.multipliedBy(2));
  }

  @Test
  void largeCheckoutLosesItsPermit() {
    CheckoutQueue queue = new CheckoutQueue(1, LONG, LONG);
    queue.acquirePermit().recordProgress(10_000, 0);
    queue.acquirePermit().recordProgress(1, 1 << 30);

    assertThat(timeAcquisitions(queue, 1)).isLessThan(LONG);
  }

  @Test
  void repeatedReleaseFreesOnePermitAndTheWaitIsBounded() {
    CheckoutQueue queue = new CheckoutQueue(1, LONG, SHORT);
    CheckoutQueue.Permit permit = queue.acquirePermit();
    permit.close();
    permit.close();

    assertThat(timeAcquisitions(queue, 2)).isGreaterThanOrEqualTo(SHORT);
  }
}
