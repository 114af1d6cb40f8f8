package dev.piton.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BackgroundThreadsTest {
  @Test
  void loopIsRepeatedAfterEachFailureWhichDoesNotStopTheNode() throws InterruptedException {
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    Thread thread =
        BackgroundThreads.createLoop(
            "test",
            () -> {
              switch (failures.size()) {
                case 0 -> throw new OutOfMemoryError("unable to create native thread");
                case 1 -> throw new IllegalArgumentException();
                default -> {}
              }
            });
    thread.setUncaughtExceptionHandler((_, failure) -> failures.add(failure));
    thread.start();
    thread.join();

    assertThat(failures).hasSize(2).noneMatch(OutOfMemoryError.class::isInstance);
  }

  @Test
  void interruptEndsLoopThatAlwaysFails() throws InterruptedException {
    CountDownLatch failures = new CountDownLatch(2);
    Thread thread =
        BackgroundThreads.createLoop(
            "test",
            () -> {
              throw new IllegalStateException();
            });
    thread.setUncaughtExceptionHandler((_, _) -> failures.countDown());
    thread.start();
    failures.await();
    thread.interrupt();
    thread.join();

    assertThat(thread.isAlive()).isFalse();
  }
}
