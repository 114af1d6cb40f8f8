package dev.piton.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piton.api.JobScheduler;
import dev.piton.model.ErrorCode;
import dev.piton.testing.Conditions;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A large job outlasts its timeout in the queue while other large responses advance. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WaitingInTurnTest {
  private static final long BUDGET_BYTES = 32 << 20;

  @AutoClose
  private final AdmissionController controller =
      AdmissionController.start(AdmissionLimits.of(2, 256 << 20));

  @Test
  void onlyARequestWithHeartbeatsWaitsPastItsTimeout() throws InterruptedException {
    FakeRequest holder = submitRequest(Duration.ofHours(1), null);
    assertThat(holder.workResult.join()).isEmpty();
    CountDownLatch heartbeats = new CountDownLatch(2);
    FakeRequest job = submitRequest(Duration.ofMillis(500), heartbeats);

    assertThat(submitRequest(Duration.ofMillis(500), null).workResult.join())
        .contains(ErrorCode.OVERLOADED);
    heartbeats.await();
    holder.abort();

    assertThat(job.workResult.join()).isEmpty();
    job.abort();
  }

  @Test
  void jobThatCannotBeServedInTimeIsRefusedAlthoughOthersAdvance() {
    FakeRequest download = new FakeRequest(RequestClass.BULK, "subject");
    FakeRequest job = new FakeRequest(RequestClass.BULK, "subject");
    CountDownLatch downloadStart = new CountDownLatch(1);
    download.work =
        ticket -> {
          ticket.reserveResponseMemory(BUDGET_BYTES);
          ticket.expectResponseBytes(1L << 40);
          downloadStart.countDown();
          for (long sentBytes = 1; !job.workResult.isDone(); sentBytes++) {
            ticket.recordResponseProgress(sentBytes);
            LockSupport.parkNanos(10_000_000);
          }
        };
    job.timeout = Duration.ofSeconds(2);
    job.work =
        ticket -> {
          try (JobScheduler.Job scheduled = new JobScheduler(1, System::nanoTime).beginJob()) {
            ScopedValue.where(JobScheduler.CURRENT, scheduled)
                .run(() -> {
                  ticket.setHeartbeatSender(() -> true);
                  ticket.reserveResponseMemory(1 << 20);
                  JobScheduler.expectWork(64 << 20);
                  ticket.expectResponseBytes(64 << 20);
                });
          }
        };
    controller.submitRequest(download);
    Conditions.waitUntil(() -> downloadStart.getCount() == 0);

    controller.submitRequest(job);

    assertThat(job.workResult.join()).contains(ErrorCode.OVERLOADED);
    download.abort();
  }

  private FakeRequest submitRequest(Duration timeout, @Nullable CountDownLatch heartbeats) {
    FakeRequest request = new FakeRequest(RequestClass.BULK, "subject");
    request.timeout = timeout;
    request.work =
        ticket -> {
          if (heartbeats != null) {
            ticket.setHeartbeatSender(() -> {
              heartbeats.countDown();
              return true;
            });
          }
          ticket.expectResponseBytes(Long.MAX_VALUE);
          ticket.reserveResponseMemory(BUDGET_BYTES);
          ticket.recordResponseProgress(1);
        };
    controller.submitRequest(request);
    return request;
  }
}
