package dev.piton.sim.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LoadDriverTest {
  @Test
  void openLoopRunsEveryDueOperationAndCountsLatencyFromItsDueTime() throws Exception {
    // One worker needs at least 100 ms for the 10 operations that are due within 10 ms.
    LoadDriver.Result result =
        LoadDriver.runOpenLoop(
            1,
            1000,
            Duration.ofMillis(10),
            (_, _) -> {
              Thread.sleep(10);
              return true;
            });

    assertThat(result.latencies().getCount()).isEqualTo(10);
    assertThat(result.latencies().getPercentileMillis(100)).isGreaterThan(90);
  }

  @Test
  void closedLoopRunsEachWorkerOnceAndOmitsAbandonedOperations() throws Exception {
    LoadDriver.Result result =
        LoadDriver.runClosedLoop(4, Duration.ofNanos(1), (workerIndex, _) -> workerIndex > 0);

    assertThat(result.latencies().getCount()).isEqualTo(3);
  }

  @Test
  void firstFailureEndsTheOtherWorkers() {
    assertThatThrownBy(() ->
            LoadDriver.runClosedLoop(
                2,
                Duration.ofDays(1),
                (workerIndex, _) -> {
                  if (workerIndex == 1) {
                    throw new IOException("worker_index=1 failed");
                  }
                  return true;
                }))
        .hasMessageContaining("worker_index=1 failed");
  }
}
