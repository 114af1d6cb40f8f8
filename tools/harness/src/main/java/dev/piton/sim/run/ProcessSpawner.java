package dev.piton.sim.run;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;

/**
 * Runs processes with one {@code posix_spawn} each, as a shell or a CI agent does. {@link
 * ProcessBuilder} first executes a dynamically linked helper, which costs more CPU time than the
 * {@code piton} launcher itself, inside the measured latency. Thread-safe.
 */
final class ProcessSpawner implements AutoCloseable {
  static final String OUTPUT_FILE = "output";
  static final String ERROR_FILE = "error";

  private static final int O_RDONLY = 0;
  private static final int O_WRONLY_CREAT = 0101;
  private static final int FIRST_UNUSED_DESCRIPTOR = 3;
  private static final int P_PID = 1;
  private static final int WEXITED_WNOWAIT = 0x01000004;
  private static final int SIGKILL = 9;

  /** At least the size of {@code posix_spawn_file_actions_t} and of {@code siginfo_t}. */
  private static final int STRUCT_BYTES = 128;

  private static final String CLOSE_FROM = "posix_spawn_file_actions_addclosefrom_np";
  private static final MethodHandle DOWNCALL = linkDowncall();

  private final LongAdder ownCpuNanos = new LongAdder();
  private final SymbolLookup library = Linker.nativeLinker().defaultLookup();
  private final Map<String, Optional<MemorySegment>> functions = new ConcurrentHashMap<>();

  /** A native call that blocks would hold a virtual thread's carrier. */
  private final ExecutorService waiters =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("process-waiter").factory());

  /** Every integer or pointer argument travels in a 64-bit register, so one handle serves all. */
  @SuppressWarnings("restricted") // The launcher enables native access.
  private static MethodHandle linkDowncall() {
    return Linker.nativeLinker()
        .downcallHandle(
            FunctionDescriptor.of(
                JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));
  }

  /**
   * Runs {@code command} in {@code directory}, where {@link #OUTPUT_FILE} and {@link #ERROR_FILE}
   * get its output. An interrupt kills the process.
   *
   * @param command begins with an absolute path
   * @param environment entries of the form NAME=VALUE
   * @return the exit code, or 128 plus the number of the signal that ended the process
   */
  int runProcess(List<String> command, List<String> environment, Path directory)
      throws IOException, InterruptedException {
    int processId = spawnProcess(command, environment, directory);
    CompletableFuture<Void> exit =
        CompletableFuture.runAsync(() -> waitForExit(processId), waiters);
    try {
      exit.get();
    } catch (InterruptedException e) {
      // Only this thread releases the process id, so the signal cannot reach another process.
      callFunction("kill", processId, SIGKILL);
      var _ = exit.thenRun(() -> reapProcess(processId));
      throw e;
    } catch (ExecutionException e) {
      throw new IOException("cannot wait for process_id=" + processId, e);
    }
    return reapProcess(processId);
  }

  private int spawnProcess(List<String> command, List<String> environment, Path directory)
      throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long actions = arena.allocate(STRUCT_BYTES, Long.BYTES).address();
      checkError(callFunction("posix_spawn_file_actions_init", actions), command);
      try {
        long directoryName = arena.allocateFrom(directory.toString()).address();
        checkError(
            callFunction("posix_spawn_file_actions_addchdir_np", actions, directoryName), command);
        List<String> streams = List.of("/dev/null", OUTPUT_FILE, ERROR_FILE);
        for (int descriptor = 0; descriptor < streams.size(); descriptor++) {
          long name = arena.allocateFrom(streams.get(descriptor)).address();
          int flags = descriptor == 0 ? O_RDONLY : O_WRONLY_CREAT;
          checkError(
              callFunction(
                  "posix_spawn_file_actions_addopen", actions, descriptor, name, flags, 0666),
              command);
        }
        // Before glibc 2.34 a job inherits this process's descriptors, and does not use them.
        if (findFunction(CLOSE_FROM).isPresent()) {
          checkError(callFunction(CLOSE_FROM, actions, FIRST_UNUSED_DESCRIPTOR), command);
        }
        MemorySegment processId = arena.allocate(JAVA_INT);
        checkError(
            callFunction(
                "posix_spawn",
                processId.address(),
                arena.allocateFrom(command.getFirst()).address(),
                actions,
                0,
                allocateStrings(arena, command),
                allocateStrings(arena, environment)),
            command);
        return processId.get(JAVA_INT, 0);
      } finally {
        callFunction("posix_spawn_file_actions_destroy", actions);
      }
    }
  }

  /** Returns the address of a null-terminated array of C strings. */
  private static long allocateStrings(Arena arena, List<String> strings) throws IOException {
    MemorySegment array = arena.allocate(ADDRESS, strings.size() + 1L);
    for (int index = 0; index < strings.size(); index++) {
      if (strings.get(index).indexOf(0) >= 0) {
        throw new IOException("the argument at index=" + index + " contains NUL");
      }
      array.setAtIndex(ADDRESS, index, arena.allocateFrom(strings.get(index)));
    }
    return array.address();
  }

  private static void checkError(int errno, List<String> command) throws IOException {
    if (errno != 0) {
      throw new IOException("cannot start executable=" + command.getFirst() + ": errno=" + errno);
    }
  }

  /** Leaves the process a zombie. If a signal ends the wait early, {@link #reapProcess} waits. */
  private void waitForExit(int processId) {
    try (Arena arena = Arena.ofConfined()) {
      long information = arena.allocate(STRUCT_BYTES, Long.BYTES).address();
      callFunction("waitid", P_PID, processId, information, WEXITED_WNOWAIT);
      // The id that clock_getcpuclockid(3) returns. A zombie's clock includes its exit.
      MemorySegment time = arena.allocate(JAVA_LONG, 2);
      if (callFunction("clock_gettime", (~(long) processId << 3) | 2, time.address()) == 0) {
        ownCpuNanos.add(
            time.getAtIndex(JAVA_LONG, 0) * 1_000_000_000 + time.getAtIndex(JAVA_LONG, 1));
      }
    }
  }

  /** Returns the CPU time of all processes that have exited, without that of their children. */
  double getOwnCpuSeconds() {
    return ownCpuNanos.sum() / 1e9;
  }

  private int reapProcess(int processId) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment status = arena.allocate(JAVA_INT);
      if (callFunction("waitpid", processId, status.address()) != processId) {
        throw new IllegalStateException("waitpid failed for process_id=" + processId);
      }
      // See wait(2): the low 7 bits are the signal, and the second byte is the exit code.
      int bits = status.get(JAVA_INT, 0);
      int signal = bits & 0x7f;
      return signal == 0 ? (bits >> 8) & 0xff : 128 + signal;
    }
  }

  private Optional<MemorySegment> findFunction(String name) {
    return functions.computeIfAbsent(name, library::find);
  }

  private int callFunction(String name, long... arguments) {
    MemorySegment function =
        findFunction(name)
            .orElseThrow(() ->
                new UnsupportedOperationException(
                    "the C library lacks function=" + name + "; glibc 2.29 has it"));
    long[] padded = Arrays.copyOf(arguments, 6);
    try {
      return (int)
          DOWNCALL.invokeExact(
              function, padded[0], padded[1], padded[2], padded[3], padded[4], padded[5]);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("function=" + name + " threw a checked exception", e);
    }
  }

  @Override
  public void close() {
    waiters.shutdown();
  }
}
