package dev.piton.server.admission;

import static dev.piton.server.admission.RequestClass.LAND;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs closed-loop writers against one queue, on a manual clock. */
class ClassQueueTest {
  private static final AdmissionLimits LIMITS = AdmissionLimits.of(8, 8L << 30);
  private static final int WRITER_COUNT = 5000;
  private static final long STEP_NANOS = Duration.ofMillis(100).toNanos();
  private static final int STEP_COUNT = 200;

  @Test
  void lastingBacklogOfFourSecondsRejectsNoWrite() {
    assertThat(countRejections(WRITER_COUNT / 40)).isZero();
  }

  @Test
  void lastingBacklogOfTenSecondsRejectsWrites() {
    assertThat(countRejections(WRITER_COUNT / 100)).isPositive();
  }

  /** A writer submits its next request as soon as the previous one is started or rejected. */
  private static int countRejections(int startsPerStep) {
    try (AdmissionController controller = AdmissionController.start(LIMITS)) {
      ClassQueue queue = new ClassQueue(LAND, LIMITS);
      List<Ticket> expired = new ArrayList<>();
      long originNanos = System.nanoTime();
      for (int step = 0; step < STEP_COUNT; step++) {
        long nowNanos = originNanos + step * STEP_NANOS;
        while (queue.getQueuedCount() < WRITER_COUNT) {
          Ticket ticket = new Ticket(controller, new FakeRequest(LAND, "writers"));
          assertThat(queue.addRequest(ticket, nowNanos, LIMITS.maxQueued())).isNull();
        }
        for (int index = 0; index < startsPerStep; index++) {
          queue.takeRequest("writers");
        }
        queue.removeExpired(nowNanos, expired);
      }
      return expired.size();
    }
  }
}
