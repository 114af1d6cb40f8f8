package dev.piton.server;

import dev.piton.io.RawClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A cache's estimate of the time of a majority of the stores. It does not use the wall clock, and
 * does not expire, so that it also holds during a partition. Thread-safe.
 */
final class ClusterClock {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);
  private static final Duration MAX_SKEW = Duration.ofSeconds(10);
  private static final Duration MAX_RECORD_ERROR = Duration.ofSeconds(3);
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  private final @Nullable Path file;

  /** The stores' time at which this machine booted; null until the upstream reports a time. */
  private volatile @Nullable Instant bootTime;

  /** The time at which this machine booted, by the stores' clocks and by the local wall clock. */
  private record BootTimes(Instant cluster, Instant local) {
    boolean isCloseTo(BootTimes other) {
      return isWithin(cluster, other.cluster, MAX_RECORD_ERROR)
          && isWithin(local, other.local, MAX_RECORD_ERROR);
    }
  }

  /** From an earlier process. */
  private final @Nullable BootTimes recorded;

  private BootTimes saved = new BootTimes(Instant.EPOCH, Instant.EPOCH);
  private @Nullable Thread writer;

  /**
   * @param file keeps the estimate for a restart during an outage, until the machine boots again
   */
  ClusterClock(@Nullable Path file) {
    this.file = file;
    this.recorded = file == null ? null : readRecord(file);
  }

  private static @Nullable BootTimes readRecord(Path file) {
    try {
      List<String> lines = RecordFile.readText(file).lines().toList();
      return lines.size() == 3 && lines.getFirst().equals(Files.readString(BOOT_ID_FILE).strip())
          ? new BootTimes(Instant.parse(lines.get(1)), Instant.parse(lines.get(2)))
          : null;
    } catch (IOException | DateTimeParseException _) {
      return null;
    }
  }

  /** A {@code time} that is not current is a lower bound, and can only advance the estimate. */
  synchronized void recordTime(Instant time, boolean isCurrent) {
    long uptimeNanos = RawClock.readBootNanos();
    Instant sample = time.minusNanos(uptimeNanos);
    Instant previous = bootTime;
    if (!isCurrent && previous != null && sample.isBefore(previous)) {
      return;
    }
    bootTime = sample;
    BootTimes times = new BootTimes(sample, Instant.now().minusNanos(uptimeNanos));
    if (file != null && !times.isCloseTo(saved) && (writer == null || !writer.isAlive())) {
      saved = times;
      // The caller is a thread of the transport, and the disk may hang.
      writer =
          Thread.ofPlatform().name("clock-writer").daemon().start(() -> writeRecord(file, times));
    }
  }

  private static void writeRecord(Path file, BootTimes times) {
    try {
      RecordFile.writeText(
          file, Files.readString(BOOT_ID_FILE) + times.cluster() + "\n" + times.local());
    } catch (IOException e) {
      LOG.warn("cannot record the stores' time in file={}: {}", file, e.toString());
    }
  }

  Optional<Instant> findClusterTime() {
    return Optional.ofNullable(bootTime)
        .map(ClusterClock::addUptime)
        .or(() -> findRecordedTime(Instant.now()));
  }

  private static Instant addUptime(Instant bootTime) {
    return bootTime.plusNanos(RawClock.readBootNanos());
  }

  /** Returns {@code localTime} unless the stores' time contradicts it. */
  Instant correctTime(Instant localTime) {
    return Optional.ofNullable(bootTime)
        .map(ClusterClock::addUptime)
        .or(() -> findRecordedTime(localTime))
        .filter(time -> !isWithin(time, localTime, MAX_SKEW))
        .orElse(localTime);
  }

  /**
   * If the wall clock has moved against the boot clock since the record, a pause may have stopped
   * the latter. The record is then only a lower bound.
   */
  private Optional<Instant> findRecordedTime(Instant localTime) {
    if (recorded == null) {
      return Optional.empty();
    }
    boolean isExact = isWithin(addUptime(recorded.local()), localTime, MAX_SKEW);
    return Optional.of(addUptime(recorded.cluster()))
        .filter(time -> isExact || time.isAfter(localTime));
  }

  private static boolean isWithin(Instant first, Instant second, Duration limit) {
    return Duration.between(first, second).abs().compareTo(limit) <= 0;
  }
}
