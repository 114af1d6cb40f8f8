package dev.piton.store.archive;

import dev.piton.api.Deadline;
import dev.piton.model.CorruptDataException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/**
 * Checks, during one leadership, the objects that a restore of everything would read: the last
 * checkpoint, and the log after it. Each pass lists all of them, and reads those that it has not
 * read within a week. It replaces a segment whose entries the leader's log still has. Not
 * thread-safe.
 */
final class ArchiveScrubber {
  private static final Duration CONTENT_INTERVAL = Duration.ofDays(7);

  /** Bounds the time for which a pass delays a checkpoint. */
  static final Duration MAX_READ_DURATION = Duration.ofMinutes(1);

  private final LogUploader uploader;
  private final ArchivedHistory history;
  private final LongConsumer lossListener;
  private final Set<String> intactKeys = new HashSet<>();
  private final Set<String> damagedKeys = new HashSet<>();
  private long intactLogIndex;
  private Deadline nextContentCheck = Deadline.after(CONTENT_INTERVAL);

  /** {@code lossListener} gets the index of each lost entry that it finds. */
  ArchiveScrubber(LogUploader uploader, LongConsumer lossListener) {
    this.lossListener = lossListener;
    this.uploader = uploader;
    this.history = uploader.getHistory();
  }

  /** Returns whether {@code item} failed its check, so that a checkpoint must upload it again. */
  boolean isDamaged(ArchivedHistory.ArchivedFile item) {
    return damagedKeys.contains(history.formatKey(item));
  }

  /** Returns whether {@code item} is in the last checkpoint, and passed its check within a week. */
  boolean isIntact(ArchivedHistory.ArchivedFile item) {
    return intactKeys.contains(history.formatKey(item));
  }

  /** The next pass reads again what the new checkpoint has kept of the damaged files. */
  void clearDamage() {
    damagedKeys.clear();
  }

  /**
   * Returns whether every object has now been read. Throws {@link CorruptDataException} at the
   * first damage.
   */
  boolean runPass() throws IOException {
    if (nextContentCheck.isExpired()) {
      intactKeys.clear();
      intactLogIndex = 0;
      nextContentCheck = Deadline.after(CONTENT_INTERVAL);
    }
    ArchivedHistory.Checkpoint checkpoint = uploader.getCheckpoint();
    long uploadedIndex = uploader.getLastIndex();
    ArchivedHistory.Chain chain = history.listChain(checkpoint.index());
    uploader.recordSegmentCount(chain.segments().size());
    if (chain.lastIndex() < uploadedIndex) {
      if (!uploader.repairEntries(chain.lastIndex(), uploadedIndex)) {
        lossListener.accept(chain.lastIndex() + 1);
        throw new CorruptDataException(
            "the bucket lacks the log entry with index=" + (chain.lastIndex() + 1));
      }
      chain = history.listChain(checkpoint.index());
    }
    Deadline deadline = Deadline.after(MAX_READ_DURATION);
    checkPresence(checkpoint);
    return readSegments(chain, deadline) && readFiles(checkpoint, deadline);
  }

  private void checkPresence(ArchivedHistory.Checkpoint checkpoint) throws IOException {
    if (!checkpoint.files().isEmpty()) {
      history.readCheckpoint(history.formatKey(checkpoint));
      Set<String> expectedKeys =
          checkpoint.files().stream().map(history::formatKey).collect(Collectors.toSet());
      intactKeys.retainAll(expectedKeys);
      history.listUploadKeys().forEach(expectedKeys::remove);
      history.bucket().listKeys(BucketFiles.PACKS_DIRECTORY).forEach(expectedKeys::remove);
      if (!expectedKeys.isEmpty()) {
        throw new CorruptDataException("the bucket lacks key=" + expectedKeys.iterator().next());
      }
    }
  }

  private boolean readSegments(ArchivedHistory.Chain chain, Deadline deadline) throws IOException {
    for (ArchivedHistory.Segment segment : chain.segments()) {
      if (segment.lastIndex() > intactLogIndex) {
        if (deadline.isExpired()) {
          return false;
        }
        try {
          history.readSegment(segment);
        } catch (CorruptDataException e) {
          if (!uploader.repairSegment(segment)) {
            lossListener.accept(segment.lastIndex());
            throw e;
          }
          history.readSegment(segment);
        }
        intactLogIndex = segment.lastIndex();
      }
    }
    return true;
  }

  private boolean readFiles(ArchivedHistory.Checkpoint checkpoint, Deadline deadline)
      throws IOException {
    List<ArchivedHistory.ArchivedFile> files = new ArrayList<>(checkpoint.files());
    Collections.shuffle(files); // Leaders that change often still reach every file.
    for (ArchivedHistory.ArchivedFile item : files) {
      String key = history.formatKey(item);
      if (!intactKeys.contains(key)) {
        if (deadline.isExpired()) {
          return false;
        }
        try {
          history.locateFile(item).verifyFile(item.file());
        } catch (CorruptDataException e) {
          damagedKeys.add(key);
          throw e;
        }
        intactKeys.add(key);
      }
    }
    return true;
  }
}
