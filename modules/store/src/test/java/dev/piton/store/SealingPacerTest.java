package dev.piton.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class SealingPacerTest {
  private final List<Duration> pauses = new ArrayList<>();
  private boolean shouldPace = true;
  private long wallNanos;
  private long cpuNanos;
  private final SealingPacer pacer =
      new SealingPacer(
          () -> shouldPace,
          () -> wallNanos,
          () -> cpuNanos,
          pause -> {
            pauses.add(pause);
            wallNanos += pause.toNanos();
          });

  private void runStep(Duration cpuTime, Duration waitTime) {
    cpuNanos += cpuTime.toNanos();
    wallNanos += cpuTime.plus(waitTime).toNanos();
    pacer.pauseIfDue();
  }

  @Test
  void pacedWorkUsesItsFractionOfACore() {
    for (int step = 0; step < 1000; step++) {
      runStep(SealingPacer.SLICE.dividedBy(10), Duration.ZERO);
    }

    assertThat(pauses).hasSize(100);
    assertThat(wallNanos).isEqualTo(SealingPacer.WALL_TO_CPU_RATIO * cpuNanos);
  }

  @Test
  void starvedThreadDoesNotPause() {
    runStep(SealingPacer.SLICE, SealingPacer.SLICE.multipliedBy(SealingPacer.WALL_TO_CPU_RATIO));

    assertThat(pauses).isEmpty();
  }

  @Test
  void pauseAfterALongStepIsBounded() {
    runStep(Duration.ofMinutes(1), Duration.ZERO);

    assertThat(pauses).containsExactly(SealingPacer.MAX_PAUSE);
  }

  @Test
  void onlyUnpacedTasksUseThePool() {
    List<String> events = new ArrayList<>();
    Executor executor = pacer.wrapExecutor(_ -> events.add("pool"));
    runStep(SealingPacer.SLICE, Duration.ZERO);
    executor.execute(() -> events.add("inline"));
    shouldPace = false;
    runStep(SealingPacer.SLICE, Duration.ZERO);
    executor.execute(() -> events.add("inline"));

    assertThat(events).containsExactly("inline", "pool");
    assertThat(pauses).hasSize(1);
  }
}
