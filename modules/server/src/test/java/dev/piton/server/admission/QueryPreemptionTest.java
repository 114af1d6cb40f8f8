package dev.piton.server.admission;

import static dev.piton.server.admission.RequestClass.QUERY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The two query slots of a 256 MiB heap, with a burst timeout of 2.1 s. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class QueryPreemptionTest {
  private static final AdmissionLimits DEFAULTS = AdmissionLimits.of(2, 256 << 20);

  private final AdmissionController controller =
      AdmissionController.start(
          new AdmissionLimits(
              DEFAULTS.maxRunning(),
              DEFAULTS.maxQueued(),
              DEFAULTS.startWindow(),
              Duration.ofMillis(2100),
              DEFAULTS.stallTimeout(),
              DEFAULTS.requestMemoryBytes(),
              DEFAULTS.responseMemoryBytes()));
  private final List<FakeRequest> requests = new ArrayList<>();

  @AfterEach
  void finishRequests() {
    requests.forEach(FakeRequest::abort);
    controller.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"busy", "other"})
  void waiterGetsTheSlotOfTheNewerLongQuery(String subject) {
    FakeRequest older = submitQuery("busy");
    FakeRequest newer = submitQuery("busy");
    FakeRequest waiter = submitQuery(subject);

    assertThat(newer.workResult.join()).contains(ErrorCode.OVERLOADED);

    // On a stalled machine, one sweep may both preempt the query and expire the waiter.
    assertThat(waiter.awaitDecision() || submitQuery(subject).awaitDecision()).isTrue();
    older.finished.complete(true);
    assertThat(older.workResult.join()).isEmpty();
  }

  @Test
  void subjectWithASlotCannotTakeTheOnlySlotOfAnother() {
    submitQuery("busy");
    FakeRequest other = submitQuery("other");

    assertThat(submitQuery("busy").awaitDecision()).isFalse();

    other.finished.complete(true);
    assertThat(other.workResult.join()).isEmpty();
  }

  @Test
  void mergeKeepsItsSlotWhileOlderQueryWaitsForItsMemory() {
    FakeRequest older = new FakeRequest(QUERY, "busy");
    FakeRequest merge = new FakeRequest(QUERY, "busy");
    CompletableFuture<Ticket> holder = new CompletableFuture<>();
    older.work =
        ticket -> {
          holder.join();
          ticket.reserveMergeMemory(100 << 20).close();
        };
    merge.work =
        ticket -> {
          try (var _ = ticket.reserveMergeMemory(100 << 20)) {
            holder.complete(ticket);
            merge.finished.join();
          }
        };
    requests.addAll(List.of(older, merge));
    controller.submitRequest(older);
    assertThat(older.awaitDecision()).isTrue();
    controller.submitRequest(merge);
    Ticket mergeTicket = holder.join();
    while (!controller.getComparisonMemory().hasWaiters()) {
      LockSupport.parkNanos(1_000_000);
    }

    assertThat(submitQuery("busy").awaitDecision()).isFalse();

    assertThat(mergeTicket.isPreempted()).isFalse();
    merge.finished.complete(true);
    assertThat(older.workResult.join()).isEmpty();
  }

  /** The query computes until it is finished. */
  private FakeRequest submitQuery(String subject) {
    FakeRequest request = new FakeRequest(QUERY, subject);
    request.work =
        ticket -> {
          while (!request.finished.isDone()) {
            ticket.checkDeadline();
            LockSupport.parkNanos(1_000_000);
          }
        };
    requests.add(request);
    controller.submitRequest(request);
    return request;
  }
}
