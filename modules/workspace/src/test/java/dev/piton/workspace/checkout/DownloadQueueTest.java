package dev.piton.workspace.checkout;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class DownloadQueueTest {
  private static final Duration NEVER = Duration.ofDays(1);
  private static final Duration SHORT = Duration.ofMillis(20);

  @Test
  void leasesAreGrantedInOrderOfArrival() {
    DownloadQueue queue = new DownloadQueue(NEVER, NEVER);
    Runnable first = queue.acquireLease();
    CompletableFuture<Runnable> second = startWaiter(queue);
    CompletableFuture<Runnable> third = startWaiter(queue);
    assertThat(second).isNotDone();

    first.run();
    Runnable secondRelease = second.join();
    assertThat(third).isNotDone();

    secondRelease.run();
    third.join().run();
  }

  @Test
  void stalledDownloadLosesItsLease() {
    assertSecondAcquisitionEnds(new DownloadQueue(SHORT, NEVER));
  }

  @Test
  void waitIsBoundedBehindALongLease() {
    assertSecondAcquisitionEnds(new DownloadQueue(NEVER, SHORT));
  }

  @Test
  void interruptEndsTheWaitAndStaysSet() {
    DownloadQueue queue = new DownloadQueue(NEVER, NEVER);
    Runnable first = queue.acquireLease();

    Thread.currentThread().interrupt();
    queue.acquireLease().run();

    assertThat(Thread.interrupted()).isTrue();
    first.run();
  }

  private static void assertSecondAcquisitionEnds(DownloadQueue queue) {
    long startNanos = System.nanoTime();
    Runnable first = queue.acquireLease();
    queue.acquireLease().run();

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(SHORT);
    first.run();
  }

  /** Returns once the new thread waits in the queue, or has a lease. */
  private static CompletableFuture<Runnable> startWaiter(DownloadQueue queue) {
    CompletableFuture<Runnable> release = new CompletableFuture<>();
    Thread thread =
        Thread.ofPlatform().daemon().start(() -> release.complete(queue.acquireLease()));
    while (thread.getState() != Thread.State.TIMED_WAITING && !release.isDone()) {
      Thread.onSpinWait();
    }
    return release;
  }
}
