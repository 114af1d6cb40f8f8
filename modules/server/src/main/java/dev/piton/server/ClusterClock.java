package dev.piton.server;

import dev.piton.io.RawClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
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

  /** From an earlier process. Only a lower bound, since a pause can stop the boot clock. */
  private final @Nullable Instant recordedBootTime;

  private Instant savedBootTime = Instant.EPOCH;
  private @Nullable Thread writer;

  /**
   * @param file keeps the estimate for a restart during an outage, until the machine boots again
   */
  ClusterClock(@Nullable Path file) {
    this.file = file;
    this.recordedBootTime = file == null ? null : readRecord(file);
  }

  private static @Nullable Instant readRecord(Path file) {
    try {
      String bootId = Files.readString(BOOT_ID_FILE);
      String text = RecordFile.readText(file);
      return text.startsWith(bootId) ? Instant.parse(text.substring(bootId.length())) : null;
    } catch (IOException | DateTimeParseException _) {
      return null;
    }
  }

  /** A {@code time} that is not current is a lower bound, and can only advance the estimate. */
  synchronized void recordTime(Instant time, boolean isCurrent) {
    Instant sample = time.minusNanos(RawClock.readBootNanos());
    Instant previous = bootTime;
    if (!isCurrent && previous != null && sample.isBefore(previous)) {
      return;
    }
    bootTime = sample;
    if (file != null
        && Duration.between(savedBootTime, sample).abs().compareTo(MAX_RECORD_ERROR) > 0
        && (writer == null || !writer.isAlive())) {
      savedBootTime = sample;
      // The caller is a thread of the transport, and the disk may hang.
      writer =
          Thread.ofPlatform().name("clock-writer").daemon().start(() -> writeRecord(file, sample));
    }
  }

  private static void writeRecord(Path file, Instant bootTime) {
    try {
      RecordFile.writeText(file, Files.readString(BOOT_ID_FILE) + bootTime);
    } catch (IOException e) {
      LOG.warn("cannot record the stores' time in file={}: {}", file, e.toString());
    }
  }

  Optional<Instant> findClusterTime() {
    return Optional.ofNullable(bootTime).map(ClusterClock::addUptime);
  }

  private static Instant addUptime(Instant bootTime) {
    return bootTime.plusNanos(RawClock.readBootNanos());
  }

  /** Returns {@code localTime} unless the stores' time contradicts it. */
  Instant correctTime(Instant localTime) {
    return findClusterTime()
        .or(() ->
            Optional.ofNullable(recordedBootTime)
                .map(ClusterClock::addUptime)
                .filter(localTime::isBefore))
        .filter(time -> Duration.between(time, localTime).abs().compareTo(MAX_SKEW) > 0)
        .orElse(localTime);
  }
}
