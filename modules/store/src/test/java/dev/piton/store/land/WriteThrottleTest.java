package dev.piton.store.land;

import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import dev.piton.store.replication.StoreCounters;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class WriteThrottleTest {
  private static final int MIB = 1 << 20;

  private final WriteThrottle throttle = new WriteThrottle(new StoreCounters());
  private final AtomicLong rate = new AtomicLong(MIB);

  private boolean isRefused(int sizeBytes) {
    try {
      throttle.reserveBytes(sizeBytes);
      return false;
    } catch (PitonException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.OVERLOADED);
      return true;
    }
  }

  @Test
  void refusesLargeWritesBeforeSmallOnesUntilTheLimitEnds() {
    throttle.setRateSource(rate::get);

    waitUntil(() -> isRefused(MIB));
    assertThat(isRefused(1000)).isFalse();

    rate.set(Long.MAX_VALUE);
    waitUntil(() -> !isRefused(MIB) && !isRefused(1000 * MIB) && !isRefused(MIB));
  }

  @Test
  void delaysNothingWhileItsSourceHangs() {
    CompletableFuture<Long> response = new CompletableFuture<>();
    throttle.setRateSource(response::join);

    for (int index = 0; index < 100; index++) {
      assertThat(throttle.reserveBytes(MIB)).isZero();
    }
    response.complete(0L);
  }
}
