package dev.piton.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One subject has 28 of the 32 slots. Each forecast follows 5 s of waiting. */
class LargeQueueTest {
  private static final long MIB = 1 << 20;

  private long nowNanos;
  private final LargeQueue queue = new LargeQueue(32, () -> nowNanos);

  private List<LargeQueue.Entry> addEntries(int count, boolean isJob, long sizeBytes) {
    List<LargeQueue.Entry> entries =
        IntStream.range(0, count).mapToObj(_ -> queue.addEntry(isJob)).toList();
    entries.forEach(entry -> entry.recordWork(0, sizeBytes));
    return entries;
  }

  @ParameterizedTest
  @CsvSource({"300, false", "60, true"})
  void jobBehindSlowDownloadsIsAcceptedOnlyIfOneEndsInTime(long downloadMib, boolean isAccepted) {
    List<LargeQueue.Entry> downloads = addEntries(28, false, downloadMib * MIB);
    downloads.forEach(LargeQueue.Entry::markRunning);
    LargeQueue.Entry job = addEntries(1, true, 33 * MIB).getFirst();
    nowNanos += Duration.ofSeconds(5).toNanos();
    downloads.forEach(download -> download.recordWork(10 * MIB, (downloadMib - 10) * MIB));

    assertThat(job.forecastTimeout() != null).isEqualTo(isAccepted);
  }

  @ParameterizedTest
  @ValueSource(longs = {4, 40, 400})
  void burstThatFitsInTheSlotsIsAcceptedAtAnySpeed(long mibPerSecond) {
    assertThat(forecastBurst(32, 500 * MIB, mibPerSecond * MIB)).isEqualTo(32);
  }

  @Test
  void largerBurstIsAcceptedAsFarAsItEndsInTime() {
    // Each takes 0.5 s alone, and so may take 65 s.
    assertThat(forecastBurst(500, 50 * MIB, 100 * MIB)).isBetween(115L, 135L);
  }

  @Test
  void jobIsRefusedIfNoJobAdvances() {
    assertThat(forecastBurst(32, 50 * MIB, 0)).isEqualTo(28);
  }

  /** Returns the number of jobs that run or are accepted. */
  private long forecastBurst(int jobCount, long sizeBytes, long bytesPerSecond) {
    List<LargeQueue.Entry> jobs = addEntries(jobCount, true, sizeBytes);
    jobs.subList(0, 28).forEach(LargeQueue.Entry::markRunning);
    nowNanos += Duration.ofSeconds(5).toNanos();
    long doneBytes = 5 * bytesPerSecond / 28;
    jobs.subList(0, 28).forEach(job -> job.recordWork(doneBytes, sizeBytes - doneBytes));
    return jobs.stream().filter(job -> job.forecastTimeout() != null).count();
  }
}
