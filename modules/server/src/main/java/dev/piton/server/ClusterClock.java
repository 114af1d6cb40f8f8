package dev.piton.server;

import dev.piton.io.BackgroundThreads;
import dev.piton.io.RawClock;
import dev.piton.security.TimeBounds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A cache's estimate of the time of a majority of the stores. The boot clock advances it, and it
 * does not expire, so that it also holds during a partition. Thread-safe.
 */
final class ClusterClock {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);
  private static final Duration MAX_SKEW = Duration.ofSeconds(10);
  private static final Duration MAX_RECORD_ERROR = Duration.ofSeconds(3);
  private static final Duration RECORD_INTERVAL = Duration.ofSeconds(10);
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  /** The time at which this machine booted, by the stores' clocks and by the local wall clock. */
  private record BootTimes(Instant cluster, Instant local) {
    boolean isCloseTo(BootTimes other) {
      return isWithin(cluster, other.cluster, MAX_RECORD_ERROR)
          && isWithin(local, other.local, MAX_RECORD_ERROR);
    }
  }

  private final @Nullable Path file;

  /** A lower bound of the stores' time at the boot, from the record of an earlier boot. */
  private final Instant minBootTime;

  /** Null until the upstream has reported a time since the boot. */
  private volatile @Nullable BootTimes estimate;

  private BootTimes saved = new BootTimes(Instant.EPOCH, Instant.EPOCH);
  private Instant savedTime = Instant.EPOCH;
  private @Nullable Thread writer;
  private boolean hasWriteFailed;

  /**
   * @param file keeps the estimate for a restart during an outage. Its lines are the boot id, the
   *     two {@link BootTimes}, and the stores' time at the write, which release 0.5.0 omits
   */
  ClusterClock(@Nullable Path file) {
    this.file = file;
    Instant lowerBound = Instant.MIN;
    try {
      List<String> lines = file == null ? List.of() : RecordFile.readText(file).lines().toList();
      if (lines.size() >= 3 && lines.getFirst().equals(Files.readString(BOOT_ID_FILE).strip())) {
        estimate = new BootTimes(Instant.parse(lines.get(1)), Instant.parse(lines.get(2)));
      } else if (lines.size() >= 4) {
        // The disk may come from another machine, so only the time from now on is added.
        lowerBound = Instant.parse(lines.get(3)).minusNanos(RawClock.readBootNanos());
      }
    } catch (IOException | DateTimeParseException e) {
      LOG.warn("cannot read the stores' time from file={}: {}", file, e.toString());
    }
    minBootTime = lowerBound;
  }

  /** A {@code time} that is not current is a lower bound, and can only advance the estimate. */
  synchronized void recordTime(Instant time, boolean isCurrent) {
    long uptimeNanos = RawClock.readBootNanos();
    Instant sample = time.minusNanos(uptimeNanos);
    BootTimes times = estimate;
    if (isCurrent || times == null) {
      times = new BootTimes(sample, Instant.now().minusNanos(uptimeNanos));
    } else if (sample.isAfter(times.cluster())) {
      // Only a current time measures the offset of the wall clock.
      times = new BootTimes(sample, times.local().plus(Duration.between(times.cluster(), sample)));
    }
    estimate = times;
    saveEstimate();
  }

  /** Writes the record if it is outdated. It does not block, and must also run during an outage. */
  synchronized void saveEstimate() {
    BootTimes times = estimate;
    if (file == null || (times == null && minBootTime.equals(Instant.MIN))) {
      return;
    }
    Instant time = addUptime(times == null ? minBootTime : times.cluster());
    if (((times != null && !times.isCloseTo(saved)) || !isWithin(time, savedTime, RECORD_INTERVAL))
        && (writer == null || !writer.isAlive())) {
      saved = times == null ? saved : times;
      savedTime = time;
      // The caller may be a thread of the transport, and the disk may hang.
      writer = BackgroundThreads.startLoop("clock-writer", () -> writeRecord(file, times, time));
    }
  }

  /** Without {@code times}, the first three lines are empty, as for another boot. */
  private void writeRecord(Path file, @Nullable BootTimes times, Instant time) {
    try {
      String estimateLines =
          times == null
              ? "\n\n"
              : Files.readString(BOOT_ID_FILE) + times.cluster() + "\n" + times.local();
      RecordFile.writeText(file, estimateLines + "\n" + time);
    } catch (IOException e) {
      if (!hasWriteFailed) {
        LOG.warn("cannot record the stores' time in file={}: {}", file, e.toString());
      }
      hasWriteFailed = true;
    }
  }

  /** Returns nothing while the time is unknown or in doubt. */
  Optional<Instant> findClusterTime(Instant localTime) {
    BootTimes times = estimate;
    return times == null || isInDoubt(localTime)
        ? Optional.empty()
        : Optional.of(addUptime(times.cluster()));
  }

  boolean isInDoubt(Instant localTime) {
    TimeBounds bounds = getTimeBounds(localTime);
    return bounds.latest().isAfter(bounds.earliest());
  }

  /**
   * Returns {@code localTime} unless the stores' time contradicts it. If the wall clock has moved
   * against the boot clock, either it was stepped or a pause stopped the boot clock. Only the
   * upstream can tell, so the bounds cover both until then.
   */
  TimeBounds getTimeBounds(Instant localTime) {
    BootTimes times = estimate;
    Instant clusterTime = addUptime(times == null ? minBootTime : times.cluster());
    if (isWithin(clusterTime, localTime, MAX_SKEW)) {
      return TimeBounds.of(localTime);
    }
    if (times == null) {
      return TimeBounds.of(Collections.max(List.of(clusterTime, localTime)));
    }
    Duration jump = Duration.between(addUptime(times.local()), localTime);
    return jump.abs().compareTo(MAX_SKEW) <= 0
        ? TimeBounds.of(clusterTime)
        : new TimeBounds(
            clusterTime, Collections.max(List.of(clusterTime, clusterTime.plus(jump), localTime)));
  }

  private static Instant addUptime(Instant bootTime) {
    return bootTime.plusNanos(RawClock.readBootNanos());
  }

  private static boolean isWithin(Instant first, Instant second, Duration limit) {
    return Duration.between(first, second).abs().compareTo(limit) <= 0;
  }
}
