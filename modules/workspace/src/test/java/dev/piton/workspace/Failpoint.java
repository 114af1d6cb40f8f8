package dev.piton.workspace;

import dev.piton.model.PitonException;
import dev.piton.workspace.files.Errno;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.files.SystemCalls;
import dev.piton.workspace.state.WorkspaceException;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/** Fails at the system call with a given index. Thread-safe. */
final class Failpoint implements SystemCalls {
  /**
   * Stands for SIGKILL: afterwards only {@code close} works, as the kernel would close everything.
   */
  static final class Crash extends Error {
    private static final long serialVersionUID = 1;
  }

  enum Fault {
    CRASH,
    DISK_FULL,
    INTERRUPT
  }

  private static final Set<Call> ALLOCATING_CALLS =
      Set.of(Call.PWRITE, Call.MKDIRAT, Call.SYMLINKAT, Call.LINKAT, Call.RENAMEAT2);

  private final Fault fault;
  private final AtomicInteger remainingCallCount;
  private final Thread commandThread = Thread.currentThread();

  Failpoint(Fault fault, int callIndex) {
    this.fault = fault;
    this.remainingCallCount = new AtomicInteger(callIndex);
  }

  @Override
  public int invoke(Call call, long first, long second, long third, long fourth, long fifth) {
    int remaining = call == Call.CLOSE ? 0 : remainingCallCount.decrementAndGet();
    if (remaining < 0 && fault == Fault.CRASH) {
      throw new Crash();
    }
    if (remaining < 0 && fault == Fault.DISK_FULL && ALLOCATING_CALLS.contains(call)) {
      return -Errno.ENOSPC;
    }
    if (remaining == -1 && fault == Fault.INTERRUPT) {
      commandThread.interrupt();
    }
    return SystemCalls.getNative().invoke(call, first, second, third, fourth, fifth);
  }

  /** Runs {@code command}, and returns whether it reached the fault. */
  boolean runCommand(Runnable command) {
    try {
      command.run();
    } catch (Crash | SystemCallException | WorkspaceException | PitonException e) {
      if (remainingCallCount.get() >= 0) {
        throw e;
      }
    } finally {
      Thread.interrupted();
    }
    return remainingCallCount.get() < 0;
  }
}
