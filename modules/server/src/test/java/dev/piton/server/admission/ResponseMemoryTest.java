package dev.piton.server.admission;

import static dev.piton.server.admission.RequestClass.BULK;
import static dev.piton.server.admission.RequestClass.LARGE;
import static dev.piton.testing.Conditions.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.RestartException;
import dev.piton.model.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What responses hold beside their reservation of 1 MiB, on a heap of 256 MiB. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ResponseMemoryTest {
  private static final long MIB = 1 << 20;

  private final AdmissionController controller =
      AdmissionController.start(AdmissionLimits.of(2, 256 * MIB));
  private final List<FakeRequest> requests = new ArrayList<>();

  @AfterEach
  void checkThatEverythingIsReleased() {
    requests.forEach(FakeRequest::abort);
    waitUntil(() ->
        controller.getReservedBytes().values().stream().allMatch(bytes -> bytes.getAsLong() == 0));
    controller.close();
  }

  @Test
  void requestsThatWaitForMainAreChargedOrDropTheirBuffers() {
    CompletableFuture<Boolean> main = new CompletableFuture<>();
    AtomicInteger restartCount = new AtomicInteger();
    submitRequests(
        200,
        ticket -> {
          try (var _ = ticket.allowRestart();
              var _ = ticket.addBuffer(() -> MIB)) {
            ticket.awaitWhileIdle(main, "main");
          } catch (RestartException _) {
            restartCount.incrementAndGet();
            ticket.awaitWhileIdle(main, "main");
          }
          ticket.releaseSlot();
        });
    waitUntil(() -> controller.getIdleCount() == 200);

    assertThat(readReservedBytes("waiting"))
        .isEqualTo((200 - restartCount.get()) * MIB)
        .isBetween(MIB, 64 * MIB);
    assertThat(readReservedBytes("response")).isZero();
    main.complete(true);
    assertThat(requests).allMatch(request -> request.workResult.join().isEmpty());
    assertThat(readReservedBytes("waiting")).isZero();
  }

  @Test
  void largeResponseIsRefusedOnlyIfItsBuffersDoNotFitWhileItWaits() {
    submitRequests(
        200,
        ticket -> {
          var _ = ticket.addBuffer(() -> MIB);
          ticket.expectResponseBytes(Long.MAX_VALUE);
        });
    waitUntil(() ->
        requests.stream().filter(request -> request.workResult.isDone()).count()
                + controller.getQueuedCount(LARGE)
            == 200);

    assertThat(readReservedBytes("waiting"))
        .isEqualTo(controller.getQueuedCount(LARGE) * MIB)
        .isBetween(MIB, 64 * MIB);
    assertThat(requests)
        .anyMatch(request ->
            request.workResult.isDone()
                && request.workResult.join().orElse(null) == ErrorCode.OVERLOADED);
  }

  @Test
  void largeResponseWaitsOnlyAfterItHasReleasedItsBatch() {
    AtomicInteger deferralCount = new AtomicInteger();
    submitRequests(
        200,
        ticket -> {
          try (var _ = ticket.deferWaits()) {
            try (var _ = ticket.addBuffer(() -> MIB)) {
              ticket.expectResponseBytes(Long.MAX_VALUE);
            }
            if (ticket.isWaitDue()) {
              deferralCount.incrementAndGet();
              ticket.awaitCapacity();
            }
          }
        });
    waitUntil(() -> controller.getRunningCount(LARGE) + controller.getQueuedCount(LARGE) == 200);

    assertThat(deferralCount).hasValueGreaterThan(100);
    requests.forEach(FakeRequest::abort);
    assertThat(requests).allMatch(request -> request.workResult.join().isEmpty());
  }

  @Test
  void streamsOfLargeObjectsTakeTurnsWithinTheirBudget() {
    int streamCount = 20;
    AtomicInteger startedCount = new AtomicInteger();
    submitRequests(
        streamCount,
        ticket -> {
          boolean hasStarted = false;
          try (var _ = ticket.deferWaits()) {
            while (startedCount.get() < streamCount) {
              ticket.expectLargeObjects();
              if (ticket.isWaitDue()) {
                ticket.awaitCapacity();
                continue;
              }
              assertThat(readReservedBytes("chunk")).isBetween(ChunkMemory.MAX_BYTES, 24 * MIB);
              startedCount.addAndGet(hasStarted ? 0 : 1);
              hasStarted = true;
              ticket.recordResponseProgress(1);
              LockSupport.parkNanos(1_000_000);
            }
          }
        });

    assertThat(requests).allMatch(request -> request.workResult.join().isEmpty());
  }

  @Test
  void everyReaderOfACachedLargeFileGetsItsMemoryWithoutATurn() {
    for (int index = 0; index < 28; index++) {
      FakeRequest request = new FakeRequest(BULK, "ci");
      request.timeout = Duration.ofSeconds(5);
      request.work =
          ticket -> {
            ticket.reserveResponseMemory(MIB);
            var _ = ticket.deferWaits();
            ticket.expectLargeObjects();
            ticket.awaitCapacity();
          };
      requests.add(request);
      controller.submitRequest(request);
      assertThat(request.workResult.join()).isEmpty();
    }

    assertThat(readReservedBytes("plain_chunk")).isEqualTo(28 * ChunkMemory.PLAIN_BYTES);
  }

  private long readReservedBytes(String budget) {
    return requireNonNull(controller.getReservedBytes().get(budget)).getAsLong();
  }

  private void submitRequests(int count, Consumer<Ticket> work) {
    Stream.generate(() -> new FakeRequest(BULK, "ci"))
        .limit(count)
        .forEach(request -> {
          request.work =
              ticket -> {
                ticket.setHeartbeatSender(() -> true);
                ticket.reserveResponseMemory(MIB);
                work.accept(ticket);
              };
          requests.add(request);
          controller.submitRequest(request);
        });
  }
}
