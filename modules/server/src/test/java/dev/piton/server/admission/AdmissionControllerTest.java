package dev.piton.server.admission;

import static dev.piton.server.admission.RequestClass.BULK;
import static dev.piton.server.admission.RequestClass.READ;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piton.model.ErrorCode;
import dev.piton.model.PitonException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AdmissionControllerTest {
  private static final Duration NEVER = Duration.ofHours(1);

  private final List<FakeRequest> requests = new ArrayList<>();
  private AdmissionController controller;

  @AfterEach
  void finishRequests() {
    requests.forEach(FakeRequest::abort);
    controller.close();
  }

  @Test
  void burstOfOneSubjectQueuesAndIsServed() {
    controller = AdmissionController.start(AdmissionLimits.of(1, 256 << 20));
    submitRequests(5000, BULK, "ci");
    requests.forEach(request -> request.finished.complete(true));
    assertThat(requests).allMatch(FakeRequest::awaitDecision);
  }

  @Test
  void floodLeavesSlotsForOtherSubjectsAndClasses() {
    controller = AdmissionController.start(createLimits(8, 100, NEVER));
    submitRequests(50, BULK, "flood");
    assertThat(submitRequest(BULK, "other").awaitDecision()).isTrue();
    assertThat(submitRequest(READ, "flood").awaitDecision()).isTrue();
    assertThat(controller.getRunningCount(BULK)).isLessThanOrEqualTo(8);
  }

  @Test
  void subjectsTakeTurns() {
    controller = AdmissionController.start(createLimits(1, 100, NEVER));
    submitRequests(50, BULK, "flood");
    FakeRequest other = submitRequest(BULK, "other");
    requests.get(0).finished.complete(true);
    requests.get(1).finished.complete(true);
    assertThat(other.awaitDecision()).isTrue();
    assertThat(requests.get(2).started).isNotDone();
  }

  @Test
  void fullQueueRefusesTheSubjectWithTheLongestBacklog() {
    controller = AdmissionController.start(createLimits(1, 4, NEVER));
    submitRequests(5, BULK, "flood");
    FakeRequest other = submitRequest(BULK, "other");
    assertThat(requests.get(4).awaitDecision()).isFalse();
    assertThat(other.started).isNotDone();
    assertThat(controller.getQueuedCount(BULK)).isEqualTo(4);
  }

  @Test
  void backlogThatOutlastsBurstIsRefused() {
    controller = AdmissionController.start(createLimits(1, 100, Duration.ofMillis(100)));
    submitRequests(10, BULK, "ci");
    assertThat(requests.subList(1, 10)).noneMatch(FakeRequest::awaitDecision);
    requests.getFirst().finished.complete(true);
    assertThat(submitRequest(BULK, "ci").awaitDecision()).isTrue();
  }

  @Test
  void overloadShedsExpensiveClassesFirst() {
    controller = AdmissionController.start(createLimits(1, 100, Duration.ZERO));
    List<RequestClass> refusedClasses = new CopyOnWriteArrayList<>();
    List<CompletableFuture<?>> refusals = new ArrayList<>();
    List<RequestClass> expected = List.of(RequestClass.QUERY, BULK, RequestClass.LAND, READ);
    for (RequestClass requestClass : expected) {
      submitRequest(requestClass, "ci").awaitDecision();
    }
    for (RequestClass requestClass : expected) {
      refusals.add(
          submitRequest(requestClass, "ci")
              .started
              .thenRun(() -> refusedClasses.add(requestClass)));
    }
    refusals.forEach(CompletableFuture::join);
    assertThat(refusedClasses).isEqualTo(expected);
  }

  @Test
  void stalledRequestIsAbortedOnlyWhenAnotherWaits() throws InterruptedException {
    controller = AdmissionController.start(createLimits(1, 100, NEVER));
    FakeRequest stalled = submitRequest(BULK, "ci");
    stalled.stallNanos = Long.MAX_VALUE;
    Thread.sleep(200);
    assertThat(stalled.finished).isNotDone();
    assertThat(submitRequest(BULK, "ci").awaitDecision()).isTrue();
    assertThat(stalled.finished).isCompletedWithValue(false);
  }

  @Test
  void memoryBudgetAdmitsOversizedRequestAloneAndRefusesAfterTimeout() {
    controller = AdmissionController.start(createLimits(1, 100, Duration.ofMillis(100)));
    MemoryBudget budget = controller.getRequestMemory();
    FakeRequest large = new FakeRequest(BULK, "ci");
    FakeRequest small = new FakeRequest(BULK, "other");
    budget.reserveBytes(large, Long.MAX_VALUE);
    assertThatThrownBy(() -> budget.reserveBytes(small, 1))
        .isInstanceOfSatisfying(
            PitonException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.OVERLOADED));
    budget.releaseBytes(large);
    budget.reserveBytes(small, 1);
    assertThat(budget.getReservedBytes()).isEqualTo(1);
  }

  private static AdmissionLimits createLimits(
      int maxRunning, int maxQueued, Duration burstTimeout) {
    Map<RequestClass, Integer> running =
        Stream.of(RequestClass.values()).collect(Collectors.toMap(each -> each, _ -> maxRunning));
    return new AdmissionLimits(
        running, maxQueued, 4, burstTimeout, Duration.ofSeconds(1), 1000, 1000);
  }

  private FakeRequest submitRequest(RequestClass requestClass, String subject) {
    FakeRequest request = new FakeRequest(requestClass, subject);
    requests.add(request);
    controller.submitRequest(request);
    return request;
  }

  private void submitRequests(int count, RequestClass requestClass, String subject) {
    for (int index = 0; index < count; index++) {
      submitRequest(requestClass, subject);
    }
  }
}
