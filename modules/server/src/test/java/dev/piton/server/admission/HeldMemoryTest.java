package dev.piton.server.admission;

import static dev.piton.server.admission.RequestClass.BULK;
import static dev.piton.server.admission.RequestClass.QUERY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.model.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The result memory of a 256 MiB heap, which is 32 MiB. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HeldMemoryTest {
  private static final long LARGE_BYTES = 20 << 20;

  private final AdmissionController controller =
      AdmissionController.start(AdmissionLimits.of(2, 256 << 20));
  private final List<FakeRequest> requests = new ArrayList<>();

  @AfterEach
  void finishRequests() {
    requests.forEach(FakeRequest::abort);
    controller.close();
  }

  @Test
  void readThatFindsTheMemoryInUseWaitsAndRepeatsWhileSmallOnesPass() {
    FakeRequest holder = submitRequest(BULK, ticket -> ticket.holdMemory(LARGE_BYTES));
    assertThat(holder.workResult.join()).isEmpty();
    assertThat(submitRequest(BULK, ticket -> ticket.holdMemory(LARGE_BYTES)).workResult.join())
        .contains(ErrorCode.OVERLOADED);

    CompletableFuture<Boolean> firstFailure = new CompletableFuture<>();
    FakeRequest waiter =
        submitRequest(
            BULK,
            ticket ->
                ticket.computeWithMemory(() -> {
                  try {
                    ticket.holdMemory(LARGE_BYTES);
                    return true;
                  } finally {
                    firstFailure.complete(true);
                  }
                }));
    firstFailure.join();
    assertThat(submitRequest(BULK, ticket -> ticket.holdMemory(512 << 10)).workResult.join())
        .isEmpty();
    assertThat(waiter.workResult).isNotDone();

    holder.stallNanos = Long.MAX_VALUE;
    assertThat(waiter.workResult.join()).isEmpty();
    assertThat(holder.finished.join()).as("the holder finished by itself").isFalse();
  }

  @Test
  void resultThatCannotFitBesideItsOwnRequestIsTooLarge() {
    FakeRequest request =
        submitRequest(
            BULK,
            ticket -> {
              ticket.addParsedBytes(48 << 20);
              ticket.computeWithMemory(() -> {
                ticket.holdMemory(36 << 20);
                return true;
              });
            });

    assertThat(request.workResult.join()).contains(ErrorCode.TOO_LARGE);
  }

  @Test
  void resultPastTheLimitIsTooLarge() {
    for (RequestClass requestClass : List.of(BULK, QUERY)) {
      assertThat(
              submitRequest(requestClass, ticket -> ticket.holdMemory(65 << 20)).workResult.join())
          .contains(ErrorCode.TOO_LARGE);
    }
  }

  @Test
  void nestedComparisonFailsWhileAnotherMergeHoldsTheBudget() {
    FakeRequest holder = submitRequest(BULK, ticket -> ticket.reserveMergeMemory(8 << 20));
    assertThat(holder.workResult.join()).isEmpty();

    assertThat(submitMerge(8 << 20, 512 << 10).workResult.join()).isEmpty();
    assertThat(submitMerge(8 << 20, 2 << 20).workResult.join()).contains(ErrorCode.OVERLOADED);
    assertThat(controller.getComparisonMemory().getReservedBytes()).isEqualTo(8 << 20);
  }

  @Test
  void mergeGrowsOnlyIntoFreeMemory() {
    assertThat(submitRequest(BULK, ticket -> ticket.reserveMergeMemory(8 << 20)).workResult.join())
        .isEmpty();
    List<Boolean> results = new ArrayList<>();

    FakeRequest merge =
        submitRequest(
            BULK,
            ticket -> {
              try (var _ = ticket.reserveMergeMemory(0)) {
                for (long sizeMib : List.of(8L, 100L, 200L)) {
                  results.add(ticket.tryGrowMergeMemory(sizeMib << 20));
                }
              }
            });

    assertThat(merge.workResult.join()).contains(ErrorCode.TOO_LARGE);
    assertThat(results).containsExactly(true, false);
    assertThat(controller.getComparisonMemory().getReservedBytes()).isEqualTo(8 << 20);
  }

  @Test
  void singleMergeMayExceedTheBudget() {
    assertThat(submitMerge(8 << 20, 16 << 20).workResult.join()).isEmpty();
    assertThat(submitMerge(150 << 20, 16 << 20).workResult.join()).isEmpty();
    assertThat(controller.getComparisonMemory().getReservedBytes()).isZero();
  }

  @Test
  void computationEndsAtItsDeadline() {
    FakeRequest request = new FakeRequest(BULK, "subject");
    request.timeout = Duration.ofMillis(20);
    request.work =
        ticket -> {
          ticket.getDeadline().sleepUntilExpired();
          ticket.checkDeadline();
        };
    requests.add(request);
    controller.submitRequest(request);
    assertThat(request.workResult.join()).contains(ErrorCode.UNAVAILABLE);
  }

  private FakeRequest submitMerge(long mergeBytes, long contentBytes) {
    return submitRequest(
        BULK,
        ticket -> {
          try (var _ = ticket.reserveMergeMemory(mergeBytes)) {
            ticket.reserveComparisonMemory(contentBytes).close();
            ticket.reserveComparisonMemory(contentBytes + 1).close();
          }
        });
  }

  @Test
  void largeResponseLeavesTheBudgetOfSmallOnes() {
    FakeRequest clone =
        submitRequest(
            BULK,
            ticket -> {
              ticket.holdMemory(LARGE_BYTES);
              ticket.expectResponseBytes(Long.MAX_VALUE);
              ticket.holdMemory(LARGE_BYTES);
            });
    assertThat(clone.workResult.join()).isEmpty();

    assertThat(submitRequest(BULK, ticket -> ticket.holdMemory(LARGE_BYTES)).workResult.join())
        .isEmpty();
  }

  private FakeRequest submitRequest(RequestClass requestClass, Consumer<Ticket> work) {
    FakeRequest request = new FakeRequest(requestClass, "subject");
    request.work = work;
    requests.add(request);
    controller.submitRequest(request);
    return request;
  }
}
