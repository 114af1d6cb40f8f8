package dev.piton.server.admission;

import static dev.piton.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.RequestContext;
import dev.piton.cache.upstream.SharedLoads;
import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OfferedSlotsTest {
  private final AtomicInteger startedWaitCount = new AtomicInteger();
  private final AtomicInteger leakedInterruptCount = new AtomicInteger();

  @Test
  void missesWithoutResponseGiveTheirSlotsToOthersAndReclaimThem() {
    AdmissionLimits limits = AdmissionLimits.of(2, 16 << 20);
    CompletableFuture<Void> response = new CompletableFuture<>();
    List<FakeRequest> requests = new ArrayList<>();
    AtomicInteger waitingCount = new AtomicInteger();
    try (AdmissionController controller = AdmissionController.start(limits)) {
      while (requests.size() < 3 * limits.getMaxRunning(RequestClass.READ_MISS)) {
        FakeRequest request = new FakeRequest(RequestClass.READ, "ci");
        request.work =
            ticket -> {
              ticket.beginUpstreamWork();
              ticket.offerSlot();
              waitingCount.incrementAndGet();
              response.join();
              ticket.reclaimSlot();
            };
        request.finished.complete(true);
        requests.add(request);
        controller.submitRequest(request);
      }

      waitUntil(() -> waitingCount.get() == requests.size());
      response.complete(null);

      assertThat(requests).allMatch(request -> request.workResult.join().isEmpty());
      waitUntil(() -> controller.getRunningCount(RequestClass.READ_MISS) == 0);
    }
  }

  @Test
  void missesPastTheIdleLimitFailOnlyInAnOutage() {
    AdmissionLimits limits = AdmissionLimits.of(2, 16 << 20);
    long capacity =
        limits.getMaxIdleMissCount()
            + AdmissionLimits.getSubjectShare(limits.getMaxRunning(RequestClass.READ_MISS));
    CompletableFuture<Boolean> firstResponse = new CompletableFuture<>();
    CompletableFuture<Boolean> response = new CompletableFuture<>();
    try (AdmissionController controller = AdmissionController.start(limits)) {
      submitMiss(controller, "ci", firstResponse);
      waitUntil(() -> startedWaitCount.get() == 1);
      List<FakeRequest> flood =
          Stream.generate(() -> submitMiss(controller, "ci", response))
              .limit(capacity + 9)
              .toList();
      waitUntil(() ->
          startedWaitCount.get() == capacity
              && controller.getQueuedCount(RequestClass.READ_MISS) == 10);
      FakeRequest slow = submitMiss(controller, "other", response);
      waitUntil(() -> startedWaitCount.get() == capacity + 1);
      FakeRequest servable = submitMiss(controller, "ci", CompletableFuture.completedFuture(true));
      assertThat(flood).noneMatch(request -> request.workResult.isDone());

      firstResponse.completeExceptionally(PitonException.unavailable("timeout"));

      assertThat(servable.workResult.join()).isEmpty();
      response.complete(true);
      assertThat(slow.workResult.join()).isEmpty();
      assertThat(flood).anyMatch(request -> request.workResult.join().isPresent());
      waitUntil(() -> controller.getRunningCount(RequestClass.READ_MISS) == 0);
      assertThat(leakedInterruptCount).hasValue(0);
    }
  }

  @Test
  void missesInAnOutageDisplaceTheOldestOfTheirSubject() {
    AdmissionLimits limits = AdmissionLimits.of(2, 16 << 20);
    CompletableFuture<Boolean> response = new CompletableFuture<>();
    CompletableFuture<Boolean> lateResponse = new CompletableFuture<>();
    try (AdmissionController controller = AdmissionController.start(limits)) {
      List<FakeRequest> flood = fillIdleMisses(controller, response);

      // No miss has failed yet, so only the length of their waits shows the outage.
      FakeRequest servable = submitMiss(controller, "ci", lateResponse);
      waitUntil(() -> startedWaitCount.get() == flood.size() + 1);
      assertThat(flood.get(1).workResult.join()).contains(ErrorCode.UNAVAILABLE);
      lateResponse.complete(true);

      assertThat(servable.workResult.join()).isEmpty();
      response.complete(true);
      assertThat(flood.getFirst().workResult.join()).isEmpty();
      assertThat(leakedInterruptCount).hasValue(0);
    }
  }

  @Test
  void idleMissesAndConnectionsShortenTheQueueOfMisses() {
    AdmissionLimits limits = AdmissionLimits.of(2, 16 << 20);
    CompletableFuture<Boolean> response = new CompletableFuture<>();
    try (AdmissionController controller = AdmissionController.start(limits)) {
      controller.getConnectionMemory().addBytes(limits.getConnectionMemoryBytes());
      List<FakeRequest> flood =
          Stream.generate(() -> submitMiss(controller, "ci", response))
              .limit(limits.maxQueued())
              .toList();

      waitUntil(() ->
          flood.stream().filter(request -> !request.workResult.isDone()).count()
              < limits.maxQueued() / 2);
      assertThat(flood)
          .filteredOn(request -> request.workResult.isDone())
          .allMatch(request -> request.workResult.join().isPresent());
      assertThat(controller.getOfferedSlots().getTakenCount()).isLessThan(limits.maxQueued() / 4);
      response.complete(true);
    }
  }

  @Test
  void retryOfAFailedMissStaysOutOfItsSubjectsQueue() {
    AdmissionLimits limits = AdmissionLimits.of(2, 16 << 20);
    int failedHash = 1;
    int otherHash = 2;
    CompletableFuture<Boolean> failure = new CompletableFuture<>();
    CompletableFuture<Boolean> response = CompletableFuture.completedFuture(true);
    CompletableFuture<Boolean> slotRelease = new CompletableFuture<>();
    try (AdmissionController controller = AdmissionController.start(limits)) {
      FakeRequest failed = submitMiss(controller, "ci", failedHash, failure);
      waitUntil(() -> startedWaitCount.get() == 1);
      long slotCount =
          AdmissionLimits.getSubjectShare(limits.getMaxRunning(RequestClass.READ_MISS));
      for (int index = 0; index <= slotCount; index++) {
        FakeRequest holder = new FakeRequest(RequestClass.READ, "ci");
        holder.work =
            ticket -> {
              ticket.beginUpstreamWork();
              startedWaitCount.incrementAndGet();
              slotRelease.join();
            };
        holder.finished.complete(true);
        controller.submitRequest(holder);
      }
      waitUntil(() ->
          startedWaitCount.get() == 1 + slotCount
              && controller.getQueuedCount(RequestClass.READ_MISS) == 1);
      failure.completeExceptionally(PitonException.unavailable("timeout"));
      assertThat(failed.workResult.join()).contains(ErrorCode.UNAVAILABLE);

      FakeRequest retry = submitMiss(controller, "ci", failedHash, response);
      waitUntil(() ->
          retry.workResult.isDone() || controller.getQueuedCount(RequestClass.READ_MISS) == 2);
      FakeRequest servable = submitMiss(controller, "ci", otherHash, response);
      waitUntil(() -> controller.getQueuedCount(RequestClass.READ_MISS) >= 2);
      assertThat(submitMiss(controller, "other", failedHash, response).workResult.join()).isEmpty();
      slotRelease.complete(true);

      assertThat(retry.workResult.join()).contains(ErrorCode.UNAVAILABLE);
      assertThat(servable.workResult.join()).isEmpty();
      assertThat(submitMiss(controller, "ci", failedHash, response).workResult.join()).isEmpty();
    }
  }

  /** Returns the misses that fill the idle limit and the slots; the first two are the oldest. */
  private List<FakeRequest> fillIdleMisses(
      AdmissionController controller, CompletableFuture<Boolean> response) {
    AdmissionLimits limits = controller.getLimits();
    long capacity =
        limits.getMaxIdleMissCount()
            + AdmissionLimits.getSubjectShare(limits.getMaxRunning(RequestClass.READ_MISS));
    List<FakeRequest> flood = new ArrayList<>();
    while (flood.size() < capacity) {
      flood.add(submitMiss(controller, "ci", response));
      if (flood.size() <= 2) {
        waitUntil(() -> startedWaitCount.get() == flood.size());
      }
    }
    waitUntil(() -> startedWaitCount.get() == capacity);
    return flood;
  }

  private FakeRequest submitMiss(
      AdmissionController controller, String subject, CompletableFuture<Boolean> response) {
    return submitMiss(controller, subject, null, response);
  }

  private FakeRequest submitMiss(
      AdmissionController controller,
      String subject,
      @Nullable Integer missesHash,
      CompletableFuture<Boolean> response) {
    FakeRequest request = new FakeRequest(RequestClass.READ, subject);
    request.work =
        ticket -> {
          if (missesHash == null) {
            ticket.beginUpstreamWork();
          } else {
            ticket.beginUpstreamWork(missesHash);
          }
          ticket.offerSlot();
          startedWaitCount.incrementAndGet();
          try {
            ScopedValue.where(RequestContext.CURRENT, ticket)
                .run(() -> SharedLoads.joinLoad(response, ticket.getDeadline(), "a response"));
          } finally {
            leakedInterruptCount.addAndGet(Thread.interrupted() ? 1 : 0);
          }
        };
    request.finished.complete(true);
    controller.submitRequest(request);
    return request;
  }
}
