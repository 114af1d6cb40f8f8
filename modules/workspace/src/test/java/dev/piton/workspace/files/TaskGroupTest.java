package dev.piton.workspace.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(20)
class TaskGroupTest {
  private final AtomicInteger leafCount = new AtomicInteger();

  @Test
  void runsNestedGroupsThatOutnumberThePool() {
    runTree(5);
    assertThat(leafCount).hasValue(6 * 6 * 6 * 6 * 6);
  }

  private void runTree(int depth) {
    if (depth == 0) {
      leafCount.incrementAndGet();
      return;
    }
    try (TaskGroup tasks = new TaskGroup()) {
      for (int index = 0; index < 6; index++) {
        tasks.submitTask(() -> runTree(depth - 1));
      }
      tasks.awaitTasks();
    }
  }

  @Test
  void leavesNoTaskRunningAfterAFailure() {
    AtomicInteger runningCount = new AtomicInteger();
    RuntimeException failure = new IllegalStateException("injected");
    assertThatThrownBy(
            () -> {
              try (TaskGroup tasks = new TaskGroup()) {
                for (int index = 0; index < 4; index++) {
                  tasks.submitTask(() -> {
                    runningCount.incrementAndGet();
                    LockSupport.parkNanos(20_000_000);
                    runningCount.decrementAndGet();
                  });
                }
                tasks.submitTask(() -> {
                  throw failure;
                });
                tasks.awaitTasks();
              }
            })
        .isSameAs(failure);
    assertThat(runningCount).hasValue(0);
  }
}
