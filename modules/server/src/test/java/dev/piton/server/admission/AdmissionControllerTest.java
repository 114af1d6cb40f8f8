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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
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
  void failedStartOfThreadRejectsTheRequestAndFreesItsSlot() {
    AtomicBoolean isAtLimit = new AtomicBoolean();
    controller =
        AdmissionController.start(
            createLimits(1, 100, NEVER),
            task -> {
              if (isAtLimit.get()) {
                throw new OutOfMemoryError("unable to create native thread");
              }
              return Thread.ofPlatform().daemon().unstarted(task);
            });
    submitRequests(10, RequestClass.QUERY, "ci");
    assertThat(requests.getFirst().awaitDecision()).isTrue();

    isAtLimit.set(true);
    requests.getFirst().finished.complete(true);
    assertThat(requests.subList(1, 10)).noneMatch(FakeRequest::awaitDecision);
    for (int index = 0; index < 20; index++) {
      assertThat(submitRequest(RequestClass.QUERY, "ci").awaitDecision()).isFalse();
    }

    isAtLimit.set(false);
    assertThat(submitRequest(RequestClass.QUERY, "ci").awaitDecision()).isTrue();
    assertThat(submitRequest(READ, "ci").awaitDecision()).isTrue();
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
  void fullQueueRejectsTheSubjectWithTheLongestBacklog() {
    controller = AdmissionController.start(createLimits(1, 4, NEVER));
    submitRequests(5, BULK, "flood");
    FakeRequest other = submitRequest(BULK, "other");
    assertThat(requests.get(4).awaitDecision()).isFalse();
    assertThat(other.started).isNotDone();
    assertThat(controller.getQueuedCount(BULK)).isEqualTo(4);
  }

  @Test
  void backlogThatOutlastsBurstIsRejected() {
    controller = AdmissionController.start(createLimits(1, 100, Duration.ofMillis(100)));
    submitRequests(10, BULK, "ci");
    assertThat(requests.subList(1, 10)).noneMatch(FakeRequest::awaitDecision);
    requests.getFirst().finished.complete(true);
    assertThat(submitRequest(BULK, "ci").awaitDecision()).isTrue();
  }

  @Test
  void overloadShedsExpensiveClassesFirst() {
    controller = AdmissionController.start(createLimits(1, 100, Duration.ZERO));
    List<RequestClass> rejectedClasses = new CopyOnWriteArrayList<>();
    List<CompletableFuture<?>> rejections = new ArrayList<>();
    List<RequestClass> expected = List.of(RequestClass.QUERY, BULK, RequestClass.LAND, READ);
    for (RequestClass requestClass : expected) {
      submitRequest(requestClass, "ci").awaitDecision();
    }
    for (RequestClass requestClass : expected) {
      rejections.add(
          submitRequest(requestClass, "ci")
              .started
              .thenRun(() -> rejectedClasses.add(requestClass)));
    }
    rejections.forEach(CompletableFuture::join);
    assertThat(rejectedClasses).isEqualTo(expected);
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
  void memoryBudgetAdmitsOversizedRequestAloneAndRejectsAfterTimeout() {
    controller = AdmissionController.start(createLimits(1, 100, NEVER));
    MemoryBudget budget = controller.getRequestMemory();
    Ticket large = new Ticket(controller, new FakeRequest(BULK, "ci"));
    FakeRequest request = new FakeRequest(BULK, "other");
    request.timeout = Duration.ofMillis(100);
    Ticket small = new Ticket(controller, request);
    budget.reserveBytes(large, Long.MAX_VALUE);

    assertThatThrownBy(() -> budget.reserveBytes(small, 1))
        .isInstanceOfSatisfying(
            PitonException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.OVERLOADED));
    budget.releaseBytes(large);
    budget.reserveBytes(small, 1);
    assertThat(budget.getReservedBytes()).isEqualTo(1);
  }

  @Test
  void queuedRequestIsRejectedAtItsDeadline() {
    controller = AdmissionController.start(createLimits(1, 100, NEVER));
    submitRequest(BULK, "ci");

    assertThat(submitWork(Duration.ofMillis(100), _ -> {}).awaitDecision()).isFalse();
  }

  @Test
  void deferredResponseHoldsMemoryOnlyOnceItIsNotSmall() {
    controller = AdmissionController.start(AdmissionLimits.of(2, 256 << 20));
    Consumer<Ticket> smallMiss =
        ticket -> {
          ticket.deferResponseMemory(1 << 20);
          ticket.beginUpstreamWork();
          ticket.expectResponseBytes(10_000);
        };
    for (int count = 0; count < 100; count++) {
      assertThat(submitWork(NEVER, smallMiss).workResult.join()).isEmpty();
    }
    MemoryBudget budget = controller.getResponseMemory(RequestClass.BULK_MISS);
    assertThat(budget.getReservedBytes()).isZero();

    Consumer<Ticket> growth = ticket -> ticket.expectResponseBytes(100_000);
    assertThat(submitWork(NEVER, smallMiss.andThen(growth).andThen(growth)).workResult.join())
        .isEmpty();
    assertThat(budget.getReservedBytes()).isEqualTo(1 << 20);
  }

  @Test
  void missesLeaveTheirSlotsAndMemoryToHitsAndFailAsUnavailable() {
    controller = AdmissionController.start(createLimits(1, 100, NEVER));
    Consumer<Ticket> hit = ticket -> ticket.reserveResponseMemory(1000);
    Consumer<Ticket> miss = hit.andThen(Ticket::beginUpstreamWork);
    assertThat(submitWork(NEVER, miss).workResult.join()).isEmpty();
    FakeRequest queued = submitWork(NEVER, miss);

    assertThat(submitWork(Duration.ofSeconds(1), miss).workResult.join())
        .hasValue(ErrorCode.UNAVAILABLE);
    assertThat(submitWork(NEVER, hit).workResult.join()).isEmpty();
    assertThat(queued.workResult).isNotDone();
    requests.getFirst().finished.complete(true);
    assertThat(queued.workResult.join()).isEmpty();
  }

  @Test
  void largeResponsesLeaveTheirSlotsToSmallOnes() {
    controller = AdmissionController.start(createLimits(1, 100, NEVER));
    Consumer<Ticket> large = ticket -> ticket.expectResponseBytes(Ticket.LARGE_RESPONSE_BYTES + 1);
    assertThat(submitWork(NEVER, large).workResult.join()).isEmpty();
    FakeRequest second = submitWork(NEVER, large);

    assertThat(submitWork(NEVER, ticket -> ticket.expectResponseBytes(1)).workResult.join())
        .isEmpty();
    assertThat(second.workResult).isNotDone();
  }

  @Test
  void idleRequestsLendTheirSlotsUpToABoundAndTakeThemBack() {
    controller = AdmissionController.start(createLimits(1, 2, NEVER));
    CompletableFuture<String> main = new CompletableFuture<>();
    for (int index = 0; index < 3; index++) {
      assertThat(submitWork(NEVER, ticket -> ticket.awaitWhileIdle(main, "main")).awaitDecision())
          .isTrue();
    }
    var rejection =
        CompletableFuture.anyOf(
            requests.stream().map(request -> request.workResult).toArray(CompletableFuture[]::new));
    assertThat(rejection.join()).isEqualTo(Optional.of(ErrorCode.UNAVAILABLE));
    assertThat(submitRequest(BULK, "ci").awaitDecision()).isTrue();
    assertThat(controller.getIdleCount()).isEqualTo(2);

    main.complete("tip");
    while (controller.getQueuedCount(BULK) < 2) {
      LockSupport.parkNanos(1_000_000);
    }
    assertThat(controller.getRunningCount(BULK)).isEqualTo(1);
    requests.forEach(request -> request.finished.complete(true));
    assertThat(requests).filteredOn(request -> request.workResult.join().isEmpty()).hasSize(3);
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

  private FakeRequest submitWork(Duration timeout, Consumer<Ticket> work) {
    FakeRequest request = new FakeRequest(BULK, "ci");
    request.timeout = timeout;
    request.work = work;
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
