package dev.piton.sim.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piton.io.RawClock;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class FaultyClockTest {
  private static final long TOLERANCE_MILLIS = 60_000;

  /**
   * For each input line, sleeps and then prints its raw, monotonic and wall clocks in milliseconds.
   */
  static final class ClockPrinter {
    private ClockPrinter() {}

    public static void main(String[] arguments) throws InterruptedException {
      while (IO.readln() != null) {
        Thread.sleep(1);
        IO.println(
            RawClock.readNanos() / 1_000_000
                + " "
                + System.nanoTime() / 1_000_000
                + " "
                + System.currentTimeMillis());
      }
    }
  }

  @Test
  void offsetsReachEveryClockOfAJvmAndItsTimedWaits(@TempDir Path directory) throws Exception {
    Path library = directory.resolve("clock-faults.so");
    Process compiler =
        new ProcessBuilder(
                "sh",
                "-c",
                "cc -std=c11 -O2 -shared -fPIC -o \"$0\" ../native/clock-faults.c",
                library.toString())
            .start();
    assumeTrue(compiler.waitFor() != 127, "no C compiler is installed");
    FaultyClock clock = FaultyClock.create(library, directory.resolve("offsets"));
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            ClockPrinter.class.getName());
    builder.environment().putAll(clock.getVariables());
    Process process = builder.start();
    try {
      long[] before = readClocks(process);
      // With clocks that are ahead, a deadline that the library did not convert is hours away.
      Duration monotonicStep = Duration.ofHours(5);
      Duration wallStep = Duration.ofDays(-40);
      clock.discardMonotonicTime(monotonicStep.negated());
      clock.stepWallClock(wallStep);
      long[] after = readClocks(process);

      assertThat(after[0] - before[0])
          .as("raw")
          .isCloseTo(monotonicStep.toMillis(), within(TOLERANCE_MILLIS));
      assertThat(after[1] - before[1])
          .as("monotonic")
          .isCloseTo(monotonicStep.toMillis(), within(TOLERANCE_MILLIS));
      assertThat(after[2] - before[2])
          .as("wall")
          .isCloseTo(wallStep.toMillis(), within(TOLERANCE_MILLIS));
    } finally {
      process.destroyForcibly();
    }
  }

  private static long[] readClocks(Process process) throws Exception {
    process.getOutputStream().write('\n');
    process.getOutputStream().flush();
    FutureTask<String> line = new FutureTask<>(process.inputReader()::readLine);
    Thread.ofVirtual().start(line);
    return Stream.of(line.get().split(" ", -1)).mapToLong(Long::parseLong).toArray();
  }
}
