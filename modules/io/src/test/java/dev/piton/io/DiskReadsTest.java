package dev.piton.io;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class DiskReadsTest {
  /** Also blocks every thread that the watchdog adds. */
  private static final int READ_COUNT = 2 * Runtime.getRuntime().availableProcessors() + 16;

  private volatile boolean isHung = true;

  /** Keeps its thread, as a native call does. */
  private boolean hangRead(CountDownLatch started) {
    started.countDown();
    while (isHung) {
      if (Thread.currentThread().isVirtual()) {
        Thread.onSpinWait();
      } else {
        LockSupport.parkNanos(1_000_000);
      }
    }
    return true;
  }

  @Test
  void runsFastReadsOnTheCallingThread() throws Exception {
    try (DiskReads reads = new DiskReads(Duration.ofSeconds(1));
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      assertThat(threads.submit(() -> reads.runRead(Thread::currentThread)).get().isVirtual())
          .isTrue();
    }
  }

  @Test
  void hungReadsExhaustNeitherTheCarriersNorTheCommonPool() throws Exception {
    CountDownLatch started = new CountDownLatch(2 * READ_COUNT);
    try (DiskReads carrierReads = new DiskReads(Duration.ofMinutes(1));
        DiskReads poolReads = new DiskReads(Duration.ofMinutes(1));
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        for (int index = 0; index < READ_COUNT; index++) {
          var _ =
              ForkJoinPool.commonPool().submit(() -> poolReads.runRead(() -> hangRead(started)));
          var _ = threads.submit(() -> carrierReads.runRead(() -> hangRead(started)));
        }

        assertThat(started.await(20, SECONDS)).isTrue();
        assertThat(threads.submit(() -> "result").get(20, SECONDS)).isEqualTo("result");
        assertThat(carrierReads.getStallTime()).isPositive();
      } finally {
        isHung = false;
      }
    }
  }

  @Test
  void offloadedReadsPropagateErrorsAndTimeOut() throws Exception {
    try (DiskReads reads = new DiskReads(Duration.ofSeconds(1));
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Callable<Boolean> slowRead =
          () ->
              reads.runRead(() -> {
                LockSupport.parkNanos(5_000_000);
                return Thread.currentThread().isVirtual();
              });
      int inlineCount = 0;
      while (threads.submit(slowRead).get()) {
        assertThat(++inlineCount).isLessThan(20);
      }
      IOException failure = new IOException("injected");
      Callable<Boolean> failingRead =
          () ->
              reads.runRead(() -> {
                throw failure;
              });
      assertThatThrownBy(threads.submit(failingRead)::get).hasCause(failure);
      while (threads.submit(slowRead).get()) {
        assertThat(++inlineCount).isLessThan(20);
      }
      try {
        assertThatThrownBy(
                threads.submit(() -> reads.runRead(() -> hangRead(new CountDownLatch(1))))::get)
            .hasCauseInstanceOf(TimeoutException.class);
      } finally {
        isHung = false;
      }
    }
  }

  @Test
  void hungStepIsAStallThatRejectsScansAndPoolReads() throws Exception {
    var diskRecovery = new CompletableFuture<Boolean>();
    Duration timeout = Duration.ofMillis(200);
    try (DiskReads reads = new DiskReads(timeout)) {
      var scan = BlockingCalls.startCall(() -> reads.runSteps(_ -> diskRecovery.join()));
      try {
        while (reads.getStallTime().compareTo(timeout) < 0) {
          Thread.sleep(10);
        }
        assertThatThrownBy(() -> reads.runSteps(_ -> true)).isInstanceOf(TimeoutException.class);
        var poolRead =
            new FutureTask<Boolean>(() -> reads.<Boolean, RuntimeException>runRead(() -> true));
        ForkJoinPool.commonPool().execute(poolRead);
        assertThatThrownBy(poolRead::get).hasCauseInstanceOf(TimeoutException.class);
      } finally {
        diskRecovery.complete(true);
      }
      assertThat(scan.get()).isTrue();
    }
  }
}
