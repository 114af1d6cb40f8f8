package dev.piton.store.archive;

import dev.piton.api.Deadline;
import dev.piton.model.CorruptDataException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks, during one leadership, what only a restore to an earlier sequence reads: the log before
 * the last checkpoint. A cycle reads all of it, one directory at a time. Not thread-safe.
 */
final class OldLogScrubber {
  private static final Logger LOGGER = LoggerFactory.getLogger(OldLogScrubber.class);
  private static final Duration CYCLE_INTERVAL = Duration.ofDays(7);
  private static final int CONCURRENT_SEGMENT_COUNT = 4;

  private final LogUploader uploader;
  private final ArchivedHistory history;
  private final boolean isPruned;

  /** The count of damaged or missing segments in each directory that has any. */
  private final Map<Long, Integer> damageCounts = new ConcurrentHashMap<>();

  private final Deque<Long> remainingDirectories = new ArrayDeque<>();
  private Deadline nextCycle = Deadline.after(Duration.ZERO);

  /** With {@code isPruned}, a gap before the oldest checkpoint is no damage. */
  OldLogScrubber(LogUploader uploader, boolean isPruned) {
    this.uploader = uploader;
    this.history = uploader.getHistory();
    this.isPruned = isPruned;
  }

  /** Thread-safe. */
  int getDamageCount() {
    return damageCounts.values().stream().mapToInt(count -> count).sum();
  }

  /** Starts no directory after {@code deadline}. Those with damage are read in every pass. */
  void runPass(Deadline deadline) throws IOException {
    long endIndex = uploader.getCheckpoint().index();
    if (remainingDirectories.isEmpty() && nextCycle.isExpired() && endIndex > 0) {
      List<Long> directories =
          new ArrayList<>(
              LongStream.rangeClosed(0, ArchivedHistory.getLogDirectory(endIndex))
                  .boxed()
                  .toList());
      Collections.shuffle(directories); // Leaders that change often still reach every segment.
      remainingDirectories.addAll(directories);
      nextCycle = Deadline.after(CYCLE_INTERVAL);
    }
    damageCounts.keySet().stream()
        .filter(directory -> !remainingDirectories.contains(directory))
        .forEach(remainingDirectories::addLast);
    List<String> checkpointKeys = isPruned ? history.listCheckpointKeys() : List.of();
    long baseIndex =
        checkpointKeys.isEmpty() ? 0 : ArchivedHistory.parseNumber(checkpointKeys.getLast());
    while (!remainingDirectories.isEmpty() && !deadline.isExpired()) {
      long directory = remainingDirectories.getFirst();
      int count = scrubDirectory(directory, baseIndex, endIndex);
      damageCounts.compute(directory, (_, _) -> count == 0 ? null : count);
      remainingDirectories.removeFirst();
    }
  }

  /** The scrub of the recent log found damage at {@code index} that it could not repair. */
  void scheduleIndex(long index) {
    remainingDirectories.addFirst(ArchivedHistory.getLogDirectory(index));
  }

  private int scrubDirectory(long directory, long baseIndex, long endIndex) throws IOException {
    List<ArchivedHistory.Segment> segments = new ArrayList<>(history.listSegments(directory));
    segments.removeIf(segment -> segment.afterIndex() >= endIndex);
    segments.sort(Comparator.comparingLong(ArchivedHistory.Segment::afterIndex));
    List<Boolean> results =
        Transfers.streamResults(segments, CONCURRENT_SEGMENT_COUNT, this::checkSegment).toList();
    int count = Collections.frequency(results, false);
    long lastIndex =
        segments.isEmpty() || directory == 0
            ? 0
            : history.listSegments(directory - 1).stream()
                .mapToLong(ArchivedHistory.Segment::lastIndex)
                .max()
                .orElse(0);
    for (ArchivedHistory.Segment segment : segments) {
      // The entries before a run were never uploaded, and an operator may delete the log's start.
      long presentIndex = Math.max(lastIndex, Math.max(segment.runIndex(), baseIndex));
      if (lastIndex > 0
          && !uploader.repairEntries(Math.max(lastIndex, baseIndex), segment.afterIndex())
          && segment.afterIndex() > presentIndex) {
        logDamage("the bucket lacks the log entry with index=" + (presentIndex + 1));
        count++;
      }
      lastIndex = Math.max(lastIndex, segment.lastIndex());
    }
    return count;
  }

  private boolean checkSegment(ArchivedHistory.Segment segment) throws IOException {
    try {
      history.readSegment(segment);
      return true;
    } catch (CorruptDataException e) {
      boolean isRepaired = uploader.repairSegment(segment);
      if (!isRepaired) {
        logDamage(String.valueOf(e.getMessage()));
      }
      return isRepaired;
    }
  }

  private static void logDamage(String description) {
    LOGGER.error(
        "the scrub found damage in the bucket, and earlier sequences are out of reach: {}",
        description);
  }
}
