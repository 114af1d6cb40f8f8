package dev.piton.sim.run;

import dev.piton.sim.history.HistoryRecord.Sample;
import dev.piton.sim.history.HistoryWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes every source's counters to the history, once in its period. A source that is down is
 * skipped.
 */
public final class CounterSampler implements AutoCloseable {

  /** Reads counters that never decrease while a node runs. */
  public interface CounterReader {
    Map<String, Double> readCounters() throws IOException;
  }

  /** One node, or with a null {@code region} anything else that is counted. */
  public record Source(
      String name, String tier, @Nullable Integer region, CounterReader reader, Duration period) {
    public Source(String name, String tier, CounterReader reader) {
      this(name, tier, null, reader, Duration.ofSeconds(1));
    }
  }

  /** Virtual threads would queue behind the jobs, just when the counters matter most. */
  private final ExecutorService executor =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().name("sampler").factory());

  public CounterSampler(List<Source> sources, HistoryWriter history, long startMicros) {
    for (Source source : sources) {
      executor.execute(() -> sampleUntilInterrupted(source, history, startMicros));
    }
  }

  private static void sampleUntilInterrupted(
      Source source, HistoryWriter history, long startMicros) {
    long periodMicros = TimeUnit.MICROSECONDS.convert(source.period());
    // The sample before the start only loads the classes on both sides.
    for (long dueMicros = 0;
        ;
        dueMicros =
            startMicros
                + Math.max(0, Math.ceilDiv(RunClock.readMicros() - startMicros, periodMicros))
                    * periodMicros) {
      try {
        RunClock.sleepUntil(dueMicros);
        Map<String, Double> counters = source.reader().readCounters();
        history.writeRecord(
            new Sample(
                RunClock.readMicros(), source.name(), source.tier(), source.region(), counters));
      } catch (IOException nodeIsDown) {
        if (Thread.currentThread().isInterrupted()) {
          return;
        }
      } catch (InterruptedException closed) {
        return;
      }
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
