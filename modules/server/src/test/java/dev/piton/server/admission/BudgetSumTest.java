package dev.piton.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every kind of load at once, on a host's default heap, a server's and the smallest. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BudgetSumTest {
  private static final long STEP_BYTES = 512 << 10;

  private final List<FakeRequest> requests = new ArrayList<>();
  private AdmissionController controller;

  @AfterEach
  void finishRequests() {
    requests.forEach(FakeRequest::abort);
    controller.close();
  }

  private FakeRequest submitRequest(
      RequestClass requestClass, Duration timeout, Consumer<Ticket> work) {
    FakeRequest request = new FakeRequest(requestClass, "subject" + requests.size());
    request.timeout = timeout;
    request.work = work;
    requests.add(request);
    controller.submitRequest(request);
    return request;
  }

  /** Each rejection reduces the size, so that few requests fill a budget. Returns their number. */
  private int fillBudget(
      RequestClass requestClass, long heapBytes, ObjLongConsumer<Ticket> reserve) {
    int grantedCount = 0;
    for (long size = heapBytes / 32; size >= STEP_BYTES; ) {
      long sizeBytes = size;
      FakeRequest request =
          submitRequest(
              requestClass,
              Duration.ofSeconds(10),
              ticket -> {
                // A reservation that has to wait fails at once.
                ticket.extendDeadline(-Duration.ofSeconds(10).toNanos());
                reserve.accept(ticket, sizeBytes);
              });
      if (request.workResult.join().isEmpty()) {
        grantedCount++;
      } else {
        size /= 4;
      }
    }
    return grantedCount;
  }

  @ParameterizedTest
  @ValueSource(longs = {64 << 20, 256 << 20, 1 << 30})
  void budgetsTogetherHoldAtMostHalfOfTheHeapAndNoneIsShutOut(long heapBytes) {
    controller = AdmissionController.start(AdmissionLimits.of(32, heapBytes));
    HeapPool.Share connections = controller.getConnectionMemory();

    List<Integer> grantedCounts =
        List.of(
            fillBudget(RequestClass.LAND, heapBytes, Ticket::reserveRequestMemory),
            fillBudget(RequestClass.BULK, heapBytes, Ticket::reserveResponseMemory),
            fillBudget(RequestClass.BULK_MISS, heapBytes, Ticket::reserveResponseMemory),
            fillBudget(RequestClass.LARGE, heapBytes, Ticket::reserveResponseMemory),
            fillBudget(RequestClass.READ, heapBytes, Ticket::holdMemory),
            fillBudget(
                RequestClass.STREAM, heapBytes, (ticket, size) -> ticket.holdMemory(size / 2)));

    long reservedBytes =
        controller.getReservedBytes().values().stream().mapToLong(LongSupplier::getAsLong).sum();
    assertThat(reservedBytes + Math.min(heapBytes / 4, connections.getLimitBytes()))
        .isBetween(heapBytes * 7 / 16, heapBytes / 2);
    assertThat(connections.getLimitBytes()).isGreaterThanOrEqualTo(heapBytes / 32);
    assertThat(grantedCounts).allMatch(count -> count > 0);
  }

  @Test
  void checkoutsUseBothOfTheirBudgetsFully() {
    long heapBytes = 256 << 20;
    controller = AdmissionController.start(AdmissionLimits.of(32, heapBytes));
    controller.getConnectionMemory().addBytes(5000 * (8 << 10));

    fillBudget(RequestClass.BULK, heapBytes, Ticket::reserveResponseMemory);
    fillBudget(RequestClass.BULK_MISS, heapBytes, Ticket::reserveResponseMemory);

    assertThat(controller.getResponseMemory(RequestClass.BULK).getReservedBytes())
        .isEqualTo(controller.getResponseMemory(RequestClass.BULK_MISS).getReservedBytes())
        .isEqualTo(heapBytes / 8);
  }

  @Test
  void stalledHolderOfAnotherBudgetGivesWayToAWaiter() {
    controller = AdmissionController.start(AdmissionLimits.of(2, 256 << 20));
    Duration timeout = Duration.ofHours(1);
    FakeRequest holder =
        submitRequest(RequestClass.READ, timeout, ticket -> ticket.holdMemory(60 << 20));
    assertThat(holder.workResult.join()).isEmpty();
    holder.stallNanos = Long.MAX_VALUE;

    FakeRequest waiter =
        submitRequest(RequestClass.LAND, timeout, ticket -> ticket.reserveRequestMemory(60 << 20));

    assertThat(waiter.workResult.join()).isEmpty();
    assertThat(holder.finished).isCompletedWithValue(false);
  }
}
